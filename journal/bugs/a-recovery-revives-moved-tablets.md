# Going on without lost writes revived tablets that had moved away

Found by a model that tested the operator's tools. [bugs/a-recovery-never-ends.md](a-recovery-never-ends.md) is the other half.

## How it showed

A group with one node down gave tablets away, and then lost its other two disks. After step 3 of "Lost disks", 13 of 600 revocations that were
acknowledged *after* the recovery were undone, and no backup worked again.

## Cause

A move is recorded in two logs. The surviving log ended before the hand-over, so two groups owned the same positions. Placement looked only for gaps.
Each move or aborted move of the dead copy raised its generation, until the directory chose it.

## Fix

Emptied controllers learn no route until `Reconciler` has asked every group's leader what it has, and every position has one owner (G15). With no routes nothing is
served, and the recovery's own fence waits too, so the controllers needed no change. The older copy is dropped by `Cede`, which may take part of a tablet.
Placement also keeps looking afterwards. That mends a cluster that has the overlap already.

## Which copy is newer

Our first answer was the higher generation. But a log that ends in the middle of the move makes its leader abort, and that gives the old copy exactly the generation of the moved one.

| Option | Why, or why not |
|---|---|
| The highest version in each copy | Versions of different ranges do not compare |
| Let a move leap in generations | It changes what an entry does, so the replicas of a rolling upgrade would differ |
| **Keep the generation at which a tablet arrived** | Chosen. Splits inherit it, and aborts leave it alone. It is a new row, which older releases pass over |

A tablet that arrived under an older release has no such row, and then the generations decide. A tie between two such copies goes to the higher group id, and is reported like any other dropped copy.

## Tests

`LostDisksStoriesTest`: a log that ends before the move, in the middle of it in both directions, and before a split. `model/lost-disks.pml` searches every log end in three moves (15,000 states), and finds the tie when generations decide.

## Cost, and what is left

A recovery listens for 2 s before it decides. It now waits for every group that has files, even if the others cover all positions; `--without-missing` overrides that.

- Nothing can list the writes that a group lost by going back, since whoever remembered them was emptied.

## A receiver that went back to the middle of a copy

Its sender still waited to activate the tablet, did so, and dropped its own copy. The receiver then served part of the records, and the rest read as absent. The sender's word that the copy was whole had outlasted the copy.

| Option | Why, or why not |
|---|---|
| Copy everything again before each late activation | A large tablet would be out for minutes after any change of leader |
| Compare the tablets' sizes | They are estimates after a split, and an older value may have the same length |
| Compare a digest of every version | Two scans of the tablet while it is out |
| Name the receiver's log position in the hand-over | A log that went back passes that index again with other entries |
| **A `Seal` in the receiver's log, after the last records** | Chosen. A log that has it has them all |

An activation without a seal is refused. The sender then copies its frozen tablet again, so nothing is lost. The seal comes before the hand-over: side by side they would be quicker, but a change of leader between them would cost a whole copy with reads out.
Old logs have activations with no seal, which keep their tag and their meaning.

It costs one more commit while a tablet is frozen. Replicas of the release before cannot apply the new entries, so Raft's protocol has a new version.
`LostDisksStoriesTest.aTabletThatWasHandedOverIsWholeThoughItsReceiverWentBackToBeforeItsRecords` shows it, as does `BUG_ACTIVATION_NEEDS_NO_SEAL` in the model.
