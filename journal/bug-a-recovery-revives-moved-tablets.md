# Going on without lost writes revived tablets that had moved away

Found by a model that tested the operator's tools. [bug-a-recovery-never-ends.md](bug-a-recovery-never-ends.md) is the other half.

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
- If a receiver goes back to the middle of a copy while its sender still waits to activate it, the tablet is activated with part of its records.
  Copying everything again before each late activation would cure it, but would keep a large tablet out for minutes after any change of leader. A test that is expected to fail shows it.
