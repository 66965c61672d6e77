# A test of rot relied on its leader staying

Status: fixed, in the tests. The system did nothing wrong.

**Found by** CI, which refused ff962eb8 after the same commit had passed a full run. `SnapshotTest.rotThatAnEarlierReleaseSummedIsNotPassedOn` waited a minute "for a new copy", while all three replicas were well.

**Cause.** The test rots a file of the leader, and expects that leader to find out when it lends the file. If the group elects the sound replica first, that one lends its own file, and nobody reads the rotten one.
The class ran six groups side by side on two cores, which were full for 22 s of that run.

Sixty repeats on two cores all passed. We then stopped the JVM for 1.1 s every few seconds, and 34 of 60 failed with CI's message. In each of those the new replica had its files from the sound one. CI's own log was not kept, so this is the likeliest cause and no proof.

**The same stalls, on every class with real groups,** showed four more tests that took something for granted.

| Test | What it took for granted | Now |
|---|---|---|
| The tests of rot, and those that stick in a copy | The leader stays | `TestGroup.holdTheLead` loses the rivals' requests for votes, so the same node wins again |
| Those of rot, again | A replica gets its proof to discard its files within 4 s | The test's machine checks a file that it once found rotten each time it opens |
| `aReplicaWithNoRoomForTwoCopiesGivesUpItsOldOne` | Three snapshots drop the log. We think that the first can be of an earlier entry | `outrunTheLog` waits for a snapshot of a later entry, and then for two more |
| `SwapTest` | The term lasts until the joint entry leaves | It holds the lead, and asks again |
| `aNewcomerThatBorrowedAnOlderSnapshotGetsNoVoteWhileItIsBehind` | No election follows the hand-over | Its election timeout is 6 s. This one is not held: its lender must stay deaf to appends, and so can join no later term |

The classes with real groups also own four cores now.

**Noticed and left.** A replica that finds damage but gets no proof in 4 s opens its files again, and forgets the damage. The next read of that file, or the scrub ten minutes later, finds it again. To stay down would cost the group its majority while a peer is away.

**Cost.** None for users.
