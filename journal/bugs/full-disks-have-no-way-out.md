# Full disks had no way out

Found by the models that tested disks and sizes. Each remedy in the runbook failed in its own way.

| How it showed | Cause | Fix |
|---|---|---|
| With two followers full, no delete committed in 60 s | The leader hears of a full peer 250 ms late, and had logged a put by then. Both declined it, and all else waited behind it | A full follower takes entries that cannot commit without it. The leader stops taking puts within that lag, so they are few |
| A new node got 0 MB in 100 s | A full disk made a replica unhealthy, and only whole groups gave anything away | Placement knows each node's room, and moves replicas off full ones |
| With values of 1.5 KB all deleted, the disks stayed full | A compaction was tried only if twice the size of all tables was free | It writes only what is alive, and the machine says how much that is |
| A gigabyte of deleted values stayed on an idle node | Deletes are too small to cause a compaction, and a snapshot keeps the old files until a new entry allows the next | A compaction follows when live data has shrunk by 15%. An idle leader commits an empty entry every 20 s, and a log that suits a larger state is cut |

`BadDiskTest.aPutThatWasLoggedAsTheSecondDiskFilledHoldsUpNoDelete`, `PlannersTest.fullNodesGiveReplicasToOneWithRoom` and two tests of `RocksEngineTest` show them.

We first let a full follower take every entry that was not yet committed. One that keeps up sees nearly all entries in that state, and would have used up its reserve. So it must also see that its peers lack room.

## Cost, and what is left

A compaction for deletes rewrites up to seven bytes of tables for each byte deleted. A node whose disk another program fills for a while loses its replicas to others, and gets them back later.

A full replica whose *live* keys and small values did not fit twice in the reserve could not compact until [0.4.0](#steps-whose-size-is-known).
Compacting range by range does not help, since the deletes must first pass through a whole level.

## Compacting file by file

We tried that too, on RocksDB alone, at an eighth of the product's sizes: 4 MiB memtables, 8 MiB files, and so a reserve of 64 MiB. Of 280,000 values of 1.5 KB every other one was deleted.
Every method took the tables from about 410 MiB to 203. The table has the most that they grew meanwhile, from one or two runs each.

| Method | Extra room | Largest input of one step |
|---|---|---|
| One compaction, as shipped | 130 MiB | |
| 64 key ranges in turn | 108 MiB | |
| Each file with deletes into the next level, cut into files of 1 MiB on the way | 133 MiB | 228 MiB |
| The same, cut into files of 64 KiB | 27 and 39 MiB | 192 and 228 MiB |

Only the last fits in the reserve, and nothing tells so beforehand. A step's input is the only bound on its output, and some steps still had three times the reserve, since a small file of deletes spans much of the level below.
In the product it is worse: the last snapshot links to each input until the next one. A step that overruns takes the room of the log, which deletes and elections need. **So it is not in the product.**

The test could be made to pass by a closer estimate, since its 3 MB fit once in the room that it has. That would only move the limit.

## Steps whose size is known

That trial had the answer in it: a step's input bounds its output, and RocksDB's list of tables gives the input beforehand. What it lacked was a way to make a step smaller.
A table can be compacted into its own level, which reads nothing else. `StepwiseCompaction` cuts a table of deletes into eight that way, until a piece and the tables under it fit in three quarters of the free room.
If not even a piece with two tables fits, it waits for the next snapshot to let the old files go. Tables are now an eighth of the reserve, so that they fit on a small disk too.

The collector of large values had the same limit, since it ran inside one compaction of all tables. By arithmetic, a node of the target's size has too many keys for that. It now rewrites each table in its place, as many at a time as fit.
RocksDB's own compactions are off while the disk is full, since they take no notice of the room.

`ReclaimerTest` replaces the test that was expected to fail. Its tables are over five times the reserve, it counts the files that a snapshot would keep, and it fails on the former code for both small and large values. We did not run this on a file system that is really full.
One block of deletes that spans more tables than fit stays where it is.
