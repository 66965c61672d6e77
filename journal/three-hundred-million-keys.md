# Three hundred million keys

## The question

We wrote it down before the machines were started.

With 300 million keys and at least 200 GB, do the write rate and a load grow in line with the storage nodes? Does a refill end under writes? Is every acknowledged write there after a power loss?

One machine cannot say. All its nodes share one disk, which has no room for three copies, and killing a process there keeps what it had not synced.

A virtual machine has about 24 GB of disk for storage, and a copy takes up to 2.4 times its data. So the smallest cluster that holds 218 GB has 72 storage nodes.
To tell growth from size, each three nodes hold 12.5 million keys, and we run 3, 12 and 72 nodes. Each three also get one machine that loads, writes and runs a cache server.

## The answers

**Neither rate grows quite in line.** From 12 to 72 nodes, a load grew 5.3 times, writes of 20 KB 4.1 times, and small writes twice. The refill ended under writes, and the power loss lost nothing.

## Method

Storage nodes had 3 cores and 12 GB, in three zones, with TLS. Controllers had 2 cores, and the other machines 4. The network ran in software, with a round trip of 2 ms.
**These were poor machines:** their hosts took 9 to 24% of the storage nodes' time on average, and over half of some nodes'. Every figure is from one run.

Every 33rd value had 20 KB and the others 100 B, none of which compress. Each machine restored one share of a generated backup. Then it wrote through the cache servers to random keys of its own, and one write in 50 was a delete.
A flood kept 192 large or 384 small writes open on each, and is counted from its 20th second. The programs for that are not in the repository.

The smaller clusters ran 7aca86e3. The large one, and the second restore on 12 nodes, also had [`LoadingMode` and room at each group](where-a-loads-time-goes.md). All still ran compactions at nice 10.

## Loads and writes

| Storage nodes | 3 | 12 | 72 |
|---|---|---|---|
| Keys, millions | 12.5 | 50 | 300 |
| Keys and values, GB | 9.1 | 36 | 218 |
| The restore, s | 206 | 319; 303 | 346 |
| That in MB/s for each three nodes | 44 | 28; 30 | 26 |
| Writes of 20 KB a second, over 40 s | 2,010 | 6,930 | 28,400 |
| That for each node | 670 | 580 | 390 |
| Their p50 and p99, ms | 39, 410 | 45, 1,050 | 30, 2,200 |
| Writes of 100 B a second, over 20 s | 5,800 | 24,100 | 47,500 |
| Their p50 and p99, ms | 35, 390 | 30, 580 | 35, 2,200 |

The disks took 240 to 450 MB/s, or over 1,000 where they had been written before. So three copies would take 40 s at most, and a restore took five times that or more.

**The slowest machines set the restore's time.** On 72 nodes, 80% of the data was in after 150 s, and the rest took 195 s more. A node's CPU was about as it was on 12: 384 s against 387.
Meanwhile up to 52 of the 72 groups had a replica that lagged, though none needed a snapshot.

**We think that they also set the write rate.** The median write stayed at 30 ms while the p99 grew, and the average node was only half busy. Keys are random, so a writer's open writes soon all wait for the slowest groups.
The first five seconds of small writes on 72 nodes made 79,000 a second. Placement took the lead from a slow node 22 times. We did not trace the waits, and have no run on quiet machines.
The large cluster's floods also began half a minute after all its storage nodes had restarted, so their code was colder.

## A refill

One node's disk was emptied, while the writers offered 70% of the flood of 20 KB, and about as many reads.

| Storage nodes | 12 | 72 |
|---|---|---|
| Writes a second | 4,850 | 19,800 |
| All three replicas were level after, s | 212 | 80 |
| The writes went on until, s | 205 | 380 |
| Writes that were refused, or skipped by a writer with 2,000 open | 1.0% | 1.0% |

The first run proves nothing, since its writes ended just too soon. There two copies came from one slow peer, and took 160 s, where the third took 35.
In the second, refusals came before the refill and long after it too. So 70% was more than its slowest groups could always take: the p99 was 2.6 s, and 0.1 to 0.3 s in a quiet minute.

## A power loss

All 72 storage nodes and the three controllers lost power under 19,800 writes a second, and were started again 6 s later. Writes went through again after about 25 s, and every group had a leader after 36.
The machines could drop unsynced writes on only 8 GB of each disk. That held the storage nodes' logs and all of the controllers' files. **RocksDB's files and the storage nodes' votes were outside it,** and so met only a kill.

Each writer kept the last acknowledged value of each of its keys. After an unknown outcome it allowed either value, and left the key alone. At the end all cache servers were restarted.

| Checked on 72 nodes | Count | Wrong |
|---|---|---|
| Reads beside the writes, the power loss and the refill | 1.9 million | 0 |
| Keys that were read back, after 13.4 million acknowledged writes | 8.2 million | 0 |
| Of those, keys with an unknown outcome | 4,064, of which 4,055 had been applied | 0 |
| The leaders' count and sum of hashes, against the backup's with those changes | 299,834,957 keys, in 48 s | Both equal |

The same checks had passed on 12 nodes. Only a key's writer read it, so this says little about races between clients.

## The first restore failed

The 24 shares began together, 25 s after all nodes. The controllers changed leaders just after drawing the cluster's id. The new leader then answered too late for 30 s, on two cores of which its host took a fifth.
The shares that we looked at exited with 4, and the same commands then went through. So the 346 s leave out most of the founding. We have not found what held that controller up.
