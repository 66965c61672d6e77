# A node that uses its machine

Status: current. Evidence: `LanesTest`, `PrepareTest`, `EditsTest`, and floods of three real storage nodes.

## The problem

The target asks 13,000 to 20,000 replicated writes of 20 KB a second of each storage node. A study of 0.4.1 on a busy machine found these limits:

| Limit | Evidence |
|---|---|
| All of a node's replicas shared one thread for flushes | Flooded engines fell to 10,000 writes a second, and held 35,000 to 57,000 with three threads |
| One loop carried all of a node's replication | It spent 58 to 73 µs on each write |
| Versions were looked up on the group's loop, one after another | After a reboot with 20 million keys, a sound disk was called stalled seven times |
| A refill copied one file at a time | 170 MB/s, where the target writes 260 |
| Tombstones were forgotten as fast as the group could commit | Two million took four cores |

## Lanes

| Option | Verdict |
|---|---|
| A connection for each group under the old protocol's name | Needs no fallback. But the receiver cannot know the group before it has chosen a loop, so each append would change threads twice more |
| A protocol name for each group | A peer that lacks the group would look like one of 0.4, and cost two handshakes for each question |
| The group's own machine loop | That may wait for the disk, and heartbeats must not |
| **Eight names, picked by the group's name** | Chosen. In a large cluster, two of a node's three groups share one about a third of the time |

A node of 0.4 says that it does not serve the name, and is then dialled under the old one. A node that is still starting says the same, so a link under the old name is closed if its peer turns out to be of 0.5.

## Look-ups

To warm the block cache and read again on the loop would have been simplest, but it pays for each look-up twice. So the result is handed over, and whatever changes a record first removes its look-up.
The loop tries memory first, and hands over the rest of an entry at the first miss. Waiting for one entry's reads counts towards the 3 s after which a disk is stalled, so a read that hangs still deposes a leader as soon as before.
The threads are not those of cache misses, behind whose queue commits would wait.

## What it gained

Three nodes with TLS shared an idle machine of 32 cores, with 384 writes of 20 KB open on 75,000 keys. Each node stores every write. Old and new ran in turns, three times each. The new build had all of these changes, so **no figure here is of one change alone**.

| | Before | After |
|---|---|---|
| Files in memory: writes a second in the first 8 s | 7,170; 16,632; 18,619 | 20,780; 23,297; 22,623 |
| In the next 10 s, with compactions | 10,522; 20,605; 22,358 | 18,910; 22,109; 24,724 |
| Cores of one node then | 3.5; 5.5; 5.7 | 7.8; 7.4; 8.0 |
| CPU for a write, on all three nodes, µs | 1,005; 809; 772 | 1,243; 1,016; 979 |
| One disk for all three: the first 8 s | 11,062; 11,782; 10,841 | 11,208; 10,705; 10,598 |
| The next 10 s | 7,498; 6,330; 4,273 | 8,936; 4,536; 7,702 |
| CPU for a write then, µs | 884; 766; 721 | 864; 745; 837 |

**The gain is small, and we had expected twice the rate.** On this quick machine the old loop took 38 µs a write and the old flush thread 37, so both were about 85% busy at 22,000, and had not yet become the limit.
The steady rate rose by a tenth at most, which is inside the old range. Only the first seconds are clearly quicker, and a write costs a quarter more CPU at the highest rate, most of it in flushes, compactions and checksums that now run side by side.
No thread is full now. We take the limit to be the 2 MiB that a group lets into its pipeline, which at these commit times holds about that rate. We have not tried a larger one.

On the disk, both builds wrote 1.6 to 1.7 GB/s in the first 8 s, which is what `dd` gets for 1.5 GB. Both then fell to between 0.6 and 1.4 GB/s, and we did not time `dd` for that long. A write puts about 51 KB on each node's disk.

A profile of a flooded node is flat: the largest leaf, the copy into RocksDB's memtable, has 2%.

## Restarts, refills and tombstones

These ran side by side on separate cores of an idle machine, old and new in turns, again with all the changes together.

| | Before | After |
|---|---|---|
| A node with 12 million keys has missed 15 s of writes: level after, s | 9.2; 7.2; 8.3 | 6.6; 7.3; 6.7 |
| The same with a cold page cache | 12.5; 10.7; 11.1 | 7.8; 7.1; 7.5 |
| Times that it called its disk stalled | 1; 0; 1 | 0; 0; 0 |
| A million tombstones are forgotten: CPU of the groups' loops and look-ups in the first 12 s, s | 24; 23; 24 | 12; 12; 13 |
| Other writes' p99 then, ms | 38; 30; 34 | 24; 18; 19 |
| A wiped node is refilled under 70% of the highest rate, with files in memory, s | 36.8; 15.0; 16.8 | **28.6; 31.5; 28.3** |

The forgetting is only spread out: in the next round it still took about 12 s of CPU, where the old build had finished.

