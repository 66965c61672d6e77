# A cut-off helper empties a backup's file

Found by a review of the code, and shown in a unit test. It was not run on NFS.

**Cause.** A process that is cut off from NFS loses its locks without knowing. It had chosen the first free name for a layer, another process then finished a layer under that name, and opening the file emptied it.
A first process in that state would delete the layers of a backup that a later run had finished.

**Fix.** Layers and temporary files get random names, which earlier releases read too. Nobody deletes leftovers from a backup that has its manifest, and every file's size is checked before the manifest is written.

Two first processes could still race between that check and the deletion: see [the later fix](two-backups-race-in-one-folder.md).

**Tests.** `PartCopierTest.aHelperThatHasLostItsLockEmptiesNoFinishedFile` and `aLeaderThatHasLostItsLockDeletesNone`.
