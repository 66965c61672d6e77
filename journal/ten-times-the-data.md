# Ten times the data, and what levels off

## The problem

Storage had never held more than 5 GB a node. And in 45 minutes of churn a controller's folder had grown
steadily to 210 MB, while storage's open files crept from 192 to 250.

We first read the code and the libraries for whatever grows with the data or with time, and changed that.
Then we ran 40 GB on twelve machines, three of them on the code from before for the first twenty minutes.
[The last run](#the-last-run) has the method and the results. Everything here is from that one run,
unless it says otherwise.

## The controller's folder

It was the Raft log, and would have levelled off near 300 MB after an hour. Every group waited for 128 MiB of
log before a snapshot, and each small entry takes a block of 4 KiB. The real harm was at a restart, when a cold
JVM replayed up to 30,000 entries. Storage's open files were the files of such logs.

Now the distance between cuts follows the size of the state, and the log's files follow the size of the log.
After 10,000 moves in 150 s on a local cluster, which is twenty minutes' worth:

| | Controller's folder | Storage's folder | Storage's open files |
|---|---|---|---|
| Before | 98 MB, rising | 112 MB, rising | 172, rising |
| After | 11–12 MB from 45 s on | 45 MB, rising slowly | 178–185 from 45 s on |

Looking for the rest of storage's growth turned up RocksDB's manifest, which by default grows to 1 GiB, and which
every snapshot copies. It is now rewritten from 1 MiB on.

A last run took a cluster that the old code had written, and made 36,000 more moves in 270 s, which is 72 minutes' worth. From the
45th second on, a controller's folder stayed at 12 to 16 MB, a storage node's at 47 to 57 MB, and its open files at 177 to 186.

## A restart that grew with the data

The log is cut every sixteenth of the state, so that a peer can be away for a while. A start read all of that log
to check it, and JRaft then read all that followed the snapshot once more. At 170 GB a node that would be about 40 GB.

| Option | Why, or why not |
|---|---|
| A shorter log | A rolling restart under load would mean a whole new copy of each node. |
| An index beside each of the log's files | Saves the first reading but not JRaft's, and is a new thing on disk. |
| **Snapshots between cuts, and reading only the log's end** | Chosen. A restarted replica loses the older part of its log, which matters only to a peer that went down before it did. |

With all nodes killed and cold caches, one node's replicas opened in 1.2 to 1.3 s, and those of one on the old code in 2.7 to
3.4 s. Nodes were ready in 4.8 to 7.7 s against 7.0 to 9.6 s. That is little at this size; the gain at larger ones is by
reasoning only. What a start no longer checks, a slow scrubber does.

## Collecting garbage

RocksDB rewrote the oldest quarter of all blob files in one compaction. We expected that to stall writes. At this
size it did not, but it does show on the disk:

| Each step rewrites | Nodes | One node's disk over 200 s | Mean | Written to disk, each node |
|---|---|---|---|---|
| a quarter of the files | 3 | 14.6–20.7 GB | 16.9 GB | 24–27 GB |
| 256 MiB | 9 | 16.3–19.7 GB | 17.8 GB | 23–26 GB |

So small steps cost 5% more room on average, and take away two thirds of the swing on any one node. We kept them for
the peak, and because a quarter of a large node is tens of gigabytes in one compaction.

## Catching up on a tight disk

A node that had been away for 75 s needed new copies of its three groups, 5 GB each, and had 8 GB free. Each copy
saw enough room, and all three began. They filled the disk, and the node got out only because one of them had been faster.
Had a single copy not fitted beside the old one, it would never have caught up.

Copies now set their room aside, and take turns: the node's disk peaked at 21 GB, where it had been full. An outdated copy
that is in the way is discarded. Our first rule for that was too eager, and struck in the second between another group's
finishing and its dropping its old files. It now has to hold for 5 s. Discarding first in every case would be simpler,
but a replica with no copy cannot vote.

Balancing the leaders also cancelled copies that were under way, one of them a minute old. Replicas' files differ, so it began
again. Placement now leaves such a group alone. That change and the 5 s rule came after the run, so its times include neither.

## Seen, and not cured

- While a node replayed the log that had gathered during its copy, writes stalled for 1.2 s once and 3.6 s once. We
  suspect that the leader reads old entries from its disk on the loop that all its groups share, but did not show it.
  [a-storage-leader-fails.md](a-storage-leader-fails.md) follows this up.
- A tablet of 210 MB moved in about 7 s with one page under way, and in about 5 s with three, onto a node that was copying two
  snapshots too. The runs are not alike, so that is weak evidence. A group still takes part in one move at a time.
- We raised the chunks under way in a copy from four to eight, and saw no clear change. The tunnel may be the limit.

## The last run

2,000,000 keys of 20 KB, which is 40 GB and 10 GB a node, in one run of 26 minutes. It had twelve
storage machines with two AMD EPYC cores, 8 GB of memory and 25 GB of disk each, with TLS over a
software tunnel. Two more machines ran the load of `bench storage` against them, from a wrapper that
is not in the repository. On one large machine, `--keys 2000000 --recovery` is the nearest equivalent.

The load was 8,000 writes/s on random keys, a tenth of them deletes, which leaves 9 GB a node alive.
All 2,000,000 keys read back right at the end.

| Figure | Result | Slowest write meanwhile |
|---|---|---|
| Filling | 105 s, or 19,000 writes/s | |
| A node's disk, while the data is overwritten 3.3 times | 16.3–19.7 GB, with no trend; up to 21 GB while it or a peer catches up | |
| Write p50 / p99, the median of 10 s rounds with no fault | 7.2 / 23 ms; the worst round's p99 was 227 ms | 0.5 s |
| A snapshot of a replica of 5 GB | 0.02–0.4 s; up to 2.1 s while filling | |
| Restart after a kill, until ready | 4.5 s | 0.5 s |
| All twelve killed at once, with their page caches dropped | 3.4–8.9 s | 6.9 s |
| Refilling a node from an empty disk, 15 GB | 142 s | 3.6 s |
| Catching up after 75 s away, with room for one more replica only | 167 s | 1.2 s |
| A dead node drained at 2,000 writes/s: a replica of 3.4 GB made again | 30–50 s | 0.5 s |
| The same, until its third group had been emptied and ended | 132 s | |
| An empty node added at 2,000 writes/s, until it has its share | 165 s | 0.2 s |

Copies ran at 70 to 110 MB/s into a node. At these rates a node that is away for more than about half
a minute needs a whole new copy. A change of leader starts a copy afresh.

## Under churn

With no data and 8,000 range moves a minute (`rangefence churn`) on a local cluster, these stay level
from the first minute on, over 36,000 moves: a controller's folder at 12–16 MB, a storage node's at
47–57 MB, and that node's open files at 177–186.
