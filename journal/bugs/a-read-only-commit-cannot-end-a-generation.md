# A commit that had turned read-only could not end a generation

Status: fixed, where a real superuser has run setup. Tests: `UnansweredWritersTest`, `aReadOnlyCommitMayBeTheFirstAfterTheClusterHasDied` in `AdministrationTest`, and the model `front-unanswered`.

Independent tests wrote a fronted row, turned read-only and committed. That failed in `setval` if the cluster had died, or if `RESET ALL` had taken the list of keys.

Such a transaction can stop leases with a lock. But it must also leave a trace, or a paused server would take the generation up again.

| Option | |
|---|---|
| Ask the relay to close | It needs a cluster. |
| Leave a row at the write, and delete it if the relay answers | A read-only transaction cannot delete it, so each one would empty the cache. |
| A generation ends when all its leases have lapsed | It needs a clock that not every database has. |
| `CLUSTER` | It waits for any dump of a table, and silently skips an empty materialized view. |
| **`REINDEX` of an empty index** | Chosen. PostgreSQL allows it in a read-only transaction, and the new file shows at the commit. |

Each lease compares that file with the one that the generation was opened on.
The costs: `REINDEX DATABASE`, or a `VACUUM FULL` of the whole database, now empties the cache once. Such commits take turns, and wait for any transaction that has read the index's table.
From PostgreSQL 17 on, event triggers see the `REINDEX`, and one that writes fails each such commit while the cluster is down. An independent test showed that with a user's trigger that logs DDL, and with our own, which suspends at `REPEATABLE READ` after a `GRANT` was rolled back.
Ours now ignores `REINDEX`. If a user's failed it, the commit at first used `CLUSTER`, which no event trigger sees. An independent test then showed that commit waiting for a whole dump.

The guard now repeats the `REINDEX` with `event_triggers` off, a setting that exists in just those versions (`aReadOnlyCommitWaitsForNoDump`). Anybody may call that function, since a restore can lose a grant. It works only in a read-only transaction that holds the lease lock, which only the fronting role can take.
`CLUSTER` remains for a guard that may not change the setting, and there the commit still waits for a dump. `aReadOnlyCommitWaitsForNoDumpIfTheGuardIsNoRealSuperuser` is expected to fail.
