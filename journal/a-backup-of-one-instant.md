# A backup of one instant

## The problem

An export walks through the keys while writes go on. One that was taken during "revoke, then share a secret" left 17 users able to
read the secret. A file that was cut at a line's end imported with exit code 0. Neither is a backup.

## Finding one instant across groups

| Option | Verdict |
|---|---|
| Copy each node's folder | Each group is of another instant, and there are three copies. |
| Timestamps on writes, and a read as of a time | Needs old versions kept, and clocks that agree. Nothing else here compares two clocks. |
| Hold back acknowledgements, but let writes apply | Wrong. A read shows a write before its acknowledgement, and its reader may then write to a group that has not yet been held. |
| Ages, as snapshots use them | Some key of some group is always too young. |
| Pause all writes, open a view in each group, go on | Chosen, with a second round that checks that nothing changed (K1). |

The pause is not what makes it right. Each leader counts the records that each tablet has been written, and confirms only if the counts and the
tablets are as they were, and a barrier shows that it still leads. So a pause that runs out, a slow machine or a clock that jumps can only cost a retry.
Installs are not paused, so moves go on. On an 8-core virtual machine under `catalog` at 8,000 queries a second, the two rounds took 5 to 14 ms.

The first test was random faults on the simulated storage, with writers that count through rings of keys. It passed with either check taken out.
A view that opens later than the pause's length is given up anyway, so random faults hardly ever reach the second line of defence. `BackupStoriesTest` now tells
those cases one by one, and fails without either check. The random test fails without the pause and the count together.

## Incremental

| Option | Verdict |
|---|---|
| Ship RocksDB's files that are new | Compaction rewrites files whose keys did not change, and a tablet that moves is new in another group. It would tie the format to RocksDB. |
| "Everything above version X" | Tombstones are forgotten, so deletes would be missed. |
| A whole index for each backup, over shared packs of values | For values of 200 bytes the index is a quarter of the data, every time. |
| Compare every key's version with a stack of layers | Chosen. It reads all versions, and only the values that changed. |

The same comparison makes failures cheap. A view dies with its node, and the backup then takes a new instant and treats what it has as an earlier backup.

With 150,000 objects, 3.0 GB, and no limit on speed, a first backup took 2.9 to 9.2 s, the next 0.3 s and 76 KB, and a restore 13 s.

## What it costs readers

With the cluster, the load and the backup on the same 8 cores, a backup at full speed took query p99 from 1.4 to 5.8 ms. Hence the limit of 64 MiB a second
for each group, with which it took 16 s, and p99 went from 1.35 to 2.8 ms. Each is one run.

## At 40 GB

Two million objects, on the 21 machines of [the zone runs](zones.md#losing-one), with 30 GB of cache. Three generators offered 4,500 queries a second,
with 500 moves a minute, and `backup` ran with its defaults on a machine of eight cores, which it kept a quarter busy. No machine had a disk of 40 GB,
so links spread the folder over two disks and memory, which flatters the backup's writing and the restore's reading.

| The load reads | Backup | Writes waited | Query p99 without, ms | During, ms |
|---|---|---|---|---|
| All objects, and 15% miss | 110 s | 46 ms | 26 to 36 | 20 to 37 |
| 30,000 objects, all hits | 87 s | 33 ms | 8 to 12 | 9 to 27, and once 59 to 88 |
| The same, on a new cluster, twice | 111 and 119 s | 118 and 41 ms | 11 to 38 | 7 to 39 |

Each p99 is of 30 s at one generator. The second row misses the aim of at most double. Its worst step had one stall of 0.65 s, at the backup's very end,
in which cache servers and storage nodes alike answered scrapes late. Cache servers take no part in a backup, so we suspect the machines, but did not prove it.
The third row was run to find out, and shows as much spread with no backup. Its median does not rise, but these machines are too noisy to show a factor of two in one step.

Four writers counted through rings of 50 keys meanwhile, each write after the last one's acknowledgement. The first backup and the incremental one held
50 consecutive numbers of every ring, and the longest such write during the first took 248 ms.

The incremental backup took 2.8 s for 575 MB. Its restore into a new cluster took 198 s, of which 6 s were the check. A fresh backup of that cluster
had the same digest over all keys and values.

## Who remembers the last backup

At first each storage node did, in memory, for a metric. `status` could then not show an old backup, and a rolling restart forgot it.
Now the command tells placement, whose log keeps it.

## Restoring

It writes through the cache like any client, so it works on both stores, and needs no rule of its own. Loading files into storage would be faster,
but would have to bring guards and versions along, into a cluster whose tokens are others.

The last backup in a folder may be unfinished. Falling back to the one before would be convenient, and could bring back a grant that was revoked in between,
so the operator has to name it.
