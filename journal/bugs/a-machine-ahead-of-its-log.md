# A machine that was ahead of its log skipped another history's entries

A model that reviewed storage read this in the code. A model that tested the operator's procedures showed it with a folder that was copied file by file:
after step 3 of "Lost disks", 18 of 60 later revocations were undone on one replica. The test is `SnapshotTest.aMachineThatIsAheadOfItsLogSkipsNoEntryOfAnotherHistory`.

## Cause

A machine with its own files skips entries up to the one that it has applied. If its log was cut, and the group goes on from that log, new entries get those indexes.
That replica skipped them, and kept the old ones' effects. `ForkCheck` compares terms in the log, which had nothing there.

## Fix

A replica that starts ahead of its log does not stand until the log has caught up. That costs nothing in an ordinary crash, since it lacks committed entries and could not win.
As a follower, it takes any entry in the gap for a fork unless it has the term of the log's end, and builds its machine again. It does so too once it is admitted and every voter's log ends before its machine.
We first left that case to the operator, but it is the usual one for a sole survivor.

| Option | Why not |
|---|---|
| Store the term with the applied index | Exact, but a new format for a rare case |
| Drop such a machine at its start | If all three logs were deleted, it would delete the only data |

## Cost

A leader that crashed with its machine ahead of its own disk may replay from its snapshot needlessly. A sole survivor whose *snapshot* is ahead of its log cannot be rebuilt, and its group waits.
