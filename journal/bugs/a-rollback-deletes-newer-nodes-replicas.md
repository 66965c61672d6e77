# A rollback deletes the replicas of nodes that joined later

We knew of it, and an independent test showed its worst form. Three storage nodes joined after a snapshot, and the old machines went back to it. The new nodes had the only copies of some revocations. Revoked grants were served, and replicas on the new nodes were deleted.

The controllers ended any leaderless group that they did not know, and the nodes deleted it. An unknown group with a leader was adopted, and the older copy of each of its tablets was dropped, which mixed the two histories.

Both are now a dispute that stops the cluster, and a node deletes nothing without proof. [The design](../no-deletion-without-proof.md) has the options, the costs, and the first fix, which halted the controllers and still served the grants.

Tests: `RollbackStoriesTest`, for each subset of the newer nodes, and `TwoHistoriesIT.nodesThatJoinedAfterTheSnapshotStopItAndKeepTheirFiles`.
