# A database that goes back in time

## The problem

The first release trusted PostgreSQL to keep every commit, and said so in its manual. An audit showed two ways past that.
A primary that restarts shows a commit that its synchronous standby never got, a read returns it, and a fail-over takes it
back. And after a restore, or a fail-over to a standby that lagged, the cache went on serving values that the database lacked.

## What to remember of a commit

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The WAL position | A dump restores into a WAL of its own. And no function gives a commit's position: one read before it misses the commit record, and one read after it includes others' unconfirmed commits, which would make a clean fail-over look like a loss |
| One counter row | Its lock is held until the standby answers, so all commits would go one at a time |
| The sum of several counters | Two concurrent commits can each see the sum n + 1. A database that has only one of them passes for both |
| A counter for each process | The mark grows with every start, and old rows need collecting |
| 32 slots, each with a counter | A commit locks a free slot, so one slot's counts are in WAL order. The mark has a fixed size, merges by maximum, and is in every dump |

The count is part of the slot's primary key. An ordinary counter row is read through its whole chain of dead versions while a
long transaction such as `pg_dump` runs; a backward scan of this index meets the live row first. We did not measure that.

## Who decides

A rollback on the same timeline cannot be told from a restart, except by the marks, and the newest marks are in cache servers.
If one server wrote before another had compared, it could raise a count back to the mark and hide the loss.

The first design had the processes vouch for a new instance in a table of the database. But a restored table lists the processes
of the past, and waiting for the rest would rest on a timeout. The controllers already know who holds a lease, and keep state by
majority. So the leader rules, and every call carries the admitted instance. The cost is that a database which restarts while no
controller leads stays unused until one does.

A plain restart keeps the cache, since a database that has just restarted is the worst one to send every read to. Hits also go on
while the database is unreachable, as before: they are the acknowledged values.

Tenures end by releasing every range, which needed no new step in the owner. Ending the leases would have added 6 s to each fail-over.

What is left: a commit that only a dead or silent cache server knew of. Closing that would put a controllers' commit into every write.

## Reads and the standby

PostgreSQL's `syncrep.c` shows three ways for a commit to become visible unconfirmed: a restart, a cancel, and a terminated session.
`xact.c` shows that any transaction with an id and a WAL record waits for the standby, which receives the log in order. So one
later commit of our own proves all that was visible.

Doing that for every read would make each miss wait for a disk. Each row therefore names the commit that wrote it, and a read
commits only if the reader's mark lacks that one. The row's `xmin` would have saved a column, but it wraps around and a dump does
not keep it. A listing cannot know which deletes it rests on, so it compares all the counts.

## Telling a refusal from a doubt

A procedure that commits inside can fail after its commit, so every error used to count as doubtful. SQLSTATE does not settle it:
a cancel or a lack of memory can strike on either side. Now the procedure sends an `INFO` message just before it commits, which
`elog.c` delivers whatever `client_min_messages` says. A server's error with no such message before it has applied nothing.

`objects` gets `replica identity full`. A key index would be cheaper for publishers, but it needs a column with the key's hash,
and adding that rewrites the table during the migration.

## What it costs

One process with 20 KB values, no standby, PostgreSQL 15 on a shared 32-core machine at a load of about 50. Medians of three alternating runs of 3 s:

| Calls a second | Format 1 | Format 2 |
|---|---|---|
| 1 writer | 641 | 422 |
| 64 writers | 6,897 | 6,783 |
| 1 reader | 1,143 | 794 |
| 256 readers | 65,933 | 58,461 |

The runs varied by up to a half for single callers. The check in each call took about 0.15 ms by `pgbench`. Writes also
update a slot and an index for listings.

## Wrong guesses

- We asked the driver for a primary. It takes a primary with `default_transaction_read_only` for a standby, so such a database
  answered no read, and its refusals named no cause. A session now asks `pg_is_in_recovery()` itself.
- Tombstones were swept right after an install. A delete that was resent a moment later was then fenced, where it should have been
  known for a resend. The sweep waits 3 s.
- HikariCP waits up to 5 s between attempts to connect, by its source. So looks have a connection of their own, and each instance gets a new pool.
