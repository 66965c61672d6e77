# Repairs of storage that never ended

Found by the models that tested membership and disks, and by one that reviewed storage.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One new node with a wrong `advertise` stopped every repair, beside a sound spare | A node was up if it reported, and a recruit was never given up | Placement dials each node (`NodeProbes`). A new one joins only once it has been reached, and a recruit that is out of reach or full is dropped | `PlannersTest` |
| `drain` of a node too small for its replica never ended | JRaft waits for a learner for as long as it answers, and has no call to stop | Removing the learner holds back all messages to it, so JRaft gives up. Placement also asks for room first | `BadDiskTest.aLearnerThatCannotCatchUpCanBeRemoved` |
| A refill under load made six copies in 90 s | The log was kept only while a snapshot was lent, and cut before the peer had read it | Every voter keeps it while a peer is known to lack it (`Stragglers`), up to 16 times the usual | `SnapshotTest.aPeerThatIsCatchingUpIsKeptTheLogThatItLacksByTheNextLeaderToo` |
| Cutting 3,700 files of log held appends for 2.9 s | Each dropped file shifted the whole index | The index is shifted once half of it is dead | None: it is a matter of time alone. `SegmentLogTest` covers the index |
| With two forked snapshots, health said to start voters that were up | One message for two cases | It names the remedy. The fork itself needs a loss that an operator has accepted | None |

A missing value file is in [bugs/a-flipped-bit-gets-a-good-checksum.md](a-flipped-bit-gets-a-good-checksum.md).

The room could have gone into each node's report. But placement must dial the node anyway, so one question does both jobs.

## Cost

Placement asks each node once in 2 s, and a new node joins one round trip later.
A peer that stays behind can make each voter keep a log of 16 times the usual length, while its disk has room.
