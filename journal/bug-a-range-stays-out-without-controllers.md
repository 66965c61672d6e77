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
| Its token's 16,777,215 versions are used up | Only the controllers give tokens. |
| Only a third server heard of the move's commit | The two servers fall back to the old owner, while the third's map names the target. |

## Fix

The first four are fixed.

- A fenced grant over ranges that have all served here can fall back under its new token.
- A target that is late releases the range, and falls back as any owner does.
- A released range's write is resent without a lease. Its guard decides.
- A marked range gets a fresh token before it is asked to release. We first gave it one right after each election, and two tests rightly objected that owners must notice nothing of a takeover.
  Letting the fallback accept any guard in its lease's name would be unsafe: the range may have gone to another server and come back.

## Tests

`FallbackTest` has a story for each but the third, which is `WritesTest.aReleasedRangesDoubtfulWriteIsSeenThroughWithNoLease`. The last two are marked as expected to fail.
`fallback.pml` has the fresh token, with a planted bug that does not install it.
The real second case can no longer be staged as it was, since a target that hears nothing from storage is not given the range.

## What is left

**Versions that run out.** At least a million writes to one range fit in an outage, and up to 16 million. A spare token for each range would only double that.
Borrowing another range's higher token needs a shared counter, and the range with the highest has none to borrow.

**The third server.** Clients that took its map go to the target until the controllers are back. The two servers would have to ask every other before they settle.
