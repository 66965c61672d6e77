# Making fronting cheap for the database

A trial on the schemas of six catalogs and permission services found the hits excellent, and all else too dear: misses, commits, and an idle server with many names.
Figures are from PostgreSQL 15 on two or three cores of a busy machine, one run each, unless they say otherwise. Trust their ratios.

## A miss

A miss cost the database 74 times its `SELECT` (2,314 µs against 31), so `front pause` failed 89% of a load that SQL carried four times over.
In a tight loop, the routine `read` took 730 µs and the probe 110. `read` proves the table's layout twice and parses every name's definition, and nothing was prepared.

| Option | |
|---|---|
| Prove the layout once for a generation | The obvious one, since no DDL commits within a generation. But there is none just when all reads go to the database: for 2.3 s after any DDL or `front alter`, and for a paused table. Guarding paused tables too would make each of their migrations empty the whole cache. Not built. |
| A counter that the event triggers raise | It needs no generation, but makes misses depend on the event triggers, which today they do not. Not built. |
| Look at the columns' catalog rows in each run | Each further catalog that a query opens cost 3 to 5 µs, and the definition would still have to be parsed. |
| **Prove it once for a plan** | Chosen. A function that claims to be immutable is called by the planner, under the table's lock, and PostgreSQL already plans anew after each change to the table. |

