# Tracing slow queries

## The problem

Query p99 was 2 to 13 times memcached's. Moves and writes each seemed to spoil it, and two cures that we tried on a guess did nothing.
Each earlier search had used timers in a scratch build, which no user has.

## Options

| Option | Verdict |
|---|---|
| Flight Recorder events on both sides | Not built. Joining one query's events across machines needs ids and synchronised clocks, and a recording that is on at the time. |
| A reason in late answers only | Too little. It explains misses, writes and moves, which turned out to be 1 slow query in 50 on `catalog`. |
| That, and the server's clock in every reply | **Built.** It is 8 bytes a reply, and a comparison for each query. |

The clocks need not agree. Server's time less client's time is the way there plus a constant, so its excess over the link's recent least is time in a queue.
A query is charged whole to its longest stretch. Blame is for the first round unless later ones took longer. The totals are in `ClientStats`, and `bench` prints them.

## What it showed

Percent of all queries, with their mean in ms. The machine is an 8-core virtual one on a busy host, and these are single runs.

| | Server's queue | Reply | Client | Write | Ownership | Second round |
|---|---|---|---|---|---|---|
| `catalog`, 16,000/s | 29 (2.5) | 3.7 (1.4) | 0.6 (6.5) | 0.2 (8.6) | 0.2 (12) | 0.01 |
| `contended`, 7,000/s | 4.7 (1.8) | 2.6 (3.4) | 0.1 (3.6) | 6.2 (2.0) | 0.07 (3.0) | 0.9 (3.5) |
| `hot-key`, 12,000/s | 3.8 (1.6) | 0.8 (1.2) | 0.02 | 35 (1.3) | 0.01 | 0 |

So on `catalog` hardly a query waits *for* a write or a move. They wait for a server that has no core, or too much to do. To see why, we laid
the slow queries' times over `perf` samples of the four cores. Of 54,000 slow queries in 24 s, a minute after the start:

| Meanwhile | Share |
|---|---|
| A cache server's loop was busy throughout. In the longest such spells the other server's core was idle | about 28% |
| The collector ran, and the loop spent milliseconds in its method entry barriers | 17% |
| A compiler had a core | 14% |
| The kernel's memory monitor, or our own scripts, had a core | 10% |
| The thread that keeps the lease had a core | 3% |
| The host stopped a core | 2% |
| The clients were busy, or nothing stood out | the rest |

## What we changed

- **The disk's interrupts.** On these machines the last core takes all of them, 4,000 a second, and the benchmark put a server there. The peers use no disk.
  Storage now gets the most interrupted cores. Swapping them to and fro within one run took the median second's p99 from 5.8 to 4.2 ms.
- **Statistics** took 4 to 15 ms on a serving loop, each time that the status page or the benchmark asked. They are gathered aside.
- **Garbage.** ZGC pauses for 0.1 ms, but slows a loop for 5 to 10 ms in each cycle, and a small server had a cycle every 2.3 s. Of its 45 MB/s, 12 were
  [copies of old values](reads-that-overlap-writes.md) that nobody read. Another 14 are the values being written, and remain.
- **[Threads' priorities](whose-turn-on-a-core.md).**

## Wrong guesses

- That the tail was waits for commits and moves.
- That a run could be compared with the next. The same work cost memcached 0.99 cores and, half an hour later, 1.57, with a p99 of 0.9 and then 4.8 ms.
  Only variants that take turns every few seconds can be told apart on such a host.

## Where that left the tail

Query p99 in ms, on the same machine while its host was at its busiest, with 15,000 to 100,000 objects and 500 moves a minute. After 30 to 45 s of warm-up the systems
took five turns of 3 s each, so compilers were still at work, and every turn began from idle. The median, and the range:

| Workload, queries/s | Rangefence | memcached |
|---|---|---|
| `catalog`, 12,000 | 5.7 (3.5 to 16) | 1.8 (1.8 to 2.4) |
| `permissions`, 30,000 | 1.9 (0.9 to 2.8) | 0.58 (0.45 to 1.1) |
| `crowd`, 8,000 | 2.1 (1.2 to 3.4) | 1.1 (0.8 to 2.9) |
| `tables`, 10,000 | 2.3 (1.5 to 6.0) | 0.57 (0.47 to 0.83) |
| `hot-key`, 12,000 | 7.0 (5.3 to 18) | 0.91 (0.63 to 0.99) |
| `contended`, 7,000 | 44 (21 to 206), and 48 (27 to 69) before this work | 1.6 (1.4 to 2.5) |
| `contended`, 5,000, with 10,000 objects | 49 (15 to 438) | 1.8 (1.5 to 2.9) |

With a cache of a third of `catalog` at 2,000 queries/s, query p99 was 7.9 ms, and a storage read's, timed at the cache server over the first half of that step, 7.7. At 6,000 storage's four cores were full, and the query p99 was 37 and 44 ms.

`contended` at 7,000 queries/s, in one unbroken step after a minute's warm-up, had a p99 of 23 ms against memcached's 1.1, with 16% second rounds. The code before had 157 ms and 27%. Those are one run each.
Half an hour earlier, on a quieter host and an earlier commit, the same load gave 6.0 ms and 6%. We did not separate the host from the commits in between.
