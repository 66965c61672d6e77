# The first commits after an outage failed, however late they came

Status: fixed where PostgreSQL can read `/proc/uptime`. Tests: `UnansweredWritersTest`, `theFirstCommitAfterAnIdleOutageTakesUnderASecond` in `AdministrationTest`, and the model `front-unanswered`.

An independent test killed the cluster, waited, and committed with a timeout of 1 s. The first two or three commits failed. Only a sleeping session could count the 2.3 s in which leases run out.

| Option | |
|---|---|
| Trust the wall clock | One step of it would give a stale read. |
| Also require that no cache server is connected | A session ends at once, and its lease runs on. |
| Ignore the cancel, and sleep on | The commit would overrun its timeout, and `transaction_timeout` ends the session anyway. |
| **The machine's uptime** | Chosen. SQL has no monotonic clock, but the guard is a superuser and can read this one. |

Each lease now seals the uptime into a sequence, under a lock. A writer that gives up takes that lock, and closes the generation at once if the value is 2.3 s old. Without the lock, a stalled request could overwrite a later one's time. The value includes the server's run, and a restore unseals it.

The cost is one lock, one small file and one sequence for each lease. Any user can call the function that gives the uptime.

Still open: writers sleep as before if the guard's owner is no real superuser, on other systems than Linux, and after the database has restarted. `theFirstCommitAfterAnIdleOutageIsQuickWhereTheUptimeCannotBeRead` is expected to fail.