**Four files at a time made the refill no quicker, and mostly twice as slow, so it is out** (c126b6c9). Both builds outran the writes. We did not find the cause, nor time the tree without that commit, so lanes may be to blame instead.
Our guess is that the copy kept its eight chunks in flight over all files, so each file had only two, and that `DiskShare` makes all of them wait for the slowest.

## What an independent test found

Two checked soaks with kills, pauses, wipes, moves and a block cache of 1 MB gave no wrong or lost answer, in 20 minutes.
In the first, a key was out for 161 s on a starved machine. A majority was down for about 55 s of that, and **the rest is unexplained**.
By reading, it found that a `prepare` that throws would leave the apply waiting for ever. That is fixed, and `PrepareTest` has the case.

We later read the new code for a way to stay stuck. The soak's logs were gone, and we did not repeat it, so **those 100 s are still unexplained**. [A starved cluster](bugs/a-starved-cluster-stays-out.md) had kept keys out for 84 s before these changes.

| Suspect | Finding |
|---|---|
| A window loses room | Every sending ends, and gives its room back. An empty window always takes one write. `WriteWindowTest` has a thousand failures in a row |
| A look-up never ends | Workers need no loop and no lock of the engine's. A read that hangs deposes the leader |
| A look-up fails | **A fault:** an unexpected exception ended one of the 16 lines of work for good, and its keys were read on the loop from then on. That is slow, and not stuck. It is fixed |
| A look-up outlives a direct load, which changes records without asking for their heads | Each load drops all look-ups. `EditsTest` now mixes the two |
| Lanes share state that one loop used to guard | What they share is synchronized, or has a loop of its own |
| A peer of 0.4, or one that is starting | Each new connection asks for the lane first, so nothing remembers a wrong guess. The rolling upgrades from 0.4.1 pass on real processes |
| Flushes and compactions starved | **The likeliest, and unproven.** That soak ran them at nice 10, on a machine that was short of CPU. [That can make a sound disk stall](#a-sound-disk-that-stalled-on-full-cores), and a replica with a stalled disk does not lead. It is fixed. The simulation has no RocksDB, so no seed can show it |

## Beside etcd, and a refill

Three nodes without TLS shared one disk and 32 idle cores. etcd 3.4 ran just before them, three times in all. Each flood kept 384 writes of 20 KB open for 10 s, or 1,024 of 200 B for 4 s.
Ours came after every key had been written once, and etcd's began nearly empty. `lab/run.py etcd cpu_and_refill` in f2cba71b runs it.

| | Ours | etcd |
|---|---|---|
| 20 KB: CPU a write on all three nodes, µs | 1,036; 755; 719 | 1,506; 814; 963 |
| Writes a second | 6,828; 10,528; 7,434 | 4,191; 7,495; 5,549 |
| 200 B: CPU a write, µs | 109; 107; 113 | 302; 294; 309 |
| Writes a second | 111,844; 119,167; 116,993 | 28,085; 28,326; 24,753 |

**A flooded write costs less than etcd's in every pair,** though the ranges for 20 KB overlap. At 3,000 a second it [cost more](what-a-write-costs-beside-the-floor.md#beside-etcd-on-a-quiet-machine), and we have not measured that again.

Then one node was wiped, under 70% of that run's rate.

| | First | Second | Third |
|---|---|---|---|
| Level again after, s | 9.6 | 17.1 | 11.5 |
| MB on its disk then | 4,208 | 4,675 | 3,515 |
| Writes a second, offered; taken | 4,780; 4,612 | 7,370; 3,802 | 5,204; 3,788 |
| Writes that failed | 7 | 14,941 | 21 |

Each refill ended, and no disk was called stalled. **But in two runs it ended at the writes' expense,** so this does not show that it outruns them. The copy and all three nodes' writes share the one disk here.

## A sound disk that stalled on full cores

During a large load on machines of three cores, a node called its disk stalled four times in 200 s. Flushes and compactions [ran at nice 10](whose-turn-on-a-core.md), so the loops took the CPU until RocksDB held their writes back.
That work cannot be put off, just as the garbage collector's cannot. So it now keeps its full share, and only its long slices remain.

Three nodes shared three cores, under a flood of 20 KB for 25 s. The builds ran in the order old, new, new, old, beside other work on the same disk. The new one also had some unrelated changes.

| | Nice 10 | Full share |
|---|---|---|
| Times that RocksDB slowed or stopped writes | 45; 80 | 0; 0 |
| Times that a disk was called stalled | 1; 0 | 0; 0 |
| Writes a second | 2,274; 2,999 | 3,101; 3,109 |
| Their p99, ms | 733; 440 | 389; 473 |
| The p50 at 1,000 a second afterwards, ms | 16.5; 5.1 | 9.4; 6.4 |
| The p99 then, ms | 107; 30 | 33; 20 |

Our first try, with values of 1.5 KB, slowed neither build. We have not repeated the large load, nor timed a hot key's readers, for whom the nice value was chosen.

## Not run

A full disk with several flushes at once.
