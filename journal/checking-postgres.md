# What the store assumes of PostgreSQL

We read the source of 15.18, which the tests run on, and compared `syncrep.c` with 14 to 18. The pool is HikariCP 7.1.0, read from its source jar. For the
driver we read 42.7.13, since no source jar of our 42.7.15 was to be had. Findings come from reading unless they say otherwise.

## Not as we assumed

**A commit does not always wait for the synchronous standby.** Before 14.18, 15.13, 16.9 and 17.5, `SyncRepWaitForLSN` goes by a flag that the checkpointer sets
when it starts. Until then a commit returns at once, with no warning. We named a standby that did not exist, started a server, and paused its checkpointer
straight away. On 15.11 a commit returned in six starts of six. On 15.18 it waited in all six. A fail-over would take such a write back, and the cluster would then refuse the database.

| Option | Verdict |
|---|---|
| Rely on the examination after a restart taking longer | It nearly always does. But the crash of one backend resets shared memory and keeps the server's start time, so no examination follows. |
| Ask the server whether the flag is set | No function shows it. |
| Refuse such a release at every look | Naming a standby in a running database would take the cache down. |
| Refuse it when a node starts, if a standby is named | Chosen. A minor update mends it. |

**A trigger that is not disabled need not fire.** One that is set to `enable replica` is skipped in ordinary sessions (`TriggerEnabled` in `commands/trigger.c`), and our check took
it for on. It now counts as off. Tested.

## As we assumed

| Assumption | Where it holds |
|---|---|
| A commit becomes visible, and frees its slot's lock, only after its wait for the standby. | `CommitTransaction` in `access/transam/xact.c` |
| A setting that is local to the transaction still holds during that wait. | The same: `AtEOXact_GUC` comes later. `rangefence.unlock` has no `set` clause, which would undo it on return. |
| An update that changes no value still waits, as `rangefence.confirm` needs. | `RecordTransactionCommit`: it has an id and a WAL record. |
| A wait that is cut short sends a warning from `SyncRepWaitForLSN`, or else no answer at all. | `replication/syncrep.c`, in 14 to 18 |
| An `INFO` message always leaves at once, so an error with none before it came before the commit. | `should_output_to_client` and `send_message_to_frontend` in `utils/error/elog.c` |
| After the advisory lock, a stable function such as `guard_at` sees the install that held it. | `exec_eval_simple_expr` in `pl_exec.c` takes a new snapshot, since the caller is volatile. |
| A stream of writes cannot starve an install. | `LockAcquireExtended` in `storage/lmgr/lock.c` queues behind a waiter that it conflicts with. |
| The check of the instance runs even in a query that finds no row. | `distribute_qual_to_rels` in `optimizer/plan/initsplan.c` makes it a condition of the whole plan. |
| A WAL file's name has the current timeline. | `pg_walfile_name` in `access/transam/xlogfuncs.c` |
| The driver keeps a statement's warnings when it fails. | `PgStatement.addWarning`. Only a new execution clears them, and a closed statement throws, which counts as doubt. |
| The driver repeats no call that may have committed. | `QueryExecutorBase.willHealViaReparse`: only for a missing or outdated prepared statement. |
| The pool does not test a connection that was used a moment ago, and waits up to 5 s between attempts to connect. | `HikariPool` |

A server's start time does not change when it recovers from the crash of a backend (`PostmasterMain`). That is safe, since such a recovery loses no commit and keeps the timeline.
Commits that it shows without the standby's word are confirmed like any others (H5).
