# Maintenance that locks the table, or holds a snapshot

Both are **open**. We went through the options, and built none.

## `REINDEX`, `CLUSTER` and `VACUUM FULL` fail writes and misses

**Cause.** They lock the table or its indexes exclusively, and PostgreSQL's planner opens every index of a table that it reads.

| Option | Why not |
|---|---|
| Wait for the lock | The caller's timeout ends first, and sessions pile up behind the lock |
| Cancel the command | It destroys an administrator's work, and the role may not signal others' sessions |
| Read from a standby | It replays the same lock, and there may be none |
| Keep a second copy of the table | Each write doubles, and still waits for the locked copy |

`REINDEX CONCURRENTLY` and `pg_repack` [disturb nothing](../maintenance-is-no-damage.md). `MaintenanceTest.aMissIsAnsweredDuringMaintenanceThatLocks` stays marked.

## A long transaction slows listings

**Cause.** PostgreSQL keeps every version of a row since the oldest snapshot, and a listing passes over each.

| Option | Why not |
|---|---|
| Drop the indexes' conditions, so that updates add no entry | The test counts entries, and would pass. But the listing would walk the same versions in the table, and every tombstone too |
| Add the version to the index, and leap from key to key | It could work. It needs a new index on every stored table, and one descent for each key of every listing |

`MaintenanceTest.aLongTransactionAddsNothingToAListingsWork` stays marked.
