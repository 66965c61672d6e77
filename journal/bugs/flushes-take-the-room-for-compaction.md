# Deletes free no room once flushes have taken the reserve

Status: tried and failed. Test: `ReclaimerTest.deletesFreeRoomThoughFlushesHaveTakenMostOfTheReserve`, which is expected to fail.

**Found by** running the script of [an earlier bug](full-disks-have-no-way-out.md) again. Three nodes fill disks of 240 MB with small values, and then the keys are deleted.
In 2 of 7 runs every put was still refused 50 s later. With 8% of the keys left, 1 of 6 runs ended so, and two more left one node full. Nothing was lost.

**Wrong guess.** We suspected [our change to the compaction in steps](deletes-are-overlooked-after-a-restart.md). But 0.4.0 also left one node full, in 2 of 9 runs, though it always took puts again. That is too few runs to tell the builds apart.

**Cause, as far as we traced it.** The stuck nodes had 6 to 16 MB of their reserve of 24 MB left, and their dead tables were untouched. The smallest step needs two tables of 4 MB in three quarters of the free room. We think that the three groups' memtables had been flushed into the reserve.
A reserve is a tenth of a small disk, and 512 MiB from 5 GiB on. We did not try a larger disk.

**What we tried.** Over half of each stuck disk was Raft's logs, since no write came to bring the next cut about. So we had a full replica cut its log twice, and delete its spare files.
The logs shrank from 40 MB to 4 MB. But that happened while the disk filled, so twice as many keys fitted, and two of three runs were stuck as before, with no log left to give. We left it out.

Cutting the lower tables smaller does not help either, since not even one fits. The next thing to try is to count the memtables as used room.

**The way out** is a larger disk or another node.
