# Enforcing guards in PostgreSQL

## The problem

A write must check its guard and change its row in one step, and an install must not return while a write
under the old token can still commit. Under `READ COMMITTED` neither holds by itself.

## Options

| Option | Result |
|---|---|
| Writes lock the guard's row `FOR SHARE` | An early measurement: an install waited 5 s, because new sharers keep overtaking it |
| An advisory lock, shared by writes and exclusive for installs | The same measurement: 9 ms. The lock manager queues in order of arrival |
| That lock, striped by position | Not built. Merging neighbours and keeping the floor cross stripes, and a batch would take many locks |

We used one advisory lock, until [it turned out that any user can take it](bugs/any-user-stalls-the-postgres-store.md). With PostgreSQL 15 on the same busy 32-core machine, one process, 20 KB values
and 50 installs 100 ms apart:

| Writers | Writes/s | Install p50 | Slowest install |
|---|---|---|---|
| 1 | 370 | 3.0 ms | 46 ms |
| 64 | 2,900 | 11 ms | 78 ms |

Batched reads of those values ran at 52,000 a second.

## What we had to think twice about

**A stalled client must not hold the lock.** A function called in autocommit mode looks atomic, but in the
extended protocol its transaction ends at the `Sync` message. If the network stalls between `Execute` and
`Sync`, the shared lock stays held and every install waits: the very fault that fencing is for. So writes
and installs are procedures that `COMMIT` inside.

**Checking the token in a trigger does not stop a bypass.** `UPDATE ... SET version = version + 1` carries
the right token. The trigger therefore asks whether our procedure opened the transaction.

**Guards need both ends.** A table of starting positions alone would be smaller, but losing a row would
silently extend its neighbour's token. With both ends a lost row is a gap, and a gap refuses everything.

**The floor has to stand still.** If it were simply the highest token seen, the first owner to reinstall
after a loss would raise it above the fresh tokens of all the others. The first install to meet a gap
writes the floor into it.

**A 4 KiB key does not fit a B-tree** (about 2,700 bytes at most). The index has the key's first 256
bytes, for the order of scans, and its SHA-256.

**Nor can one index order such keys for a listing.** With the first 256 bytes alone, a page among keys that share more would sort
them all. So one index has the first 2,048 bytes of live keys, and a second has the rest, under the hash of those.

**A batch takes no lock of its own.** It checks its keys, then upserts them under the same condition. If a concurrent write gets in
between, the count of changed rows shows it and the call is rolled back. A lock for each position would have made a hot tag's writes wait for each other's commits.

## Checked against PostgreSQL and its driver

We read the manual of version 15 on WAL settings, synchronous replication and transactions in procedures, the
server's `syncrep.c`, and pgJDBC's `Driver`, `PgStatement` and `BaseDataSource`. `PoolersAndSettingsTest` has a story for each of the first five.

| We assumed | In fact | Now |
|---|---|---|
| A commit that returns has reached the synchronous standby | A cancelled wait returns success and a warning. As our procedures commit inside a statement, any `statement_timeout` cancels it | That warning makes the write doubtful, and sessions turn the timeout off |
| Any `synchronous_commit` but `off` is safe | `local` skips the standby, and `remote_write` its disk | Each transaction raises them to `on` |
| A connection is one session | Under PgBouncer 1.18 in transaction mode, named statements collide | A pooler is known by the process number in its greeting, and gets unnamed statements |
| Of several hosts the driver picks the primary | It picks the first that answers, and the pool kept that connection | The pool takes only the primary |
| Hiding the driver's exception hides the password | It also logs a malformed address | It first parses the address without its parameters |
| A caller that gives up frees its session | A session that waits for a lock does not notice | A `lock_timeout` of 5 s |

What held: the driver repeats a statement only if it was never prepared or its plan was void, and every error after a call is sent
counts as doubtful. That is needed, since an error can follow the procedure's commit.

That left a gap: a commit is visible once its wait for the standby ends, however it ends. And counting every error as doubtful hid
its cause. [A database that goes back in time](a-database-that-goes-back.md) deals with both.

## A wrong guess

`prepareThreshold=-1`, meant to get binary transfer from the first call, makes the driver describe every
statement of a script before running any, so creating the schema failed on its own tables.
