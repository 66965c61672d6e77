# What a write and a move cost

## The problem

A write should take 1.5 ms at the median and 5 ms at p99, and a move 10 ms at p99. They took 2.5, 13 and 27. We had two cures in mind that were never built: a flat write path at the owner, and a cheaper move.

All figures are from an 8-core virtual machine on a very busy host, where the same work cost about half as much again as in [the published runs](figures-by-release.md).
Three storage nodes and three controllers share four of its cores. Where variants *took turns*, one cluster ran them for 2 s each, six or seven times, in random order. Medians can then be told apart to about a tenth, and p99s not at all.

## The account

`catalog` with 40,000 objects at 12,000 queries and 970 writes a second, 70 s after the load began, with the changes below. Temporary timers gave the steps, over 20 s.

| A write | Median, ms | p99 |
|---|---|---|
| Claim and recall | 0.01 | 2.7 to 4.6 |
| From the owner to storage and back | 2.7 | 16 |
| Of that, from submitting the entry to having applied it | 2.0 | 8.3 |
| Of that, one write and sync of the log | 0.52 | 2.5 |
| Then the last voter (G11) | 0.07 | 4.4 |

| A move | Median, ms | p99 |
|---|---|---|
| The prefetch begins | 0.6 | 3.1 |
| The install, and beside it the release | 4.6, 2.7 | 17, 9.5 |
| The controllers' commit | 4.1 | 18 |
| The new owner says that it serves | 1.0 | 3.4 |
| All | 11 | 30 |

| For each write, over three nodes | CPU, µs | Waiting for a core, µs | Times scheduled |
|---|---|---|---|
| The peers' loop | 630 | 570 | 5.4 |
| The groups' loops, which apply | 520 | 370 | 3.2 |
| The log's thread | 510 | 680 | 9.5 |
| JRaft's intake and apply threads | 170 | 230 | 2.8 |
| RocksDB's flushes and compactions | 260 | 200 | 0.8 |
| All of storage | 2,400 | 2,340 | 23 |
| The owner, for its own code, from a profile | about 100 | | |

- **The owner is a twentieth of a write,** and no method in it stands out. A flat path there could gain 2% of `tables`' rate, so we did not build it.
- **Storage's time is in running much code, cold.** Putting all of a node's loops on one thread removed a third of its wake-ups, and left its CPU the same. Keeping each node on one core removed a quarter of the CPU.
- **A move is two commits in a row.** Moves take 8 µs of the servers' 106 for a query, and a quarter of the controllers' CPU.
- **The slowest queries wait for the server's own core.** 6.2% stood in its queue, for 1.7 ms on average. 0.07% waited for ownership, 0.06% for a write and 0.02% for a miss. On `tables` it is 5% for the server and 3.4% for a write.
- **A cold cluster is much slower.** In the four spans of 20 s before that one, a write's trip took 45, 11, 3.9 and 3.7 ms, while the compilers had up to 0.8 of the four cores.

## What we tried

| Change | Effect | |
|---|---|---|
| `Lane`: writes and questions arrive on their group's loop | Taking turns with six cores: a write's median 2.51 to 2.37 ms, storage's CPU 9% less. `hot-key`'s median query 0.64 to 0.43 ms | Kept |
| Few small entries in flight | With two, on full cores: 6.4 to 5.4 ms. With cores to spare it may have cost 0.15 ms | Kept, with three |
| Marks are saved every 200 ms, not 50, and the gate waits longer for a voter while commits are slow | The controllers' CPU a quarter less on full cores, with 250 ms and a fixed 20 ms | Kept |
| The lease's thread has a short slice, and no nice value | A move's median 20.5 to 16.4 ms, 14.7 to 13.1, and 14.7 to 11.5 | Kept |
| `Edits` keeps recent heads, and writes a record once for each batch | Not timed apart. Looking heads up was 7% of storage | Kept |
| [Batches on a busy tag commit together](a-busy-tag.md) | | Kept |
| Each node's commits on one core, set from outside | On full cores: 6.4 to 3.9 ms. With cores to spare: 2.51 to 2.32 ms, and the p99 from 6.8 to 10 | |
| The same, decided by each node (4f090f7c) | On full cores the three nodes never settled for long, since each saw the others everywhere | Reverted |
| Followers apply every 40 ms | No gain that we could see | Dropped |
| Storage's compiler or flushes in `SCHED_IDLE` | Better in one run, worse in another | Dropped |
| Less inlining; G1 with huge pages | The same CPU, in clusters that ran at the same time | Dropped |
| Only the first compiler | An eighth less CPU in storage's first minute, and 30% less in the controllers | Not shipped: it gives up the long run for the first minutes |

The first form of a lane was opened by its first write. A test that holds a write in the network then found it held in the handshake. So a lane is now used only once it has answered.

