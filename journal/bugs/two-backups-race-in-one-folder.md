# Two backups into one folder raced

Found by a review of the code, and shown in unit tests. It was not run on NFS.

**How it showed.** A first process that had lost the folder's lock deleted the layers of its successor as leftovers. If that came after the successor's last check of sizes, a damaged backup was called whole.

**Cause.** Only the lock kept two writers apart, and NFS takes a lock away without telling.

**Fix.** Each run writes a random id into the file `writer`. A check of that id before an action would be one more race, so each check comes in the middle of its action:

- A draft or manifest is made as a temporary file, the id is checked, and the file is renamed. A successor deletes all temporary files before it reads anything, so a late rename fails.
- Leftovers are listed, the id is checked, and they are deleted. The list has nothing that a successor writes. It also spares whatever the saved draft names, which is all that a successor builds on.

| Option | Verdict |
|---|---|
| Never delete leftovers | They can fill the disk |
| A folder for each run, with hard links to what it takes over | Not every network file system has links |

It relies on a file system that shows a closed file's contents to the next `open`, as NFS does.

**Cost.** One more small file in the folder, which earlier releases ignore.

**Tests.** `PartCopierTest.aLeaderThatHasLostItsLockDeletesNothingWhileItsSuccessorIsAtWork`, `aLeaderThatHasLostItsLockCannotRenameAManifestThatItHadReady` and `aLeaderThatHasLostItsLockDeletesNothingThatItsSuccessorFindsInTheDraft`.
