# A fronted read follows another catalog than its snapshot's

Independent tests found three ways to tear a read of fronted keys, or to make it lack a row that always existed: a swap of two schemas, `ATTACH` or `DETACH PARTITION CONCURRENTLY` on PostgreSQL 15,
and a reload by `TRUNCATE` with `preferQueryMode=simple` in the address. A review added a fourth: a table that was partitioned after `front add` kept its plan, and so a partition that was being detached.

## Cause

Rows follow a statement's snapshot. Names, partitions and files follow the session's cache of the catalog, which can be newer or older than that snapshot.
Our lock on the table was to keep the two together. But a schema is renamed with no lock on its tables, the two partition commands do not exclude readers, and in simple mode the driver committed between the lock and the read.
Two earlier fixes had each covered one command, and one direction.

## Fix

`read` no longer relies on locks for its answer.

1. Under the snapshot of its rows, it looks up which tables each name stands for, and takes rows from those alone. That also makes a kept plan harmless.
2. It makes sure that the session's cache is not older. It waits for each table's lock, which whoever attached it holds until the commit is announced, and it compares the name's `regclass` with the snapshot's.
3. Afterwards, a new snapshot must show the same `xmin` for every row of the catalog that this rested on. Otherwise the read starts again. After three attempts the client is told to try again.

An independent test of this fix found a case that it missed. `VALIDATE CONSTRAINT` does not exclude readers either, and the planner then skipped a partition whose rows broke the constraint under the older snapshot.
Reads now turn `constraint_exclusion` off. Partitions are still pruned by their bounds.

Every connection now also uses the driver's extended mode, since the store sends two statements as one transaction too.

| Other options | |
|---|---|
| Compare oids before and after | A swap that is undone during the read passes. The model and a test show it. |
| Compare the catalog before the lock and after the read | A snapshot shows a commit before sessions hear of it, so both looks can be newer than the cache. |
| One query for all keys | PostgreSQL looks up each of its tables separately, and by the same cache. |

## Cost

Each statement looks at the catalog twice for each name, in time that grows with the number of partitions. We timed single misses on PostgreSQL 15, on a busy machine, together with this release's other changes to the SQL. The fastest of 2,000 rose from 0.25 to 0.41 ms in two runs to 0.80 to 0.92 ms.
With 60 partitions, the fastest of 500 rose from 0.53 to 0.76 ms to 1.4 to 1.7 ms. One statement for 131,072 keys took 3.7 s before and 3.6 s after.

A read now holds a lock on the parent and on the partitions that it reads, where it held one on all.
So a job that truncates a partition without pause can make reads fail that would have waited their turn.

## Tests

`ReadsTest` holds a read after its locks or between two keys, and commits the DDL there. `model/front-catalog.pml` has the argument, with a planted bug for each step.
