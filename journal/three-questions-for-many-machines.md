# Three questions for many machines

## The questions

One machine of 32 cores cannot answer these. Each names the smallest cluster that can.

| Question | Why one machine cannot say | Cluster |
|---|---|---|
| With 600 client processes and 100 cache servers, is the query p99 within twice the floor's? Also when keys turn hot, with 500 moves a minute and a write that is stalled for 90 s? | 700 JVMs do not fit, and loopback has no link that a hot key could fill | 100 cache servers, 12 storage nodes, 3 controllers, 60 machines for clients |
| Does a fleet come back by itself from a cold start, and from the loss of a zone, at 70% of its highest load? | Killing a process there gives its cores to the survivors, and misses take cores from hits | 24 cache servers, 9 storage nodes, 3 controllers, 24 machines for clients |
| Does the write rate grow in line from 3 to 12 storage nodes, and hold for 30 minutes through a refill? | All nodes share one disk | 12 storage nodes, 3 controllers, 8 machines for writers |

[scale.md](../docs/performance.md#on-separate-machines) has the final figures. The answers are: yes but for hot keys that are rewritten; yes; and yes but for the writes of a slow machine's group.

## Method

Ten client processes shared each machine of 4 cores. Each was the benchmark's generator with a plain client, called from a wrapper that is not in the repository. The wrapper cured four faults of earlier runs:

- `bench --then` starts each step when the last one ends, so 600 processes drift apart, and `flash` needs them within a fraction of a second. The wrapper starts each step by the clock.
- It switches the hot keys of `flash` off and on, so that `catalog` and `flash` share one warm process. In the first 70 s each process spent 90 s in its compilers.
- The floor took its turns between Rangefence's, with as many processes. One more floor process on each machine ran at 20 queries a second *during* Rangefence's turns. That probe tells a bad minute of the hosts from one of ours.
- `floor.c` has no hot key, and 600 fetches of 100 KB fill a server's link for a third of a second. We gave it the hot keys of `flash`: a client fetches each version once, and learns of new ones for nothing.

Every answer was checked for its bytes, and by its key's writer for staleness. A recorder ran beside the load. Its final read of storage had taken ten minutes, and now takes 25 s with 16 scans at once.
All five promises held in its 660,000 operations of the second question, and in the 1.2 million of each run of the first.

## Six hundred clients

| Query p99, ms | 5fe57bb8 | Its floor; the probe | 2917d2e4 | Its floor; the probe |
|---|---|---|---|---|
| 30,000/s | 51, 38, 45 | 43, 43, 33; 40, 33, 78 | 32, 43, 68 | 26, 34, 29; 28, 47, 61 |
| 60,000/s | 92 | 72; 85 | 43 | 52; 50 |
| Hot keys | 149, 379 | 83, 152; 75, 56 | 153, 266 | 80, 78; 49, 52 |
| A frozen server, 135 s | 48 | none; 62 | 38 | none; 37 |
| Second rounds with hot keys | 5.9%, 10.7% | | 4.0%, 5.8% | |
| The sharder's own moves a minute | About 700 | | About 40 | |
| Cores at 30,000/s: clients, cache servers | 25, 14.7 | Servers 5.4 | 26, 14.2 | Servers 5.4 |

The runs had different machines, and the second had many changes at once, so only the sharder's row can be put down to [one change](a-sharder-that-settles.md#the-port).
In the first run the floor met the hot keys of other seconds than Rangefence did, which was our mistake. In the second it replayed the same ones.

**The steady tail is the hosts'.** We noted the keys of every fifth slow query in the first run. In one turn, 25% of those over 25 ms came from one client machine that had lost 51% of its time.
In another, 39% had a key of one server that had lost 54%, where the median server had 8.5%. Pauses of the collector explained 0.1%.
So these machines can show that Rangefence adds no long tail, but not how it compares where the floor's is 3 ms.

**The hot keys' tail is ours.** Hot keys of under 100 KB that were not rewritten seldom made slow queries. Those that were rewritten, only six times a second, did at any size:
one of 6 KB held queries for 180 ms while its owner sent 39 MB/s, a fifth of what it could. So the limit is messages. 23,000 queries a second want that key, and 3,900 fetches would do.
Short leases for crowds, which 2917d2e4 has, took this case from 52 to 8 ms in simulation. Here they helped for some keys and not for others.
Slow queries were held back in the client (3.3% of all, for 72 to 88 ms) or waited for the write (1.3 to 2.4%, for 80 ms). We guess that renewing 600 leases takes such an owner much of their 100 ms, and have not tested it.

**The stalled writes.** One server was cut off from storage, and frozen as soon as its kernel had retransmitted a write. The link returned after 93 s.
The next retransmission delivered 9 writes after 110 s, and in the second run 7 after 107 to 111 s. Storage fenced them all.

## A cold start and a lost zone

This is the load under which [an earlier fleet](a-fleet-that-fell-onto-storage.md) stayed down. The flood was 79,200 queries a second, and the cache servers' software network seemed to set it.

| Seconds after all cache servers were killed | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 35 to 40 |
|---|---|---|---|---|---|---|
| Queries answered | 2% | 13% | 58% | 92% | All | All |
| Query p99, ms | | | | | 1,016 | 101 |

The servers took 6 s to start. In those 20 s they shed 15,000 reads a second and sent storage 20,000, which was 61% busy and shed nothing. The sharder then made about 3,500 moves in a minute.
When the zone was cut off, 24 to 71% of queries were answered in each of the next 8 s, with a second dip after 7 s that we did not trace.

## Writes

The first try had nodes of 2 cores, at 5fe57bb8: 2,450, 4,500 and 10,400 writes a second. One machine was slower than the rest, never idle, and logged a stalled disk eleven times.
When its peer was emptied it led two groups and sent both copies, while the third voter was a third idle. At 70% of the flood, single writes to those groups were then refused for up to 54 s.
Nothing weighed a node's speed when leaders were placed. [That has changed](a-slow-storage-node.md).

With 4 cores, the rate for each node was 1,470, 1,680 and 1,400. A write cost 1.25 ms of CPU, and put 163 KB on the three disks by the devices' own counters. A run of one minute says 125 KB, since garbage collection has not begun.
Every 20 s of the half hour had 11,600 to 11,800 writes a second, and the fullest disk stayed near 5.7 GB. Three times a host took 44 to 54% of a node's time.
Single writes then took 3, 8 and 18 s with their resends, and in the last two no leader changed.
In the refill, two of the three replicas were copied twice: the first copies were done after 32 s, and the node after 123 s. A group's log then covered about 40 s of writes, so we supposed that it was cut before the node had replayed it. [The cause was another](a-slow-storage-node.md#a-replica-that-was-copied-twice).

Our writers first took the high token that `bench storage` uses. The controllers rightly took themselves for a restored copy, and stopped.

## Restores

The time fell by less than half from 3 to 12 nodes. The nodes' counters show that the rate at full speed did not fall, and that the same 8 GB left ever less time at that speed.

| Storage nodes | 3 | 6 | 12 |
|---|---|---|---|
| Starting, checking the files and warming up, s | About 15 | About 15 | About 17 |
| A usual group's writes a second after that | 1,500 to 2,500 | 1,500 to 2,500 | 1,500 to 2,600 |
| The slowest group's meanwhile | The same | 260 to 670 | 220 to 390 |
| The end, when that group worked alone, s | None | About 15 | About 10 |

So a node takes about 40 MB/s at each size, and the slowest group decides when a restore ends. With 12 nodes, that group's leader lost 20 to 32% of its time to its host.
With 6 it lost none, and we do not know why it fell behind. Both did 2,900 writes a second or more once the groups that they followed were done, so a saturated node seems to serve those first.
We have not restored again since slow nodes give up the lead, nor from a larger backup.

## Two more questions

Both were written down before their machines were started.

| Question | Why one machine cannot say | Cluster |
|---|---|---|
| With 600 clients, do warranties (S8, R9) shorten the tail while a hot key is rewritten? What do they cost writers, and what is the tail of the final build? | The tail is one owner's messages to 600 processes. Simulation and the machines disagreed about it | As for the first question |
| Does the final build, with its flow control and its shared links, still come back from a cold start and from the loss of a zone? | As for the second question. It was answered only for 5fe57bb8, which had neither | As for the second question |
