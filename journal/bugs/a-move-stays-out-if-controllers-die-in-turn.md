# A moving range stayed out if the controllers died one after another

## How it showed

A model that recorded clients' requests killed the leader during moves, and the other two controllers just after the next election. In 9 of 12 tries, ranges took no writes until the controllers were back.
Most held the last position of a storage group. A leader that took over while cut off from the servers did the same.

## The marker

A new leader puts a token of its own on the last position of each group (I4). A fallback asked whether its guard stood throughout the range, heard no, and gave up for good.

| Option | Verdict |
|---|---|
| Mark only once a server has renewed | Older copies of the controllers would not halt meanwhile, and those may be the ones that the servers hear |
| Mark another position if that range is unfenced | A range whose release never arrived looks fenced, and falls back too |
| Accept a higher guard that names the fallback's own lease | The marker names whomever the range is granted to, which may be nobody, or a target that never heard of it. And the range may have gone away and come back |
| **Serve the range without that position** | Built. M6 argues for each position by itself, and nothing is served where the guard has fallen |

Only single positions are passed over. A wider gap is a real fence, so the move is going on. A marker that arrives under a running fallback makes it start again, which takes 1.5 s.
A key that hashed to the marked position would wait for the controllers, as it does in a range that is not moving.

## The grant with no move

A new leader knows of no move, so it frees a released range and places it like any other. A server offered a token only after a `Prefetch`, which such a grant lacks. So the heir's guard went in, and nobody used it.
Reading gave two more of the kind. A move whose token was replaced before its record had used up its `Prefetch`. And the heir is often the old owner itself, which made no offer to itself.

Now every unrecorded grant is offered, and the list of expected ranges is gone. A range that is granted back falls back under its new token.

| How an heir tells this from a dead server's range, which it should keep | Verdict |
|---|---|
| The leader sends a `Prefetch` with each such grant | A grant may arrive in a later leader's welcome |
| A new field in the grant | Two protocols would change |
| **The grant names nobody if the map's lease has ended** | Built. Only offers read that field |

## What the fix nearly broke

A server took an offer if it knew that its own fence was recorded. That is too little. Say B has offered its token, A serves under it, and B then hears of the record. The map names B, so the next heir's offer goes to B.
B would install that token and serve at once, while A still had storage's last word. Before, this needed a further move that began at just that moment. Offering every grant would have made it common.
So a server now takes a token, its own or an offered one, only for a range that could have fallen back there already. We found this by reading.

## Tests

`FallbackTest.aMoveFallsBackIfTheNextLeaderStakesItsRange`, `aMovingRangeFallsBackIfTheNextLeaderMarksItAndDies`, `aReleasedRangeFallsBackIfTheNextLeaderGrantsItAndDies`, and `RegrantedFallbackTest`.
`fallback.pml` has the later token, with the planted bug `BUG_NAMED_BY_THE_MAP_SUFFICES`.

The first of these used to ask for a write at the marked position itself. Storage refuses that under any server's token, so only a wrong fix could have passed.
It now asks for writes at both ends of the rest, under the token that storage has, and that the marked position is not served.

## Cost

An heir whose term ends before the record now gives the range up, so it is granted once more. A move whose old owner's lease ends before the grant no longer falls back to that server.

## Nobody to grant it to

A new leader that heard only draining servers had nobody to grant a released range to, and fenced it for nobody at once. If it died before it heard another server, the range stayed out.
Such a range is now left unfenced while its last owner's lease lives, unless that server is stopping. The fence would let nobody in. Granting it back would have changed how the log is applied, in which 0.4.0 must agree.
A drain of that server then ends only once somebody can take the range. The test is `FallbackTest.aReleasedRangeFallsBackIfTheNextLeaderCanGrantItToNobody`.
