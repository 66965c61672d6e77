# The ordinary tail

## The problem

With 300 clients and two servers that were 40% busy, `catalog`'s query p99 was 3 to 4 ms, where memcached had about 0.5. Moves, writes and pinning had been ruled out, and nobody had traced the rest.
The target was memcached's p99 on `catalog`, `crowd`, `flash` and `revoke`, also for a plain `build()` and beside values of several MB. **It is missed.** This entry says where the time goes, and what was tried.

## A fairer benchmark first

| Change | Why |
|---|---|
| memcached runs with `no_lru_maintainer` | That thread took 11 to 45% of its CPU time, which flattered our figures per core |
| `--server-threads`, and the workloads `one-key`, `uneven` and `one-server` | Servers always had one thread, and no workload had a crowd, giant values or a flood |
| `--small-servers` preloads a library that sleeps after each socket call | A prototype slept inside our own socket class. From outside, the shipped code is untouched and the peers pay the same: flooded, all three systems answered 1,230 to 1,340 queries/s |
| One full collection in the clients' warm-up, for every system | See below. It changes the benchmark, and gains a user nothing |
| Loading keeps 512 writes open, and not 4,096 | With 300 clients, 2,100 to 7,400 operations failed in a run; afterwards 1 to 21, all before the timing. Those runs also had fewer neighbours and half the data |

## Two traces

The first put `perf`'s context switches, its samples and a log of each query on one clock, on a busy machine. It showed the clients' collections, and otherwise mostly the host.
The second needs no profiler. In each turn, a serving loop times every read, task and flush, and asks the kernel how long it ran and how long it waited for a core. A turn is *long* from 0.7 ms.

The table has ms in each second of one loop that were spent in long turns, on a quiet machine of 32 cores, after 40 s of warm-up. Each column is one run, with 4,000 or 5,000 queries/s, and two servers on two cores.

| | `catalog`, 300 clients | `flash` | `revoke` | `uneven` |
|---|---|---|---|---|
| **Waiting for a core** | 6.7 | 8.9 | 3.7 | 6.3 |
| Waits for a core of over 0.5 ms, in any turn | 6.6 | 8.3 | 3.8 | 6.1 |
| Serving reads, with requests for the map | 2.5 | 4.2 | 1.0 | 5.3 |
| Recalls, their answers, and other late sends | 1.8 | 4.3 | 0.6 | 1.7 |
| Writes and storage's replies | 1.2 | 2.1 | 0.2 or more | 6.6 |
| Query p99, ms | 1.9 | 3.6 | 1.2 | 3.6 |
| Another run's, with no log, ms | 2.8 | 3.2 | 2.0 | 4.0 |
| memcached's p99, ms | 0.69 | 1.1 | 0.59 | 3.0 |
| Server CPU a query in that other run, and memcached's, µs | 182; 77 | 211; 105 | 153; 74 | 183; 102 |

The second runs had both changes that were not kept, and all but the first had only 20 s of warm-up. `crowd` was not timed.

1. **A loop waits for its core.** That is a third to two thirds of the long turns, in few waits of over 0.5 ms. A query needs both servers, so 7 ms a second at each is already over 1% of the queries.
   The first trace names who had the core: the second compiler, the lease's thread, the other loop after one of those had displaced it, the collector, and the thread that reviews the priorities. memcached has no such threads.
   With a heap so large that the servers never collect, 2.8% of queries were slow at a server in place of 4.2%, and the p99 was 2.5 ms in place of 2.8, in one pair of runs.
2. **A server uses twice memcached's CPU time,** so it is twice as busy at the same load, and each stall leaves a longer queue. Its code is also still being compiled: after 55 s of warm-up a query cost it 145 µs, and after 20 s 185 µs.
3. **A write of several MB** holds its loop for milliseconds, in receiving it, in passing it to storage, and in caching it. That is twice what the reads of such values cost in single stalls, although there are eight times as many reads.
4. In `flash`, 3.5% of queries wait for a write, which is the protocol's price.

## The clients' collections

With 150 clients in a JVM, each young collection moved 40 MB, and took 20 to 100 ms on the busy machine. Two things survived:

- **Each client's own range map.** A move copies one bucket in each client, and G1 then moved each copy up to 15 times. The maps of a process now share equal buckets and servers, which are found by their content.
  Sharing by cluster and epoch would be cheaper, but two histories can have one epoch, and equal content cannot mislead. By itself, this took the bytes that a late collection moves from 15 to 19 MB to 10 to 14 MB, in one pair of runs. A process with one client gains nothing.
- **The tables of new clients,** until they are old. That is no steady state, so the benchmark now ages them.

With both, a collection on the quiet machine takes 2 to 5 ms in place of 5 to 21. In `uneven` it takes 4 to 6 ms in place of 24 to 31, and the p99 fell from 11 and 14 ms to 3.6 and 4.0.
Most of that is the ageing: the earlier runs had 14 ms with shared maps and 11 without. They also met a busier host.

An independent test found that the hash of a bucket left most of its owners out. All dead versions of one bucket then shared a chain, and a move there took up to 1.7 ms in place of 5 µs. It now takes 7 to 11 µs.
That test also compared 66 million look-ups in twin clusters with a plain array, and checked 464,000 reads under 45 faults, with no wrong answer. Thirty clients' maps took 3 MB in place of 27.

## The failures in loading

The 21 and 5 operations that failed before the timing were of a build without [the budget for writes](a-budget-for-writes.md), which ended the starving of equal writers in a cold cluster.
With it, nothing failed in four runs of `revoke` with 320 clients on a quiet host. We did not run `catalog` and `flash` on one again.

On a host that withheld CPU time, loading still failed in both builds. `catalog` with 300 clients had 24 failures at ad8adc9a and 1,070 at 83192d51, and `flash` needed a second pass for 281 and 1,787 keys. Those are single runs.
Nearly all the messages that we saw were of writes that were refused as `OVERLOADED`. By our reading, the loader keeps up to 512 writes open while most are quick, so those of one slow server or group can wait longer than the 1 s that a server lets them.

## Not kept

| | Result |
|---|---|
| A batch of over 1 MiB leaves 256 KiB in each turn (501d1f1a) | `uneven` had 4.0 ms with it and 3.6 without, though with a shorter warm-up. Such reads stall a loop for only 2.7 ms a second |
| A loop polls its sockets after every four sends of a fan-out (57766d7e) | `catalog` had 2.8 ms with it and 1.9 without, and `flash` 3.2 and 3.6 |
| The log of long turns (6fd13189) | It costs two system calls a turn |
| Far lower thresholds for the second compiler, on both sides | 4.5 ms, on a busier host |
| Only the first compiler | 17 ms and 217 µs a query, on a much busier host |
| ZGC in the clients | 3.1 ms, against 2.3 with G1 |

Each is one run, so none of these is ruled out.

## Wrong guesses

- We expected recalls to hundreds of clients to be the main stall. They are a tenth to a fifth.
- We expected the range maps to explain the clients' pauses. They are the smaller part.
- Waits of 0.5 s for `OWNERSHIP` beside large values did not appear in `uneven`: under 0.5% of queries, with a mean of 3 to 16 ms. So the rules for a silent owner are unchanged.
