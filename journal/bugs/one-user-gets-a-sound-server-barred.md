# A user with one prefix could get a sound server barred

A review of the code found it, and `PrefixesTest` showed it.

## Cause

After one backup read, a client could complain of that key's owner as often as it liked, with any count. The leader believed it, and moved every user's ranges.

## Fix

A complaint of a user with prefixes now counts for no more reads than that link has made. That passed the test, and was no fix: real backup reads or relayed writes outweigh a quiet server just as well, and on trial one is enough.

So such a user's word weighs nothing unless another user complains of the same owner in the same report. It still makes the leader dial the owner, and a closed port bars it.
Each user has a sampler of its own. With one for all, a flood of weightless samples would have drawn the weight of honest complaints to another server.

## Cost

Suppose that the only Java clients that cannot reach a server are those of one user with prefixes, and that the controllers can dial it. It now keeps its ranges. Those clients go on reading through backups and writing through relays.
No rule tells such a user from one who lies. Both send the same backup reads and complaints, and all that the cluster can check for itself is sound in both cases. Believing them would let one tenant move every tenant's ranges.
Moving only the ranges that hold nothing but that user's keys would be safe. But keys are placed by hash, so any range may be shared.
`ClosedPortTest.aServerLosesItsRangesIfItsOnlyUserCannotReachIt` shows the cost, and is expected to fail.
Two users who act together can still get a server barred.

## Tests

`PrefixesTest.aComplaintCountsForNoMoreReadsThanItsUserMade` and `ClosedPortTest.oneUserWithPrefixesBarsAServerOnlyIfItsPortIsClosed`, and the test after each.
