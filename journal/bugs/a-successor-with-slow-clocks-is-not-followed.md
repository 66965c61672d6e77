# A new cluster whose clocks were behind was not followed

This was fixed in part as below, and wholly in 0.5.0, when [the founder's address](a-client-follows-an-empty-cluster.md) replaced both tests of time.

## How it showed

A model that read the code found it, and `ClusterTrackerTest` then showed it. If the new controllers' clocks were behind the old ones' by more than the re-creation took, running clients and cache servers refused the new cluster until they were restarted.

## Cause

A successor is a cluster that was founded after ours was last at work ([which-cluster-is-this.md](../which-cluster-is-this.md)). The two times came from two clusters' wall clocks.

## Fix

A second test compares durations. A cluster's sign of life less its founding time is its age, by its own clocks. If that is less than the time since this process last heard its own cluster at work, by this process's clock, it is a successor.
No message changed.

- The sign must be seen to rise at one node, or a cluster that stopped while young would look young for ever.
- A tenth is taken off for drift, or a contemporary would pass after a long enough silence.
- Three seconds are taken off for the sign's way from node to node. So this test cannot replace the first, which decides re-creations that take a second.

## Tests

`ClusterTrackerTest`: a successor and a contemporary with clocks an hour behind, and a contemporary that has stopped.

## What is left

A successor with slow clocks that is founded within about 8 s of the old cluster's end is not followed. Its test is marked as expected to fail. Telling it from a contemporary needs ages in the messages themselves.

Today's messages cannot tell them apart. A successor founded just after our last sign, whose own sign is fresh, gives the same answers as a contemporary founded 3 s before, whose sign took 3 s to reach the node.
Exact ages would have to be kept by monotonic clocks through every node that relays a sign, for both clusters, in the one protocol that clients of all releases share. That was not built: a mistake there reads another cluster's data, while this one ends with a restart, and waiting 10 s avoids it.
