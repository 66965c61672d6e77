# What a write costs beside the floor

**Shipped in part.** This entry describes the tree of 03daedd8, which was never released. [The last section](#measured-again-for-040) says what ships.

Evidence: `bench storage --keys 100000 --writes-per-second 3000 --round 8s --rounds 2 --recovery`, three runs of each build in turns, alone on 32 AMD EPYC cores with one disk, without TLS.

## The problem

The cost of a write moves with the host and the hour, so a figure alone says little. `bench storage` now follows each round with one of the *floor*:
`commit.c`, which sends the same bytes to three processes and syncs them, and does nothing else. It waits for all three disks, as storage does. Its values are a tenth smaller, since a tenth of
storage's writes are deletes. It is built where it runs, since a Java floor would carry the wake-ups of the JVM that we want to see.

## The first figures

Ranges are over six rounds.

| | `7c8a25b4` | With the cliffs removed | The floor | Times the floor | Target |
|---|---|---|---|---|---|
| CPU a write, ms | 1.43 to 1.81 | 1.54 to 1.63 | 0.26 to 0.28 | 5.6 to 6.2 | 2.5 |
| p50, ms | 1.6 to 1.9 | 1.7 to 2.1 | 0.96 to 1.09 | 1.6 to 1.9 | 2 |
| p99, ms | 4.0 to 95 | 4.9 to 6.9 | 2.3 to 4.7 | 1.5 to 2.5 | 3 |
| KB to disk a write | 181 to 228 | 183 to 232 | 59 to 60 | 3.1 to 3.9 | 2 |

The times meet their targets in this sitting, but so did the better rounds of `7c8a25b4`: the floor's own p99 was high. CPU and bytes miss by far.

**A write got no cheaper, and perhaps 5% dearer:** the median went from 1.50 to 1.59 ms. About 2% is the new pacing, by a profile: RocksDB attaches and detaches its thread for each call of
[the listener](no-timer-on-the-wall-clock.md). Some is the method, since a round is now also charged the second after it. We did not separate the rest.

## Why none of the small gains was taken at first

[the-floor.md](the-floor.md) has their trials.

| Change | Why not |
|---|---|
| CRC-32C in hardware | It needs a build of RocksDB of our own |
| Direct I/O for the log, 7% | A follower that is 2 to 4 MiB behind would be served from the disk on the loop that carries heartbeats, and some file systems refuse it |
| One entry in flight, or a linger, 12% | Each costs latency, and one entry collapsed under 10,000 writes a second |
| One loop for groups and peers | A stall in RocksDB would delay heartbeats |
| Followers apply every 100 ms | Within the noise |

A count of each thread's time, on a busy machine at the same rate, gave 210 to 250 µs a write to compaction, 150 to flushes, 260 to the groups' loops, 260 to the peer loop and 150 to 210 to the log.
No one of them is a quarter. We expected [writing each value once](writing-a-value-once.md) to remove most of the first two.

## Counting bytes by thread

Linux counts both what a thread asks to write and what it dirties. That showed two wastes which no profile had. Each row adds one change, in one run of 100,000 keys at 3,000 writes a second with TLS,
on an 8-core virtual machine. The figures are for each write, over the last two rounds.

| Build | Log, KB | Collector, KB | All, KB | Log's threads, µs | Collector, µs | All, ms |
|---|---|---|---|---|---|---|
| `e122607b` | 98 | 53 | 214 | 257 | 345 | 1.70 |
| The log with `O_DIRECT` and `O_DSYNC` | 56 | 51 | 165 | 243 | 299 | 1.65 |
| The collector stops by itself | 56 | 24 | 139 | 241 | 148 | 1.48 |

**The log was charged 98 to 143 KB for 56.** The kernel caches a file in pieces of many blocks, and charges for each piece that a write dirties. We did not check how much of that reached the device,
so part of this gain may be only in the count. The floor has always written directly. We had dropped direct writes twice, for two reasons that were cheap to remove:

- A follower a little behind would be served from the disk on the peer loop. Now the newest 6 MiB stay on the heap, and everything older goes through `ReadAhead`.
- Some file systems refuse. They get the same single call with `O_DSYNC`, through the cache.

**The collector overshot.** RocksDB's log showed four steps of a quarter of the files in a row, where two were needed: it starts the next step before our check, once a second, can switch it off.
Each further step meets more live values. Now RocksDB is told to start a step only if the oldest files are 62% garbage, and after 5 s without success to go through any.
The price is room, since the garbage no longer falls far below its limit: a node had 4.4 to 5.1 GB, from 4.4 to 4.5. A replica of the target's size takes steps of a 64th, so it should gain and lose little.

Both together, three runs of each in turns on 32 idle cores, with 40,000 keys and TLS. The roofline has the ratios.

| | `7505ea1f`, 3,000/s | `02ee0bf2` | `7505ea1f`, 10,000/s | `02ee0bf2` |
|---|---|---|---|---|
| CPU a write, ms | 1.71 to 2.16 | 1.56 to 1.71 | 0.68 to 0.95 | 0.60 to 0.75 |
| p50, ms | 2.1 to 4.1 | 1.9 to 2.6 | 440 to 494 | 10 to 257 |
| p99, ms | 7.6 to 18 | 5.1 to 8.7 | 1,100 to 2,490 | 236 to 1,010 |
| KB to disk a write | 209 to 234 | 151 to 156 | 158 to 173 | 144 to 146 |
| MB on a node's disk | 2,270 to 2,800 | 2,580 to 2,820 | 4,370 to 4,510 | 3,970 to 4,540 |

Only the bytes, and the times at 10,000 a second, are outside the old build's range. Neither build keeps up with that rate on one shared disk.

## The other aims

| Aim | Measured |
|---|---|
| CPU at 500 writes a second, 2.5 times the floor | With 500 reads a second counted in, in the first two rounds: 5.2 and 6.0 ms before, 5.6 and 5.1 after. That is 9 to 13 times the floor, with the compiler still at work. No gain, since every write is an entry of its own |
| A miss's p99 no worse | In the same rounds: 2.1 and 2.9 ms before, 2.8 and 2.5 after |
| A move's p99, 20 ms | Not measured here. Storage's part, an install, had a p99 of 5.3 and 6.7 ms before, and 6.8 and 5.3 after |
| Room, 1.7 times the live data | 2.3 to 2.8 times at 1.8 GB a node. Blob files alone may have 1.7, and the logs and the last snapshot's dead files come on top |
| 60% of the floor's rate, on three machines 2 ms apart | Not measured: the floor and `bench storage` run on one machine only. There, a flood of new keys went at 7,400 to 8,100 a second, and the floor kept up with 10,000 |
| `catalog` with storage's CPU counted | Not measured here. A write that is a tenth cheaper cannot bring 0.6 times the peer to 1 |
| An idle cluster | [A fifth less](an-idle-cluster.md), where the aim was a fifth |

## What is left, and why no hand-off was removed

At 3,000 writes a second, on the 8 cores:

| Threads | µs a write | Wake-ups | What could go |
|---|---|---|---|
| Peer loops | 331 | 3.1 | TLS, sockets and decoding are most of it. Groups already share a flush when their messages meet, but each pair of nodes has a connection each way |
| Groups' loops | 326 | 2.1 | About two fifths is RocksDB's puts and gets |
| The logs' threads | 241 | 6.5 | One log for a node would share perhaps a third of the syncs: 80 µs, for a new format that ties the groups' cuts together |
| Flushes | 195 | 0.2 | With the next row, 20 to 160 µs by [writing a value once](writing-a-value-once.md) |
| Compactions and snapshots | 176 | 0.5 | |
| JRaft's apply threads | 53 | 1.0 | About half is waking. Only reflection can bypass them |
| JRaft's intake threads | 33 | 0.8 | The same |
| The JVM's collector and compilers, and the rest | 115 | 0.5 | |

So JRaft's own threads are 6%, and replacing JRaft is not what is left. All the hand-offs and shared syncs that we can name come to about a tenth, by this count. We built none of them.
The cost is for each log entry, and at this rate nearly every write is an entry of its own on three nodes, where the floor has one group and one commit in flight. Only a node on one thread would change that.

## Measured again for 0.4.0

The collector that stops by itself ships. The direct log does not, because its gain in bytes was only in the count.
We wrote 20 KiB at a time to a file of zeros, and synced each write. Linux charged the process 49 KB a write, and the device's own counter rose by 20.8, 26.5 and 21.2 KB in three runs.
So the log's real bytes are those that it asks to write. Going round the page cache would buy a fallback for file systems that refuse it, and slower reads for followers that lag.

Three nodes on six cores and one shared disk took 3,000 writes a second of 20 KB to 40,000 keys, for 20 s after a flood. Each row is one run, on a very busy machine.

| KB for each write | Log, as charged | Log, as asked | Flushes | Collector | Workers | All, as charged | All, with the log as asked |
|---|---|---|---|---|---|---|---|
| Before | 82 | 61 | 61 | 44 | 13 | 202 | 181 |
| The collector stops by itself | 91 | 61 | 60 | 30 | 7 | 189 | 159 |
| The same again | 90 | 61 | 59 | 28 | 5 | 182 | 153 |

The aim of 155 KB is missed as charged, and met in one run of two by the last column. The CPU was 1.52, 1.55 and 1.40 ms a write. The log and the flushes alone are 121 KB, so a large gain needs [compression](compressing-values.md) or [one write of each value](writing-a-value-once.md).

## Beside etcd, on a quiet machine

A profile showed a cost that came after the counts above. A leader told both followers after each commit how far its log was on record. That was half of all messages between replicas.
We first sent that news at most every 20 ms, and a seeded test failed: with no controller, the next leader would not show the last write. So a group now pauses only after 100 such messages in a second.
In a busier group, the keys of its last 20 ms stay unreadable if the leader and all controllers fail together.

Three nodes without TLS shared 32 idle cores and one disk. They took 3,000 writes a second of 20 KB to 40,000 keys, for 14 s after a flood and 10 s of warming. Each cell has three runs, taken in turns. The host was busy in the last run of rows 2 to 4.

| | CPU a write, ms | KB as charged | p50, ms | p99, ms |
|---|---|---|---|---|
| 5fe57bb8 | 1.80; 1.67; 1.81 | 216; 206; 224 | 1.9; 2.8; 1.8 | 7.4; 72; 6.7 |
| **Paced news, and zeros in single blocks: shipped** | 1.62; 1.60; 1.46 | 164; 163; 159 | 1.8; 2.0; 2.2 | 6.9; 5.8; 173 |
| The same with one entry in flight | 1.45; 1.59; 1.26 | 159; 165; 159 | 3.3; 3.2; 12.7 | 69; 9.1; 101 |
| Paced news, and direct writes for the log and RocksDB | 1.63; 1.57; 1.72 | 143; 145; 151 | 2.2; 2.2; 2.5 | 13; 27; 13 |
| etcd 3.4.16, straight after its fill | 1.09; 1.16; 1.21 | 164; 162; 167 | 3.3; 3.8; 3.1 | 307; 129; 30 |
| The floor | 0.29; 0.29; 0.28 | 61 | 0.9; 0.8; 0.8 | 1.6; 1.4; 1.5 |

**All three aims are missed:** 155 KB, three times the floor's p99, and etcd's CPU. The trial paused from the first message on, so the shipped code sends up to 100 more a second in each group.

The two shipped changes ran together, but act on different threads. The news took 200 µs from the groups' and the links' loops. The smaller zeros took the log's charge from 115-135 KB to 70-79, because Linux caches a file in pieces as large as its first writes.
That gain is only in the count. With the log as asked, a write took 145 to 152 KB both before and after.

Direct writes meet the aim in bytes, for the same empty reason, and double the p99. One entry in flight nearly doubles the p50. Neither ships.

On our usual machine a quarter of the CPU was the kernel zeroing fresh pages for flushes, and direct writes removed that. The quiet machine has no such cost, so we nearly tuned for one host.
What is left is spread over the log's syncs (0.38 ms), the peer loops (0.34), the groups' loops (0.28), RocksDB's background (0.21) and the compiler (0.12). etcd has one group where we have three, so we suppose that it pays less for each entry.