## Results

`bench catalog --runs 1 --objects 30000 --rate 10000 --warm-up 40s --duration 20s`, three runs each in turn. The later build has other work of the same day in it too. No read was stale, and nothing failed.

| ms | Write p50 | Write p99 | Move p50 | Move p99 | Query p99 | Storage's CPU a write |
|---|---|---|---|---|---|---|
| 005290df | 3.4; 3.4; 5.5 | 23; 20; 45 | 15; 16; 20 | 42; 40; 67 | 3.5; 3.2; 6.0 | 2.9; 2.8; 3.4 |
| 68038df8 | 2.9; 3.4; 3.3 | 25; 18; 19 | 12; 14; 14 | 68; 48; 37 | 2.6; 3.7; 2.7 | 2.8; 2.9; 2.9 |
| The bare commit below, between those runs | 1.1; 1.1; 1.2 | 2.1; 1.9; 2.2 | 2.2; 2.0; 2.2 | 3.0; 2.9; 3.3 | | |

**All three aims are missed.** Only the move's median is clearly better.

## The rules alone

**A bare replicated commit.** A throw-away program in C has the same sockets, cores and rate, three groups, and three syncs of 20 KB for each write. It has no Raft, database or queues between threads.
Its move is two such commits and three round trips. Four runs at 1,280 writes a second:

| ms | Median | p99 |
|---|---|---|
| One write and sync | 0.37 to 0.43 | 0.71 to 0.81 |
| A write | 0.86 to 0.98 | 1.5 to 1.8 |
| A move, of 66 a run | 1.7 to 1.9 | 2.5 to 3.6 |

It takes 0.56 to 0.64 ms of CPU a write, client and owner included. `O_DIRECT` changed nothing. **So no rule explains our times.** The aims are within reach of the disk, and the gap is four times the CPU for an entry, in JRaft, our layers around it and RocksDB.
Closing it would take a replication core of our own on one thread, which we have [chosen not to write](choosing-a-raft-library.md).

**The bare prototype of the read path,** with write-through and acknowledged recalls, and then further rules. The systems stood side by side and took three to five turns of 2 to 3 s. Its storage is a timer, and a few of its reads are stale.

- *Marks* (C5): a reply with a key that is being written waits for one question to storage.
- *Ages* (S4): answers that do not overlap are confirmed in further rounds. There are no pauses.
- *Copies*: a range's bytes leave one server and arrive at another 500 times a minute, in pages. Nothing else of a move happens.

| `tables`, 60,000 objects | Flooded, per core, to memcached | At 20,000/s, the same | Query p99 there, ms |
|---|---|---|---|
| memcached | 1 | 1 | 6.6; 0.68; 0.91 |
| The prototype | 1.75 | 1.14 | 2.3; 0.53; 0.50 |
| With ages and marks, and commits of 1 ms | 1.38 | 1.09 | 1.1; 2.4; 0.47 |
| The same with commits of 5 ms | 1.31 | 1.09 | 2.5; 0.52; 0.56 |
| Rangefence at 68038df8, in a run of its own beside memcached | 0.80 | 0.98 | 147; 5.2; 13 |
| At 005290df, in that run | 0.75 | 0.93 | 38; 53; 12 |

The two rules take a quarter of the prototype's flooded rate, and leave it above the aim of 1.2. **They explain neither our rate nor our p99.** The prototype's question is answered by an idle thread, and ours by a node that is short of cores.

| Query p99, ms | Median | Range |
|---|---|---|
| `catalog` at 12,000/s: the prototype | 1.14 | 0.65 to 3.4 |
| With copies, which cost its servers 8% more CPU | 1.15 | 0.79 to 2.9 |
| `hot-key` at 10,000/s: memcached | 2.7 | 1.2 to 3.2 |
| The prototype with marks, and commits of 1 ms | 2.8 | 0.90 to 4.9 |
| With commits of 20 ms | 3.0 | 1.1 to 5.8 |
| Rangefence, that key's reads, one run | 7.0 | |
| The same with each sync 20 ms longer, one run | 5.5 | |

On this host memcached itself missed `hot-key`'s 2 ms, and the rule adds little to it. For `contended`, [the earlier ladder](reads-that-follow-writes.md#the-ceiling) stands: ages alone leave 0.65.
With 30,000 objects we had 0.76 times memcached's rate there flooded, and 0.86 at 6,000 queries/s, where the p99s were 53, 7.9 and 9.0 ms against its 15, 14 and 20.

## Wrong guesses

- That hand-offs between threads were storage's cost. It is the code between them.
- That `tables` was limited by storage's throughput. It was one tag's queue.
- That the rule of ages would explain `tables`, as it does `contended`.
