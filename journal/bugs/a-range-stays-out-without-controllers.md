# With the controllers down, a range stayed out

## How it showed

A model that tested ownership found four ways in which one range took no writes for as long as the controllers were down. Reading gave two more.

## Cause

| Case | Cause |
|---|---|
| Moved just after a merge | The fresh token's install had not answered, so the range counted as never served, and got no fallback. |
| Installed after the target's term | It waited for the next term. |
| The server's last range, with a write in doubt | The fallback waited for the write, the write for a lease, and the lease for the fallback. |
| The range has a leader's marker | The marker outranked the token that the fallback installs. |
| Its token's 16,777,215 versions are used up | Only the controllers give tokens. A token is replaced once a 16th of its versions is used and it is five minutes old, so at 1,000 writes a second to one range the rest lasts about four hours. A spare token would only double that. An owner that raised its own token would look like the sign of restored controllers (I4), and could repeat a token of theirs. A count for each key would end the order of a range's versions, on which absences rest. |
| Only a third server heard of the move's commit | The two servers fall back to the old owner, while the third's map names the target. |

## Fix

All but the versions are fixed.

- A fenced grant over ranges that have all served here can fall back under its new token.
- A target that is late releases the range, and falls back as any owner does.
- A released range's write is resent without a lease. Its guard decides.
- A marked range gets a fresh token before it is asked to release. We first gave it one right after each election, and two tests rightly objected that owners must notice nothing of a takeover.
  Letting the fallback accept any guard in its lease's name would be unsafe: the range may have gone to another server and come back.
- The old owner asks the other servers for their maps before it answers an offer, for 300 ms at most. If one has heard of the commit, the offer is turned down by the rule that was there.
  That changes no safety argument, since a map may arrive at any time.

One more case came from reading, and a story then showed it. A grant that was split around a silent storage group was no longer known as a move, so its token was never offered.
The halves now remember their grant, and the target offers the whole if it has heard neither half recorded. The old owner has heard of no split, and teaching it one would have changed what a fallback is.

## Tests

`FallbackTest` has a story for each but the third, which is `WritesTest.aReleasedRangesDoubtfulWriteIsSeenThroughWithNoLease`. That of the versions is marked as expected to fail.
`fallback.pml` has the fresh token, with a planted bug that does not install it.
The real second case can no longer be staged as it was, since a target that hears nothing from storage is not given the range.

## What is left

**Versions that run out.** At least a million writes to one range fit in an outage, and up to 16 million. A spare token for each range would only double that.
Borrowing another range's higher token needs a shared counter, and the range with the highest has none to borrow.

Letting an owner raise its own token would end the limit, but storage's highest token is the only sign that controllers were restored (I4), and an owner's token would look like a forgotten one.
Reserving a block with every grant keeps that sign, but 64,000 busy ranges use 213 tokens a second, and blocks of 16 would use up all 39 bits in under four years.
Starting the count again for keys that have not been written does not help either: one hot key needs a higher version for each write, and a token has 24 bits of them. So any fix lets somebody else issue tokens, or widens the version. None was built.

We looked again for 0.5.0, and built none of these either:

| Idea | Why not |
|---|---|
| Give the hidden writes of a merged commit (C5) one number | It would pass the test that floods one key. Writes to many keys of a range would use the versions up as before |
| Reserve a block only for a range that has been busy | A range can first become busy during the outage |
| The owner installs the next token by itself | Storage already refuses an equal token from another holder (G10), so this looks safe. But storage would have to keep such tokens apart from the highest one that it reports (I4), and every fence would have to learn to pass them. That changes a stored format, the takeover and three models. It is the one to try |

**The third server,** if its answer takes over 300 ms. Waiting longer would keep the range out whenever any server is dead.

**A split move** of which one half was recorded. The other half waits for the controllers.
Letting the target offer that half alone looks simple, but the halves share one token. The target would go on numbering writes under it in one half, and the old owner in the other, so [two writes would get one version](two-writes-get-one-version.md).
The half would need a token of its own at the split, and the old owner a fallback for a part of what it released. Both change M6 and M7, and neither was built.
Another way was drafted, but never run: the target sets aside a block of the token's versions, and offers the half with that block. It needs a new message, and covers neither several such parts nor a target that first hears of the halves.

**A server that fails too.** Its ranges need a new owner, and so a token above every earlier one. A restarted server does not know which versions it has used under the old token, nor whether its former self still runs. So this too needs somebody else to issue tokens.

`FallbackTest` has a story for each of the versions, the split move and the server that fails, which are expected to fail. We looked at all three again, and found no fix that leaves the safety arguments as they are.

## More than 32 servers

The old owner asked only 32 servers, since a thousand handshakes at once would hold up the lease's loop just when it renews ten times a second. It now asks all, 32 at a time.
Nothing changes up to 33 servers. Above that the fallback comes later, by up to 300 ms for every 32 servers that are silent. `FallbackTest` has it with 36 servers. It was not timed on a large cluster.
