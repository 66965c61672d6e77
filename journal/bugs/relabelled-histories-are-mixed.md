# A recovery mixed two histories that were both relabelled

Found by a review of [an earlier fix](a-recovery-ends-a-dispute.md), and shown in the simulation.

## How it showed

Three nodes go back to a snapshot, and three that joined later keep their disks. The operator relabels all six and runs `recover --without-missing`. It drops the older groups' copies of half the tablets, and keeps their other half.

## Cause

The recovery refused to drop a copy only while a node remembered a dispute, and `relabel` clears that memory.

## First fix, in 0.4.1

The recovery also refused if some group has nothing but later copies of what other groups have. The others are then a whole history without it, and the operator can choose by moving folders aside.

| Option | Why, or why not |
|---|---|
| Let `relabel` keep the memory | The histories may never have met. And one group that went back, on nodes that it shares with the others, would have no way out |
| Compare the two copies key by key | Old deletes are forgotten, so a missing key shows nothing |
| **Look at which groups have the copies** | Chosen. It needs no stored state |

## What that left

A group that lost its latest disks cannot be recovered beside a new group that got all its tablets from it, until one of the two is moved aside.

If a newer node has also brought one of the older groups up to date, the new group has keys of its own. That looks just like one history in which two groups lost their latest disks, so the operator's word still mixes them. `RollbackStoriesTest.noRecoveryMixesHistoriesIfAnOlderGroupIsOfTheNewerOne` showed it.
No rule can pass that test and still recover those two groups: the same disks, byte for byte, come from restoring them from an old copy.

## Second fix, in 0.5.0

A recovery now refuses both cases. It never goes on while a position has two copies, and it names the groups and their nodes. At first we had judged that too dear. But a mixture can undo a revocation in silence, and a refusal deletes nothing.

The choice between copies is gone, with its order on the wire and two of the models' variants. Groups still apply that entry from stored logs, and still record when a tablet arrived, since that is part of their format.

The cost: a group that went back to before it gave a tablet away can be left out only with its nodes, and so with every group on them. If the two groups share nodes, as all do in a cluster of three, only a backup helps.

An independent review found that a group with no leader was not compared. An operator who gave it up went on with an earlier copy of its keys, and no loss was listed for them.
Its replicas are now asked for what they have applied. One may only lag behind a move, so it counts only if its copy arrived later than the one that would be served. A replica that never answers counts as a disk that is gone.
The review also found that nothing said which group to keep. The refusal now names the one that got the keys later.

## Tests

`RollbackStoriesTest.noRecoveryMixesHistoriesThatWereBothRelabelled` and the test after it. `LostDisksStoriesTest` shows the refusal and the way out. `consent.pml` has the planted bug `BUG_WORD_DROPS_A_COPY`.
