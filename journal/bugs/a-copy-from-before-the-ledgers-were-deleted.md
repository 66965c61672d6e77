# A copy from before step 2 of "Lost disks" never caught up

Found by a model that tested the operator's procedures. A node that started on such a copy stayed out until somebody emptied it. That was safe, but an old disk is promised to catch up.

## Cause

Deleting the ledgers draws a new lineage, so the older copy took its peers for strangers. Step 2 deleted the only record of the old lineage, so the group could not show that it descends from that copy.
To a replica, the copy looked just like another cluster's disk, which `BadDiskTest.aDiskFromAnotherClusterIsKeptOut` requires to be refused.

## Options

| Option | Why, or why not |
|---|---|
| Yield to any lineage that commits without the replica | It takes over another cluster's disk. And if two old copies make a majority, the one current disk yields to them |
| Keep the old lineage through step 2 | The old history may have a later term than the new one, since no survivor saw its end. Its log would then be the longest, and replace acknowledged writes |
| Put the lineage in the log, or its ancestors in the reports | A new format or protocol version, and no rolling upgrade. We had believed that every fix needs one |
| **Draw the new lineage a little above the old one** | Chosen. The number itself shows descent and its direction, to every later member |

## Fix

A file `lineage` beside the ledger outlasts step 2. The founder adds a random step below 2^26 to it. A lineage that is less than 2^32 above another has replaced it, which an unrelated one seems to with odds of 1 in 2^31.
The founder used to be the first voter by name, which may be an empty disk. It is now the first of those with the longest log, which for a new group is the same one.

A leader gives a replica of a replaced lineage the same proof that it gives a damaged one: an entry that was committed without it. The replica then moves its files aside, and only after that takes the new lineage, as an outdated disk.
From there it is the emptied node that the manual used to ask for, so `admission.pml` covers it unchanged. The files are kept, since they may hold the very writes that were given up.

That the higher number is the later one [proved wrong](a-history-that-was-given-up-outvotes-its-successor.md) after two recoveries from one copy. The terms decide that now.

## Tests

`BadDiskTest.aCopyFromBeforeTheLedgersWereDeletedCatchesUp` was expected to fail, and passes. `AdmissionTest` shows that the copy waits for the proof, that the first voter may be empty, and that no lineage yields to an earlier one.

On real processes two of three disks were lost, step 2 was followed, and one lost disk was put back while eight clients wrote and read. With 0.3.1 it was still refused after 40 s.
Now it was healthy after 3.9 s, and then made the majority when another node was killed. None of 938 writes was lost, and no read was stale.

## Cost, and what is left

The old files take room until an operator deletes them, or the replica leaves the node. No message changed, and an earlier release ignores the new file.

A disk gets that file at its first start under this release. After a step 2 on disks without it, the lineage is unrelated, and an old copy must still be emptied.
Step 2 needs the group's nodes on one release: otherwise two of them may each take itself for the founder, and the group waits until the step is repeated.
