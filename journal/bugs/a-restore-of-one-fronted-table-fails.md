# Restoring a dump of one fronted table failed

Status: fixed. Test: `aDumpOfSomeTablesLoadsWithoutAnError` in `RestoresTest`.

An independent test restored a `pg_dump -t`, and got "trigger already exists". Once the dump had made the row trigger, our event trigger took the table for a new partition, and made the trigger for `TRUNCATE` that the dump was about to make.

It now does that only for partitions. We first meant to tell a restore from an `ATTACH`, but the dump of a single partition really attaches it.
So that trigger now has the partition's id in its name, and a trigger counts by its function and kind. A restored partition may have two, which we thought harmless, [wrongly](a-clean-restore-misses-a-partitions-trigger.md).
