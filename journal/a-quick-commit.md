# A quick commit

## The problem

Reads that overlap a write wait for its commit, and so does every move. At 16,000 queries a second, `catalog`'s writes took 4.4 ms at the median and
14 ms at p99. The aim was 1.5 and 5 ms.

All figures are from an 8-core virtual machine on a busy host, where like runs differ by a fifth at the median and severalfold at p99. `bench catalog` gives three storage nodes and
three controllers four of its cores and one disk.

## Where a write's time goes

We first removed the 4 ms that `Committer` kept between entries, which took the median to 2.35 ms. Then a temporary patch stamped each write with the
monotonic clock in every process. Over 36,000 writes, from the owner and back:

| Step | Thread hand-offs | Median, µs | p99, µs |
|---|---|---|---|
| Claim and recall | 0 | 20 | 2,700 |
| Owner to the leader's link loop | 1 | 100 | 1,300 |
| To the group's loop, and encoding | 1 | 75 | 1,300 |
| JRaft's intake, the peer loop, a follower's peer loop, its log's thread | 4 | 490 | 4,100 |
| The last of the three syncs | | 380 | 2,400 |
| Back through both peer loops to JRaft's apply thread | 3 | 210 | 2,300 |
| To the group's loop, and applying | 1 | 220 | 1,400 |
| `AcknowledgementGate`: to the peer loop and back | 2 | 140 | 2,400 |
| To the link loop, and to the owner | 2 | 140 | 3,500 |
| All | 14 | 2,120 | 10,600 |

No step dominates, and the profile is as flat: each thread wakes with cold caches. The copies of a value are a few percent of it. An entry costs about 1.6 ms of CPU over three nodes, so the four
cores are two thirds busy, and each hand-off may queue for one. A tenth more CPU then costs far more than a tenth in time.

**The floor.** A bare program with the same sockets and three syncs of 20 KB, but no Raft, database or queues between threads, took 0.62 ms at the median and 1.3 ms at p99, on
the same four cores at the same rate.

## What helped

| Change | Effect |
|---|---|
| The gate looks at the followers' progress under a lock, without the trip to the peer loop | That step: 140 to 35 µs. What it waits for is unchanged |
| The leader looks up an entry's heads while the entry is being replicated (`Heads`) | Takes RocksDB's read, two fifths of applying, off the path. Not timed apart |
| Flushes and compactions are paced (`BackgroundPace`) | See below |
| An old snapshot's files are freed 2 MiB at a time (`Shrinker`) | See below |
| No streams for a plain write, at the owner and in `Rules` | Not timed apart |

For the tail we traced `bench storage --keys 60000 --writes-per-second 1300`, where cores are not short. Two thirds of the slow writes came within 100 ms of an old snapshot's
deletion, which was a tenth of the time. That is when the collector's dead files lose their last link, hundreds of megabytes at once, and this file system discards freed blocks. We had expected the
flushes. Inside the leader, over 20 s of one run each:

| | Median, ms | p99, ms | Writes over 4 ms |
|---|---|---|---|
| Neither | 0.89 | 5.4 | 1.89% |
| Paced flushes and compactions | 0.92 | 4.6 | 1.35% |
| **And files freed gradually** | 0.90 | 2.6 | 0.15% |

Pacing does not slow a bulk load: in turns, 6,700 and 6,900 writes a second with it, and 5,900 and 5,800 without. An earlier pair went the other way, 5,400 against 6,700.

## What did not help

One run each of `catalog`, against a median of 2.7 ms in that setting:

| Option | Median, ms |
|---|---|
| The log opened `O_DIRECT` and `O_DSYNC` | 2.6 |
| Also followers that apply every 50 ms, and RocksDB's threads at a low priority | 2.7 |
| Also one entry in flight for each group | 3.3 |
| That without the limit, on the serial collector with huge pages | 2.7 |

A warm-up of 60 s at three times the load left the compiler idle, and the cost of an entry the same. Without the optimizing compiler, the median was 6.0 ms against 4.2.

## Results

`bench catalog --objects 100000 --rate 16000 --warm-up 35s --duration 20s`, three runs each in turn. The new build has other work of the same days in it too.

| | Write p50, ms | Write p99, ms | Storage's CPU a write, ms | Move p50, ms |
|---|---|---|---|---|
| Before (`a908402`) | 4.6, 4.6, 4.7 | 15, 13, 21 | 1.44, 1.43, 1.49 | 13.3, 12.8, 13.2 |
| After | 2.4, 1.9, 2.5 | 18, 15, 14 | 1.61, 1.52, 1.73 | 16.2, 13.3, 15.7 |

**Both aims are missed here.** The median halved, and the p99 did not move. Storage alone on all eight cores, at the same rate, had a median of 1.3 to 1.5 ms and a p99 of 3.5 to
4.6 ms in its last three rounds, and 1.7 to 2.0 and 10 to 12 ms in its first two. So we take what is left for queueing on the four shared cores, which more entries make worse. Moves, which
share those cores, may have paid for that. We did not measure on a quiet machine with cores to spare.

## A second look

Later we laid the slowest 3% of writes over every sync and every long task in storage. In nine of ten, no single step had taken 40% of the time: they had queued for a core at each of them.
So JRaft's three threads, and the controllers' loops, now get short slices as storage's loops do. We could not tell that gain from the host's noise.

Fewer entries in flight for each group make entries larger just when cores are short. Taking turns of a second within each of two runs, on a host so busy that storage could hardly keep up:

| Entries in flight | Write p50, ms | p90 | p99 |
|---|---|---|---|
| 64 | 5.5; 26 | 18; 87 | 34; 735 |
| 3 | 5.7; 24 | 15; 52 | 31; 94 |
| 2 | 5.5; 20 | 16; 45 | 30; 89 |
| 1 | 6.4; 17 | 17; 42 | 42; 94 |

The second run had one stall of a second, which fell on the first row. We kept 64: a low limit helps only a machine that is starved, and between distant replicas it would add part of a round trip to most writes.

## Not built

- **Fewer hand-offs inside JRaft.** Its intake, log and apply threads are made by `NodeImpl` itself, and can only be bypassed by reflection. Each is worth about 50 µs.
- **Acknowledging before the slower follower has the entry, or syncing the leader's log later.** Both would weaken what an acknowledgement means (G11).
- **Encoding a write off the serving thread.** For 20 KB that is one copy, and cheaper than the hand-off. A value of many megabytes still holds up its loop while it is copied.
