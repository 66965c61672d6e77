# A stopped backup drops what was copied

Found by an independent test. With three helpers, 48 of 60 MB were copied at a SIGTERM, and the next run fetched 36 MB of them again.

**Cause.** The first process took its helpers' notes into the draft only at its end, and the next run deleted them as leftovers. Its own parts were saved only when a later one ended at least 2 s after the last save.

**Fix.** Every process leaves a note of each part, and the next run reads the notes of the stopped view before it deletes anything. The timer is gone. A part that was half copied is still lost. The cost is up to 256 small synced files a backup.

A review also found that `--join` gave up after 60 s while the first process was still checking the earlier backup. It now waits while that process holds a lock that says so.

**Tests.** `PartCopierTest.theNextRunKeepsWhatAStoppedRunsHelperHadCopied`, `theNextRunKeepsWhatAStoppedRunHadJustCopiedItself`, and `SharedJobsIT.aHelperWaitsForAsLongAsTheFirstProcessRuns`.
