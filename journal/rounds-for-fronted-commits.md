# Rounds for fronted commits

## The problem

A commit to a fronted table waits for its drops. In the prototype, peak commits fell sevenfold.
It had one gate for all writers. Each opening woke every waiter, acknowledged or not, and the relay had to wait for all of them to run before it could close the gate again. It read `pg_locks` up to three times in a turn.

The targets, on four cores: at most 1.5 ms added to a commit, 3,500 commits a second, 100,000 rows in 5 s, and a hit as quick as any other.

## Rounds

Each round has a gate of its own. A writer posts its keys, reads the number of the next round, and waits at that gate. The relay closes the following gate, reads `pg_locks` once, has the keys dropped, and acknowledges and opens in one call.
So it never waits for a writer, and a writer wakes once. With 16 writers, 7.3 to 7.7 commits share a round.

A round's end could have been the proof, with no tickets. But one paused client would then hold up every commit for 500 ms. So the gate opens after 5 ms at most, and a writer whose twin is not locked waits for a later round.

| Three runs each | A busy machine | The shipped build, at a load average of about 200 |
|---|---|---|
| Added to a commit, ms | 0.86 to 0.97 | 2.49, 1.42, 1.87 |
| Commits a second | 3,975, 3,403, 3,566 | 1,759, 2,228, 2,285 |
| The same with no triggers | 43,000 to 67,000 | 41,099, 33,454, 49,485 |
| 100,000 rows, s | 2.7 to 3.4 | 5.93, 6.35, 5.67 |
| 8 fronted hits, µs | 154 to 163 | 184, 171, 263 |
| 8 ordinary hits, µs | 163 to 190 | 223, 191, 183 |

So the first sitting met the targets but for one run, and **the second missed all three for writers.** Between the two, the schema was split and drops began to outwait warranties.
We suspected the machine, and a third sitting bears that out. It ran the later build again, once that load was gone:

| Run | Added to a commit, ms | Commits a second | The same with no triggers | 100,000 rows, s | 8 hits, fronted and ordinary, µs | The catalog's check and SQL's, µs |
|---|---|---|---|---|---|---|
| 1 | 0.80 | 4,196 | 34,741 | 2.71 | 157, 141 | 15, 204 |
| 2 | 1.17 | 3,163 | 46,133 | 4.37 | 165, 211 | 25, 200 |
| 3 | 1.23 | 3,102 | 36,901 | 3.45 | 151, 163 | 13, 175 |

**The target of 3,500 commits a second is missed in two runs of three,** by about a tenth. The others are met. We did not time the two builds alternately.

We did not time the prototype's gate beside this one, so the rounds' own gain is not measured.

On the catalog's schema (50,000 tables, 141,000 grants), with its two tables fronted under four names, the hot check took a median of 12, 19 and 8 µs, against 163, 175 and 159 µs for the recursive query. They agreed in 200 of 200 cases.
Its p99 was 28, 781 and 27 µs, against 374, 485 and 576.
That check is now part of `bench front`. In the second sitting it took 21, 41 and 10 µs against 258, 214 and 213, with a p99 of 46, 1,357 and 32 against 972, 729 and 838. We do not know why one run in three has that tail.

## A bound for bulk jobs

The prototype's patience was for each round, and 10,000 keys take over 300 rounds. In `verify front`, on saturated cores, such a job held its rows for 11 s, and on a starved machine for 36 s, which failed the run.
We first blamed the test's own statement, but that takes 20 ms. The patience is now for the whole transaction, and after 5 s of rounds it closes the generation. Its intent on all keys keeps the next one empty, so it need not tell the rest.

## What is left

The machine was busy throughout, and the same build gave from 2,000 to 4,000 commits a second. CPU time for each commit, with 16 writers:

| | µs |
|---|---|
| The writer's backend | 400 to 670. A whole commit without triggers costs under 100 |
| The relay's backend | 60 to 110 |
| Three cache servers | 150 to 490 |

So sharing more cannot gain much: the cost is the writer's own PL/pgSQL. With no waiting and one client, the same four functions take 92 µs. The profile is flat, and we suppose that each backend finds the processor's caches cold after it has slept.
Only a trigger in C would change that, and an extension rules out managed databases.

## Two changes, timed alternately

| Three runs each | Before | After |
|---|---|---|
| Mask a message with one SHA-512 for ten locks, and take its bits from a `varbit`. Before, `substr` and `length` walked UTF-8 text for each lock. The writer's CPU for 100,000 rows | 2.9, 2.6, 2.6 s | 1.9, 1.8, 1.8 s |
| One message for each owner and round, not for each writer. Commits a second | 2,180, 3,109, 1,981 | 2,446, 2,194, 2,820 |

Both were in one build, and each bears on its own figure. The first stays. The second did not beat the noise, and would let a paused client hold up writers of other keys. **Not shipped.**
