# Storage at the release

Status: current. It measures [a node that uses its machine](a-node-that-uses-its-machine.md), [the budget for writes](a-budget-for-writes.md) and [a small commit](a-small-commit.md) as they ship.

## The questions

Most earlier figures were of drafts, and none was against 0.4.1. Three things had never been seen on real processes: 100 cache servers, a refill that does not share its disk with three flooded nodes, and what the disk itself does to a light writer.

## Method

Three storage nodes, one controller and the load shared an idle machine of 32 cores (AMD EPYC) and one disk, without TLS. The host took up to 4% of the CPU, and 8% in the third run of 0.5.0 on the disk.
0.4.1 (a18392f2) and 0.5.0 (1ac2d730) ran in turns, three times each. Semicolons separate those runs. Each lasts a few seconds, so none shows a rate that is held for hours.
The rig is `lab/run.py disk memory fleet` in 862a66c0. It counts failures, and does not read the values back.

## On the disk

| | 0.4.1 | 0.5.0 |
|---|---|---|
| 384 writes of 20 KB open, straight at storage, for 8 s: writes a second | 5,549; 5,505; 6,700 | 4,666; 7,882; 9,199 |
| CPU a write on all three nodes, µs | 902; 846; 673 | 926; 678; 826 |
| The nodes wrote, MB/s | 825; 832; 884 | 668; 1,092; 1,261 |
| Three plain writers, for 3 s, MB/s | 1,799; 1,753; 1,973 | 1,781; 2,514; 2,376 |
| The nodes' share of that | 46%; 47%; 45% | 38%; 43%; 53% |
| A commit of 200 B, 400 a second: p50, ms | 1.82; 2.38; 1.52 | 1.88; 1.50; 1.91 |
| The floor, `commit.c` | 0.59; 0.53; 0.53 | 0.55; 0.45; 0.52 |

**On one shared disk the two releases cannot be told apart,** and neither reaches 80% of it. The disk's own speed moved by 40% between runs. This flood came right after another, and a fresh cluster had once [reached `dd`'s rate for 8 s](a-node-that-uses-its-machine.md#what-it-gained). We did not trace the difference.
**A small commit takes 3.3 to 3.6 times the floor,** against the aim of 1.5. [No change to the hand-offs can reach that](a-small-commit.md#what-we-learned), so we tried nothing more.

## A light writer

It wrote 300 values of 200 B a second for 3 s, while 64 clients flooded four cache servers. No write failed. `commit.c` ran beside it at the same rate and on the same disk, and waited for all three of its syncs.

| ms | 0.4.1 | 0.5.0 |
|---|---|---|
| Alone: p99 | 8.1; 5.4; 8.4 | 5.4; 5.9; 9.1 |
| Beside writes of 20 KB: p50 | 46; 59; 55 | **34; 30; 34** |
| Its p99 | 150; 795; 189 | **105; 55; 62** |
| The floor's p99 meanwhile | 26; 727; 33 | 90; 35; 41 |
| The flood's writes a second | 6,110; 7,517; 12,523 | 7,748; 11,695; 7,956 |
| Beside writes of 200 B: p50 | 8; 30; 25 | 27; 23; 31 |
| Its p99 | 54; 69; 68 | 68; 56; 229 |
| The floor's p99 meanwhile | 8; 11; 7 | 11; 7; 13 |
| The flood's writes a second | 79,378; 126,364; 158,635 | 80,503; 107,911; 58,625 |

**The aim of three times its own p99 is missed, at 7 to 25 times.** The two floods have different reasons.

- Beside large values, the disk is most of it. The floor's own p99 is already over the aim, and ours is 1.2 to 1.6 times the floor's. We had looked for this tail in our queues.
- Beside small values, the disk is quick, and the median is about the 20 ms that a window allows. [A shorter time costs such a flood half of its rate](a-budget-for-writes.md#a-shorter-allowed-time).

The small flood was slower on 0.5.0 in two pairs of three, and the worse of those is the run in which the host took 8%. The ranges overlap, and [an earlier comparison](a-budget-for-writes.md#each-step) showed no loss, so this is open.

## With the files in memory

Only 0.5.0 ran. 40,000 keys of 20 KB were written once, and then flooded for 6 s. Then one node was killed and wiped, while writes were offered at 70% of that flood's rate.

| | First | Second | Third |
|---|---|---|---|
| The flood's writes a second, each stored by every node | 20,697 | 25,401 | 20,531 |
| CPU a write on all three nodes, µs | 1,013 | 783 | 840 |
| From the kill until all replicas were level, s | 9.3 | 7.6 | 7.4 |
| The refilled node's files then, MB | 6,052 | 6,413 | 5,547 |
| Writes a second meanwhile: offered | 14,488 | 17,781 | 14,372 |
| Taken | 13,924 | 15,696 | 14,350 |
| Their p99, ms | 692 | 836 | 336 |
| Writes that failed | 3,605 | 4,927 | 0 |

**The refill outran the writes each time,** while 88 to 100% of the offered rate went through, and no disk was called stalled. The span includes the elections after the kill.
These writes go straight to storage, with no client to resend them. We think that the failures were sent to the killed leader, but the rig kept neither their times nor their causes.
With four files at a time, [a refill in memory had taken about 30 s](a-node-that-uses-its-machine.md#restarts-refills-and-tombstones). That was another rig on another machine, so the two do not compare.

## A hundred cache servers

Only 0.5.0 ran, on the disk. Each server had one thread, and only the JVM's quick compiler, since a hundred would otherwise have filled the machine with compiling.

| | First | Second | Third |
|---|---|---|---|
| A new cluster, and 320 clients with 600 writes of 20 KB open: failed, of 12,000 | 0 | 0 | 0 |
| They took, s | 5.5 | 4.9 | 4.4 |
| Then 1,500 open for 4 s: writes a second | 3,054 | 2,170 | 4,571 |
| Of those, failed | 0 | 0 | 0 |
| A light writer beside them: p50, ms | 126 | 301 | 140 |
| Its p99, ms | 1,475 | 2,343 | 1,004 |

**The aim of under 0.5% refused is met.** A failure here is one that the caller sees, after the client's own resends. The simulation's collapse did not show, but this storage is several times quicker than the simulated one.
**The light writer's p99 is one to two seconds,** as [the simulation said](a-budget-for-writes.md#large-fleets) of large fleets. We did not time it alone here, and a hundred cold JVMs on one machine may be part of it.

## Not run

Loads, backups and exports were not timed again, so [their last runs](where-a-loads-time-goes.md#the-runs) stand. Nor were etcd, or the new cluster with two cache servers.
