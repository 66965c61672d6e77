# A restore succeeds although its writes were lost

**Outdated.** A loss during the last reading is now noticed: see [a cluster opens once](../a-cluster-opens-once.md).

Found by a model that tested the operator's tools. PostgreSQL failed over to a lagging standby during a restore, and the operator ran `accept-loss`. The restore went on, exited with 0 and opened the cluster, with over 2,000 of 30,000 keys missing.

**Cause.** It trusted its acknowledgements, which an accepted loss takes back. It looked at the cluster only after a conflict, and then only for foreign values.

**Fix.** It now always reads the cluster back and compares it with the backup. If keys are missing it exits with 4, and the cluster stays closed until `--resume` has written them.
Watching for a new life of the database would be cheaper, but would need a rule for each way in which either store can give up writes.

**Left.** A loss that is accepted during that last reading, of keys that it has passed, goes unnoticed. So does one during an `import`, which cannot read back, since others may delete its keys.

**Cost.** One more reading of the backup, and a scan of the cluster on one thread. It was not timed at size.

**Test.** `HalfRestoredIT.aRestoreWhoseWritesWereLostDoesNotFinish`.
