# A check through nested groups

Evidence: `bench groups`, with the client, nine nodes and PostgreSQL 15 on 8 cores of a shared machine, over loopback. Three runs of 3 s, with no wrong answer.

## The problem

Written as the manual advised, a hot check took 1.0 to 10 ms and a partly cold one 3.5 to 4.7, against 0.1 to 0.25 ms in SQL. Those figures are a prototype's, on three cores.
The aims were a hot p50 under a fifth of SQL's, a hot p99 under SQL's, twice the checks for each core over the whole population, and one round trip for each level when cold.
[Leased listings](leased-listings.md) are the client's half of that. This is the application's half.

## The form

| Choice | Why |
|---|---|
| One `listAll` for each level, with the names resolved beside them | Four round trips, where the prototype took about 18. A held story counts them |
| List the grants of the table, its namespace and its catalog | The prototype asked for 36 pairs of object and group. There are 50 million such pairs and 50,000 listings, so only those can be copied |
| Read the table's properties beside its grants | It saves a step, and wastes a read when the check denies |
| No expiry on grants, here or in SQL | The prototype had it. In the value it would cost a further step |

The SQL query is prepared, with a generic plan and no JIT, on a connection for each caller.

## Figures

| | Hot p50, µs | Hot p99, µs | Everybody: p50, µs | Everybody: for each core-second |
|---|---|---|---|---|
| Rangefence | 12, 16, 15 | 24, 28, 23 | 16, 16, 16 | 51,800, 54,700, 53,700 |
| SQL | 169, 168, 171 | 378, 420, 463 | 111, 114, 108 | 8,860, 8,440, 8,870 |
| No copies | 1,112, 1,055, 843 | 3,623, 3,391, 1,482 | 1,562, 1,558, 1,793 | 1,056, 1,049, 885 |

A check reads about 19 keys and pages in nine steps. Its profile is flat: a fifth goes to finding the copies, a tenth to building keys, and about as much to the steps' futures.
Nineteen lookups of two cache misses each would take about 4 µs.

A later sitting had 100,000 tables and only 64 MiB for copies, a warm-up of 40 s and runs of 2 s:

| | Hot p50, µs | Everybody: for each core-second | All 100,000 tables in one snapshot: p50, ms |
|---|---|---|---|
| Rangefence | 149, 14, 15 | 3,160, 2,200, 4,120 | 188, 194, 188 |
| SQL | 170, 154, 162 | 8,300, 7,980, 8,230 | 170, 157, 132 |
| No copies | 1,426, 1,540, 1,350 | 593, 677, 871 | 174, 676, 84 |

We did not trace the first hot run. The table of copies was full by then, so the hot set probably had yet to push others out.

## Wrong guesses

The whole population first lost to SQL, at 2,500 to 2,900 against 6,400 to 7,900. We suspected a short warm-up, and leases that lapse between runs.
It was [the sharder](bugs/the-sharder-chases-its-own-moves.md), in two ways. With the first mended, six runs gave 1,500 to 21,400.

Commit 03daedd8 had a benchmark of one user, whose figures were near these. It could not have shown that.

## What is weak

A check with no copies costs eight times the CPU of the SQL query, and takes five to seven times as long. A client needs about 400,000 checks to lease all 161,000 keys and pages of this realm.
So the lead is that of a busy, long-lived client. The benchmark makes no moves, and ends before a written range gets its next guard.
