# A rollback went unnoticed once the cluster had ended the groups that knew of it

We knew of it when we built [no deletion without proof](../no-deletion-without-proof.md), and the simulation showed it.

## How it showed

Machines go back to a snapshot without `relabel`, while one node is away with later writes. The cluster ends every group of that node, as it does after `gone-after` or a drain.
The node returns and sets its files aside, and the old values are still served.

## Cause

Only a running group can be reminded of an entry that it lacks. Of an ended group the plan kept at most a term, so files with lost writes looked like outdated ones.

## Fix

Before a node sets a replica aside, placement compares its last acknowledged entry with [the group's end](../the-ends-of-groups.md). If the end lacks it, placement commits a dispute, which only `disown` ends. That entry has the costs.

## Tests

In `RollbackStoriesTest`: `aGroupThatTheOtherHistoryGaveUpStopsTheCluster` and `aGroupThatRetiredWithoutTheWritesStopsTheCluster`. `groupsWhoseNodesOnlyCrashedDuringTheirFirstCopyStopNothing` guards against a false stop.
