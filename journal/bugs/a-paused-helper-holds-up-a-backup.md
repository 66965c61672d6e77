# A paused `backup --join` held up its backup

Found by a review of the manual, which listed it as a caveat.

**Cause.** The first process waited for the file lock of each part that a helper had begun. A lock ends with its process, but not with a pause. Storage kept overwritten values all that time.

**Fix.** The first process waits for no lock. Once the free parts are done it copies the locked ones too, and drops each copy as soon as the helper's note appears. Both copies are of one view, so either will do, and no timer is needed.
A helper that wakes up after the end says so and exits with 0.

**Cost.** Near the end of a backup some values are read twice, within the first process's `--speed`. A helper that wakes up late can leave files that no manifest names.

**Test.** `PartCopierTest.aPausedHelperHoldsNoBackupUp`.
