# A copy that outlives its leader

Both changes were built for 03daedd8, which was never released, and ship with 0.4.0.

Evidence: tests, and one run for each figure.

## The problem

A replica of the target's size has 100 GB of files, and copying them takes many minutes. No two replicas have the same files, so any election in that time threw the work away.
And copies were capped at 1 GiB/s for a node, which is all of a slow disk and too little for a quick one.

## Going on after an election

| Option | Verdict |
|---|---|
| Copy rows instead of files, so that any peer can go on | Not built. It is the only way that survives the sender's death, but it is a second kind of snapshot, and every value passes through RocksDB on both sides |
| Copy from a follower | The follower fails as often as the leader |
| Give the lead back to the sender | It costs a second election, and the follower must keep the files meanwhile anyway |
| **The follower stays with its sender** (`CopySource`) | Chosen |

We had thought that JRaft accepts only the present leader's snapshot. But its follower takes the index and the source from the request, and our gate can replace both.
The follower asks the former leader for its *latest* snapshot, which shares nearly all its files with the earlier one. So this also works after that node has restarted.

The leader is then told that its own offer was installed. JRaft counts no entry as stored for that answer: it only moves the next index, and the next append is refused and moves it back.
A new member can be promoted a little early, if the leader's snapshot is within 256 entries of its log's end.

The former leader lends only once its log has an entry of the new term. Before that, its snapshot might hold entries that the group gave up after a rollback.

**How long to wait.** If the sender is dead, the group may have no majority until the copy ends, so waiting lengthens an outage. The follower waits a tenth of the time that it has spent on the files,
and at least 2 s. Halfway through a copy of the target's size that is about 25 s, enough for a restart.

What is left:

- A sender that stays dead still costs the whole copy. So does a restart of the follower while it copies from a node that does not lead.
- The new leader's log may not reach back to the borrowed snapshot, and a second copy follows. That needs a state of under about 5 GB, where cuts are no further apart than snapshots.
- A node of 0.3.2 does not know the request, and closes the connection. The follower then copies from the leader.

## The pace

A rate cannot be right for every disk, and a disk's speed cannot be measured while it is throttled. So copies go by time (`DiskShare`): after 20 ms or more of reads and syncs, all of a node's copies rest for as long.
We first thought of one step at a time under a lock, but a cloud disk gives half its bandwidth only to several reads at once. Steps that overlap therefore count once.

Nothing limits the network but TCP, which shares a full link between a copy's connection and the log's. We did not measure on a slow link.

## Figures

`bench storage --recovery --with-tls --writes-per-second 1000`, on 8 cores and one disk of a very busy host, where the floor's p50 was 4 to 5 ms in place of 0.9. We have no run of the old cap in the same hour.

| | 12,000 keys of 20 KB | 120,000 |
|---|---|---|
| A killed node is level again, s | 7.0 | 6.6 |
| A wiped node, s | 10.2 | 18.1 |
| A fourth node has its share, s | 13.3 | 35.0 |
| A node is drained, s | 6.4 | 29.3 |
| The slowest write in all that, ms | 516 | 1,802 |

No time grew faster than the data. The write of 1.8 s fell in the step that kills a node and deletes its 4 GB from the shared disk. We did not trace it.

For 0.4.0 we ran one pair, with 40,000 keys of 20 KB and 3,000 writes a second for the first 14 s, on six cores and one shared disk. A wiped node was ready after 16.4 s with the cap of 256 MiB/s, and after 15.5 s with a share of the time.
The writes' p99 was 2.0 and 0.9 s. Both ended only after the writes had, so this shows no harm, but neither a gain nor that a refill ends under such writes.

## On real processes, with slow disks

To give each node a disk of its own, we kept the folders in memory and preloaded a small library. It makes a process pay for each synced byte, and for each chunk that it reads for a copy, in one queue of 100 MB/s.
Three nodes held 40,000 keys of 20 KB, and took 1,000 writes a second throughout. At about 50 KB a write on each disk, that is half its rate. One node was wiped, and 15 s later a sender was paused for 3 s.

| One run each | Before | No lead for a node that is being refilled |
|---|---|---|
| The node is ready, s | 65 | 60 |
| Copied, for 800 MB of live values, MiB | 1,120 | 1,119 |
| Write p99 before the wipe, ms | 64 | 45 |
| The worst p99 of 8 s in the refill, apart from the pause, ms | 1,966 | 236 |
| Writes refused apart from the pause | 718 | 0 |

The copy took up to 47 MB/s, and the election did not start it again. During the pause no group had a majority, so about 1,100 writes were refused in each run.

The first run found a fault. The replica that finished first was made leader, while the other two replayed their logs as fast as the disk allowed. That stalled RocksDB for seconds, and with it the new leader.
Placement now gives no lead to a node on which any replica is catching up. The replay itself is still not paced, and the node's health can say for a moment that its disk has stalled.

## A silent zone, and deletes

Six nodes in three zones held 1 GB, with the default `gone-after` of 5 minutes. One zone was paused for 6 minutes, under 20 writes a second. No node opened a new replica, and 12 of 7,200 writes failed, in the first minute.
Storage had settled 12 s after the zone woke. Its two nodes wrote 361 MB for that, and held 2,400 MB of files.

One node with 4 GB of values took 4,680 MB. After every other key was deleted, that rose to 5,438 MB while the collector worked, and fell to 3,912 within 50 s. After the rest was deleted it was 606 MB within 25 s, mostly the log and the spare room.
On the six small nodes, deleting half freed next to nothing: their logs and spare room were larger than their values.
