# Nodes of another history that start first are adopted

Status: open. Found by a review of the code.

## How it showed

A cluster goes back to a snapshot without `relabel`, and takes writes while the nodes that joined after the snapshot are down. Later those nodes start while the cluster's own storage nodes are down.
Their groups are adopted, and storage answers with values that the cluster has since overwritten. The cluster stops only when its own nodes return.

## Cause

`AdoptionPlanner.mayBeContested` holds an unknown group back only if a group that the directory has in its place is starting, or if the unknown group was already on record as a stranger. A group whose nodes are all down holds nothing back.

## Why it is open

Controllers that alone were restored, from before every storage node was replaced, see just the same and must adopt the groups. Waiting until the silent nodes count as gone would only delay the stale reads, and a clock would decide whether an answer is right.
A fix needs proof that the silent group gave the tablet away in its own latest history, or an operator's word. Neither was tried.

## Test

`RollbackStoriesTest.newerNodesThatStartFirstServeNothingThatTheClusterHasOverwritten`, which is expected to fail.
