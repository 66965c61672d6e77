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

A full replica whose *live* keys and small values do not fit twice in the reserve still cannot compact. Adding a node is the way out there.
Compacting range by range does not help, since the deletes must first pass through a whole level. A test that is expected to fail shows it.
