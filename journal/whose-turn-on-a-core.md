# Whose turn on a core

## The problem

`perf sched` showed storage's loops waiting for a core as long as they ran, or longer, behind compilers, RocksDB's flushes and each other.
A question about a version passes seven threads, and Linux lets a running thread finish its slice of 3 to 4 ms.

## Options

Each variant was set from outside, on a running benchmark, for 4 s at a time in turn. Figures are the median second's, in ms, of 15 to 18 seconds each,
on an 8-core virtual machine with Linux's EEVDF scheduler, on a busy host. Single seconds differ fourfold.

| `hot-key` at 12,000/s | p50 | p99 | An earlier run's p99 |
|---|---|---|---|
| As it was | 0.63 | 6.8 | 6.4 |
| Long slices for compilers, collectors and compactions | 0.54 | 5.4 | |
| The same at nice 10 | 0.42 | 3.9 | |
| Short slices for storage's loops | 0.45 | 4.2 | |
| Both of those | 0.43 | 3.5 | 3.8 |

| `catalog` at 16,000/s | p90 | p99 |
|---|---|---|
| As it was | 0.45 | 3.2 |
| Long slices and nice 10, as above | 0.68 | 2.9 |
| No other thread may interrupt a loop | 0.76 | 4.3 |
| Each cache server's loop pinned to its own core | 0.35 | 2.9 |
| All three | 0.39 | 2.2 |

`ThreadPriorities` is the first table's last row, with less nice: the collectors, the threads that store votes, and a cache server's compilers keep their full share.
If those starve on a crowded machine, the price is a stall, an election or a loop that stays slow. That milder form was not measured against the others.

## Not kept

The first two were later built in a form that can be undone: see [a-core-for-each-loop.md](a-core-for-each-loop.md).

- **`SCHED_IDLE` for compilers.** Loops then hardly waited for them. But a cold server under load never got its code compiled: 1.9 cores
  and a p99 of 111 ms, in one run. And a thread cannot leave that class without privilege.
- **Pinning loops.** Two loops that may use two cores sometimes seem to share one for 10 to 18 ms while the other idles. Pinning gave the best p90 in three runs of three,
  but a server cannot know which cores its neighbours have chosen, and two containers on the same first core would be far worse. Pinning them in the benchmark alone would measure what no user gets.
- **Short slices for cache servers' loops** gave 8.9 ms against 6.5.
