# A subscription or a refresh lost fronted keys, which stayed stale

Status: fixed. Tests: `RestrictedWritersTest`, and the model `front-restricted`.

An independent test had a subscription on PostgreSQL 18 write a superuser's partition, and then revoke a grant. The grant was served for good. So was one that a materialized view's query had deleted.
In other orders the subscription failed at each try, and 40,000 rows filled the table of locks.

All have one cause. After a security-restricted operation PostgreSQL keeps the rows and takes back every setting, and our list of keys and count of intents are settings. It also refuses deferred triggers there.

A writer now finds out whether it is in such an operation, by a `CLOSE` that PostgreSQL refuses there. It then leaves the list alone, counts its locks in `pg_locks`, and has the key dropped at once.
If the operation fires the deferred triggers itself, the list would come back with nothing queued for it. That ends the generation, as `RESET ALL` does.

| Option | |
|---|---|
| A queued row for each key | It trusts no setting. But each key would need a round, unless a setting again held the keys between two rows' triggers. |
| Count the keys in a sequence | A rollback to a savepoint would look like a loss. |
| Try `UNLISTEN` | A session that has ever listened could then prepare no transaction. |

A function's `SET` clause takes back only its own setting, which a test shows. An extension in C that takes back all settings around a write, with no restriction, would still lose keys. We know of none that does so to a user's table.

The fix is in the installed routines. At first, servers went on caching behind the old ones, as an independent test found. They now read such tables from the database, and say why, until `front setup` has run again.

The cost is a cursor and a subtransaction without an id for each key.

## A commit that a crash had lost was read

Our `synchronous_commit = local` is taken back too, and nothing of ours runs at such a commit. Two independent tests crashed the database and then read the lost commit.

At first such a writer set a sequence, after which the probe treated the primary's disk as a standby. That missed [a writer that turns asynchronous later](a-late-asynchronous-commit-is-read.md), so the probe now always does.
