# Nodes of another history that start first are adopted

Found by a review of the code.

## How it showed

A cluster goes back to a snapshot without `relabel`, and takes writes while the nodes that joined after the snapshot are down. Later those nodes start while the cluster's own storage nodes are down.
Their groups are adopted, and storage answers with values that the cluster has since overwritten. The cluster stops only when its own nodes return.

An independent test then showed a worse form on real processes. The cluster had stopped for two histories, and went on by itself after `gone-after`, with 31 of 48 revoked grants served.

## Cause

`AdoptionPlanner` held an unknown group back only while the group that the directory had in its place was starting, or did not count as gone. Adoption ended the dispute.

We found the same mistake in two more places:

- The directory took any later generation from a group that the plan had. If the snapshot had the new groups without tablets, no adoption was needed for stale reads.
- A disputed group without routes could be ended for its silence, which also ended its dispute.

## Fix

`HandOvers` has the one rule for adoption and for routes: the former owner must say that it lacks the tablet, or have [an end on record](../the-ends-of-groups.md). An unknown group without that proof starts a dispute. A rival is never ended but by `disown`.
Since the other history's groups no longer enter the directory, `disown` now works in cases that needed `relabel`.

We first meant to ask an operator whenever a former owner was silent. Controllers that alone went back to before a drain would then have needed `recover --without-missing`.

## Tests

In `RollbackStoriesTest`: `newerNodesThatStartFirstServeNothingThatTheClusterHasOverwritten`, the two cases after it, and `noTimerEndsADisputeWhileTheClustersOwnNodesAreDown`.
