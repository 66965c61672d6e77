# Any database user can stall the PostgreSQL store

Found by a review of the code. Advisory locks with public numbers ordered writes against installs, guarded the slots, and let one node at a time migrate. Taking one needs no right, so any user could stop every revocation.

## Options

| Option | Verdict |
|---|---|
| Secret numbers | `pg_locks` shows them to all |
| Lock an empty view | It queues fairly. But with a new object in the schema, `pg_restore --clean` of a 0.4.0 dump drops the tables and then fails |
| Lock `meta` or `refused` in exclusive mode | Our first plan. It conflicts with vacuum and with `REINDEX CONCURRENTLY`, which the manual says do not disturb a cluster |
| Writes share a lock on one row | A multixact for each commit, and sharers pass a waiting install for ever |
| Lock the slots' rows (chosen) | A write already holds one until its commit is durable. An install takes all 27 |

Row locks have no common queue, so an install would chase writers from slot to slot. It therefore first locks a turnstile row, which each write passes in a subtransaction that it rolls back. Safety does not rest on the turnstile.
A write checks the instance again once it has its slot, since a life may have begun while it waited.
Migrations lock `meta` in a mode that no read or write conflicts with, and `create schema` itself decides between nodes that start together.

## The upgrade

The locks are in the database's routines, so nodes of 0.4.0 use the new ones as soon as one node has replaced them. The danger is a call that is already running.
The migration locks `guards`, which waits for every call that has begun its work. One that waits behind it next calls `lock_id()`, which now raises an error, so it is refused and retried.

**Cost.** Each call that writes takes one more subtransaction and two row locks, and an install 28. Writes pause once, while the routines are replaced.
In one run of 6 s each on four busy cores, 32 `pgbench` writers made 1,950 calls a second before and 1,720 after, and eight installs a second took 13 and 20 ms. That includes the change for merged writes. A trigger checked each write against its guard, also while the routines were replaced under that load, and found no late one.

**Left.** PostgreSQL takes some table locks before it checks rights. We did not examine what a hostile user could do with those.

**Test.** `LocksTest`.
