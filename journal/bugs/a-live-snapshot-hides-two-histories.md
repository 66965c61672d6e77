# A snapshot of running machines hides two histories

Found by an independent test. All disks went back to a snapshot that was taken while the cluster ran, and one node returned on its later disk. Its log was overwritten, every node was healthy, and 24 revoked grants were served.

A replica stored only the first acknowledged position after each leap of the term. We had reasoned that the leap names the history, and every test of ours took its snapshot of a stopped cluster, whose next start leaps.
A running cluster makes no leap after its snapshot, so both histories had the stored entry.

A replica now keeps the last position. It stores that within a second, at once after a quiet second, and when it stops. The file's format is the same. The cost is one small synced write a second for each busy replica.

A damaged replica had the same gap: it discarded its files once any leader committed without it. That leader [must now confirm the entry too](../no-deletion-without-proof.md).

Tests: `RememberingReplicaTest`, `TwoHistoriesIT.theAbandonedHistoryStopsIfTheSnapshotWasOfRunningMachines`, and `TwoHistoriesTest` and `custody.pml`, which both plant the old rule.