Two changes take no lock that excludes a query: renaming the schema, and adding a child. Each run looks for those under its own snapshot, which costs 8 µs.
In a tight loop, counting the client, a shortcut takes 44 µs and the bare `SELECT` 29. The planted bugs are in `model/front-shortcuts.pml`.
We overlooked a third, [renaming an enum's label](bugs/a-fronted-read-spells-by-another-catalog.md), so values with an enum keep the routine.
Partitioned tables keep it too, since partitions come and go with no such lock. So does a result of over 64 KiB: a top-level query holds its lock until its rows are sent, and a paused server must not hold up a migration.

Smaller steps, each by itself:

| | Before | After |
|---|---|---|
| The probe passed a volatile argument to a SQL function, which was then planned at each call instead of inlined. That call alone | 26 µs | 3 µs |
| The reader that rested last takes the next read, where four took turns with cold processor caches | 610 to 820 µs a miss | 450 to 580 µs |
| A read that will not be kept takes no probe | 395 µs | 215 µs |

**Our wrong guess** was that the tight loop's sum, about 80 µs, would be the price. A process that sleeps between requests runs several times slower: a plain `SELECT` every 500 µs cost 80 to 120 µs, against about 15 in a loop.
The probe in one SQL expression took 41 µs against 53 in the loop, and no less when paced (250 against 209 and 277), so it was dropped. What is left is two statements and a subtransaction, where SQL has one statement.

## Commits

- **An update of other columns** waited for a round and evicted its key. The trigger now compares the fronted columns with `*=`, by their bytes. `IS DISTINCT FROM` would miss 1.0 becoming 1.00, fail on `json`, and could run a user's operator.
  Several tests repeated one revocation and expected a drop each time. Their statement now changes the row each time, so that none passes for want of a change.
- **26 of 1,026 commits waited over 250 ms** on busy cores. A writer woke the relay and only then cleared its mark, which by then could be that of the next sleep. The two lines are swapped.
- **300 writers kept 20% of the rate of 16** (about 250 commits a second against 1,230). Each looked again every 20 ms while a round was late, which starved the relay and made it later. The wait now grows fourfold each time, up to 500 ms but never past the deadline, and they keep 61% (about 650 against 1,090). The plain table keeps 36% on those two cores.
  The first version could overshoot the deadline by those 500 ms. An independent test on a very busy machine saw a commit wait 13.06 s, where 12.3 s is promised.
  A round still acknowledges at most 64, one for each box. One receipt for a whole round would lift that, but a restore can bring back a round's number together with its receipt, which a writer's random ticket rules out. Not built.
- **A script of n `ALTER TABLE`s** had its whole text searched n times. It is searched once. We did not time that.

**Not met:** a commit's median within 0.5 ms of the plain table's, and a cost that ignores others' locks. Both come from posting keys in `pg_locks`, the only thing that a read-only or uncommitted transaction can show to others in any amount.
The next thing to try is a mailbox of sequences for the usual commit of a few short keys, with the locks as the way out.

## Many names

Each renewal surveyed every name, which took a whole core at 500 names. The survey is what notices, within 2 s, DDL that no event trigger saw, so doing it less often would have weakened that.
Instead the session keeps its last survey, and repeats it only if a digest of the catalog rows that it read has changed. While nothing at all commits, even the digest is skipped.
An idle database then seemed to use 2% of a core with 1 name and with 501. That rest is the logins, the renewals and the relay's rounds.
A later run, which also counts the processes that have ended, found 9 to 10%. We suppose that most of the difference is the logins that look for a new primary, and did not check.

## Changing a name

`front alter` is `front add` over an existing definition, in one transaction. Reads go on, from the database for 2.3 s, which the shortcuts make bearable.
An enum's labels change with no write, so their versions are part of the table's shape, and `ALTER TYPE` is judged as DDL on a schema is. A label is spelled with `concat`, since `to_json` would call a cast that the type's owner may add at any time.
A key of over 512 bytes is read but never kept. A post has 127 locks, and 4 KiB would need 683 of a table that has 64 for each connection. Dropping by hash would keep such keys, but needs a second index in every server.

## When the cluster is down

Each read waited out its 5 s before the application could ask SQL. A read of a fronted key now fails at once when no server has answered for a second. Other keys go on waiting, since their callers have nowhere else to go.
A client dials only while reads wait. So the failed read's attempt stays in line, and a caller that reads less than once a second always waits its second, or it would be failed for an outage that has long ended.

## Hits by name

We first left these out, since each hit would have parsed its key. But a hit already has its entry's version, whose high bits say whether it is fronted. So other keys pay one comparison, and a fronted one a look-up of its name. That look-up was not timed by itself.

## Each target, measured

Three runs of `bench front --sync`, on 8 cores of a machine whose other 24 were busy. No quiet machine was free, so the times are rough.

| Target | Runs | |
|---|---|---|
| A miss costs the database at most 3 times its `SELECT` | 524, 562, 485 µs. `SELECT`s in a loop: 25, 30, 29. At the misses' pace: 210, 184, 172 | **Missed** against the loop, at 17 to 21 times. At the same pace 2.5, 3.1 and 2.8 times |
| A paused table carries what SQL would | 295, 262, 203 µs | **Missed:** 7 to 12 times the loop's, and 1.2 to 1.4 times the paced one's |
| A commit takes at most 0.5 ms longer | 2.19, 2.04, 1.92 ms longer | **Missed** |
| 300 writers commit as many as 16 | 54%, 46%, 48% | **Missed.** Each run of 4 s includes its 300 logins, and each backend's first compilation of our functions |
| Others' locks cost nothing | 10,000 add 9.6, 7.9, 9.5 ms | **Missed** |
| A thousand names cost an idle database under 2% of a core | 9.0% with one name, and 10.0% with 1,001. One run, on four cores | **Missed** in all, though the names add only 1% |

An earlier figure for a miss, 4.5 to 4.9 times, lies between the two ratios. Which is fair depends on the application: a database that serves a `SELECT` every millisecond wakes for each, and a saturated one does not. Under load misses share statements, which this does not measure.
The CPU is that of all the database's processes, so its background work is in both sides, and flatters the paced ratio a little.

### On a machine with no other work

We ran `bench front --sync` again at 3192ab24, on 32 AMD EPYC cores. The host withheld 9% of the CPU time asked for, and most times were longer than above.
Our own limit of 340 s ended it before it had printed the commits, so only the reads have figures.

| | Median, µs | The database's CPU, µs |
|---|---|---|
| 8 hits, ordinary | 253; 322; 252 | 24; 167; 81 |
| 8 hits, fronted | 284; 337; 299 | 31; 116; 80 |
| A miss | 2,144; 924; 1,431 | 890; 400; 665 |
| A read of a paused table | 1,790; 1,006; 880 | 524; 309; 309 |
| A `SELECT` in a loop | 180; 134; 165 | 112; 89; 103 |
| A `SELECT` at the misses' pace | 175; 78; 111 | 322; 122; 211 |

A miss cost 7.9, 4.5 and 6.5 times the loop's `SELECT`, and 2.8, 3.3 and 3.2 times the paced one. So the target of 3 is **missed** here by either measure. The CPU beside hits is the database's background work.

### Where a miss goes

With pgbench and its backend on one core, the backend's CPU in µs, three times each:

| | |
|---|---|
| The bare `SELECT` | 75, 28, 25 |
| The shortcut | 69, 56, 52 |
| A shortcut for one key, with no `unnest` | 60, 51, 51 |
| The shortcut after an empty function | 74, 80, 136 |
| The shortcut after a probe that only takes its lock and gives it back | 90, 110, 141 |
| The shortcut after the whole probe | 214, 221, 220 |
| The same, but the probe sets no search path | 243, 213, 280 |

We hoped for one dear call in the probe. Leaving out the generation, the secret, the intent, the standbys, the log's position or the flush, each in turn, saved no more than the noise, which was a fifth and more.
Even an empty second statement comes to about three times the `SELECT`. So that target needs misses with no probe. An owner would then have to remember its recent drops until it learns that their writers have ended, also across a move. That is a new safety argument, and was not built.

### What we did not build for commits

- A writer could skip its round for a key that no cache has. This benchmark writes only such keys, so it would look excellent. But a catalog reads a row before it writes it.
- A mailbox of sequences would spare the relay `pg_locks`. It needs about nine sequences for each of 64 boxes to carry one of Iceberg's keys, and leaves the chain of eight wake-ups in a commit as it is.

### The survey

A survey of 1,000 tables took 1.2 to 1.4 s, where we had written a fifth of that. Our first guess was stale statistics, but neither `ANALYZE` nor `enable_seqscan` changed it. Three quarters go to `tree` and `kind_of`, SQL functions that PostgreSQL 15 plans at each call.
Each server does it once after a change. In PL/pgSQL their plans would be kept, but they also run in the event triggers, as a superuser, and we had no time to test that change.
A renewal with 1,001 names takes 2 to 4 ms while nothing commits, and 17 ms after any commit.

## Not done

A long script's cost is still not timed. [The Iceberg example](an-iceberg-catalog.md) and [the commit that waited 13 s](bugs/a-fronted-commit-waited-13-seconds.md) have their own entries.
