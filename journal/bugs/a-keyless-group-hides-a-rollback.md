# A group without keys hid a rollback until `gone-after`

We knew of it, and the simulation showed it. A snapshot has new groups from before they got keys. The machines go back to it, and one node of those groups returns with later writes. The old values were served until the other two counted as gone.

The plan knew the group, so it was no stranger. It had no leader, so it claimed no keys. And a replica was examined only once its group had ended.

Placement now asks each replica of such a group for its last acknowledged entry, and commits a dispute if that is beyond the plan's mark (`KeylessGroups`).
We first meant to end the group at once. But the mark lags by up to half a second, so a crash of all nodes at the end of a drain would have needed `disown`. This dispute therefore ends when the group gets a leader that agrees with the directory.

The cost: after such a crash the cluster can stop until that group's nodes are up. A node of an earlier build of 0.4.1 closes the link at the new question.
By our reading, a witness that never restarted can raise the plan's mark first, and the replica then passes. We have not tried that.

Test: `RollbackStoriesTest.oneNodeOfAGroupThatTheSnapshotHasWithoutKeysStopsTheClusterAtOnceAndForGood`, with a planted bug in `PlantedBugsTest` and in `custody.pml`.

## A witness that comes first

In 0.6.0 we tried it, and it was so: a cache server that had not restarted raised the plan's mark, and the returning replica passed.

We first asked the replica which tablets it has, which needs no mark. That failed in the story, since a replica with no leader has applied only what its last snapshot holds.
Now the witness's report itself counts. Placement notes each group whose mark a witness raises, and forgets that once the group has keys or a leader. If it has neither, the dispute begins, even before any of its replicas is back.

The note is in the leader's memory until the other groups have leaders. Committing it at once would stop the cluster at each ordinary move to a new group.

Test: `RollbackStoriesTest.soItDoesThoughARunningCacheServerHasToldThePlanOfThatGroupsWrites`, with a planted bug in `PlantedBugsTest`.
