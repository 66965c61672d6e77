# A database that others set up, pool and maintain

**Partly not shipped.** This entry describes the tree of 03daedd8, which was never released. All of it ships but "A long transaction" and the start while the database is away. The instance's formula has changed since.

Evidence: tests on PostgreSQL 15.18 and PgBouncer 1.18, one recorded run under faults, and timings from a shared machine at a load of 80 to 200, which are noisy.

## The problem

The store assumed that its sessions were its own, that a new file meant new rows, and that sockets time out. Each assumption failed when tried:

- Behind PgBouncer in transaction mode, our `SET`s stayed in sessions that other programs then used, and were missing from the next session that we got. On a database whose default is `serializable`, 13 of 20 writes were refused.
- With `synchronous_standby_names` set and `max_wal_senders = 0`, PostgreSQL waits for nobody, and a write was acknowledged with no standby.
- `VACUUM FULL` counted as a restore, and emptied every cache.
- A batch larger than the socket's buffer blocked its thread for minutes on a silent connection. A server has three such threads.
- With `--tls`, values still went to the database in the clear.
- During a long `pg_dump`, a read went from 0.5 to 5.2 ms after 150,000 installs.

## Settings behind a pooler

| Option | Verdict |
|---|---|
| `ALTER ROLE ... SET` | It changes the user's configuration, also for other programs with that role |
| `BEGIN ISOLATION LEVEL ...` from the client | A procedure cannot commit inside it, so a stalled client would hold the advisory lock |
| One shared procedure that begins each transaction | Built first, and dropped. It is a new object in the schema, so `pg_restore --clean` of an older dump could no longer drop the schema |
| Each procedure commits first, then sets its level | Chosen. The other settings are local to the transaction |

Queries need `lock_timeout`, or sessions pile up behind a table lock. Behind a pooler, each is sent with a `set_config` in the same transaction.
They run at the database's default level, which is safe for one statement: a rewrite that an older snapshot would see as empty changes the table's file, and so the instance.
A procedure cannot stop the timer of its own statement, so behind a pooler the user's `statement_timeout` applies. It gives a refusal or an unknown outcome, never a wrong one.

Three alternating runs of 2 s, from one process with 20 KB values on a direct connection, show no cost beyond the noise:

| Calls a second | Before | After |
|---|---|---|
| 1 writer | 213 to 242 | 194 to 270 |
| 64 writers | 3,091 to 3,816 | 3,132 to 4,553 |
| 1 reader | 745 to 843 | 706 to 875 |
| 256 readers | 12,908 to 51,138 | 26,321 to 38,373 |

## Telling VACUUM FULL from a reload

Both give the table a new file. Dropping the file from the instance would hide a `TRUNCATE` and a reload, which leave the commit counts alone.
So the file stays in the instance, and `VACUUM FULL` counts as a restart. The lineage has what only the other ways change: the TOAST table's id, which `ALTER TABLE`
replaces and `VACUUM FULL` keeps, and the `xmin` of the trigger's row. The trigger now refuses every `TRUNCATE`, so a reload has to touch that row.
The instance's formula is unchanged, so replacing the routines does not disturb running nodes. The first restart of the database afterwards empties the cache once.

## Silent connections

The driver's abort closes the TLS socket, which waits for the blocked write. A deadline for each call would need the plain socket at every caller, and would cut a slow
link too. So the plain socket closes itself after 10 s without progress in either direction. A test releases the held bytes after that, and the write commits: such a write has to stay unknown.

In 75 s of recorded load, through PgBouncer with TLS on a `serializable` database, with 300 moves a minute, we ran `VACUUM FULL` and twice held all open connections for 14 s.
All five promises held over 284,645 operations, 14 writes ended as unknown, and the longest outage of a key was 12.6 s. No server gave up its ranges for the vacuum.

## TLS

A linked application builds its store before the builder knows about TLS. `PostgresStorage.at` therefore makes no connection, and the node starts it.
That also lets an application start while the database is away. `connect` stays for existing programs: only its first login is unverified. Loopback gets no exception,
since a tunnel or a pooler there may lead anywhere.

## A long transaction

Every call read `meta`, whose one row each install rewrites. A table of its own for the highest token would have been a new format, which running nodes cannot read.
An index on that token does as well: the live row has the highest, so a backward scan meets it first. With a snapshot open, a read took 0.59 ms at the start, and 0.78 ms after 60,000 installs.

Not mended: one key that is written hundreds of times a second slows down while a snapshot is open, from 400 writes a second to 118 in two minutes. Each insert into the unique index
checks every dead version of its key. Only an index that is not unique avoids that. It needs a rebuild on the whole table, and another way to order two first writes of a key.
