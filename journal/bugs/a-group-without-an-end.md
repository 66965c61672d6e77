# A group that 0.4.0 ended stopped a sound cluster, or hid a rollback

A review of the code suspected the false stop. We showed it on real processes, and an independent test found two more ways to it. We had known of the hidden rollback.

## How it showed

- The controllers are on 0.4.1 and storage on 0.4.0. One node is down, the others restart together, and a drain or `gone-after` ends one of its groups. When it returns after the upgrade, the cluster stops for "two histories".
- After `recover`, the same stop came from a node with a replica of any group that 0.4.0 had ended, or from a cache server that had once used such a group.
- If the controllers were on 0.4.0 too, the replica was set aside unexamined, even after a real rollback.

## Cause

Release 0.4.0 keeps no [end](../the-ends-of-groups.md). Placement recorded such a group as retired all the same, and took the missing end for one that lacked the replica's writes. A recovery forgot the group altogether.

## Fix

Placement gives each ended group without an end a *stand-in*, which the storage nodes keep like an end, so it outlasts a recovery. It holds the ancestry of the controllers' log.
A group goes back unnoticed only if the controllers do, and every storage node, of 0.4.0 too, remembers an entry of their log. A node now keeps the entry that it had when its replicas last worked (`AwaySince`). If the stand-in has leapt since that entry, the cluster stops.

| Option | Why, or why not |
|---|---|
| Let every replica without an end pass | Our first plan. A test that we expected to fail passed before it: the false stop had also been catching real rollbacks |
| Keep a retired group running until its leader is upgraded | No drain would end during an upgrade |
| Compare the replica's keys with the cluster's | Old deletes are forgotten, and a replica without a leader cannot replay its log |
| **Ask the controllers' log** | Chosen. No message changes |

A group that an operator has given up or disowned gets an empty stand-in. An independent test had found that a cache server which remembered one stopped the next recovery.

We found a like mistake nearby. After a recovery the plan did not say which groups had ends, so a new leader let a replica pass if it asked before the ends were heard. The recovery now records that.

## The first rule let a rollback pass

It stopped only if the controllers' log had lost the node's entry. But the controllers commit nothing for a write, so an idle log loses nothing in a rollback.
Every log and end is then as after a power cut of all machines. Only the group's own log could tell the two apart, and 0.4.0 has deleted it. So there is no exact rule, and we chose the stop.

We weighed a stop only if the node's entry is the last before the leap. That spares most sound clusters, but passes a node that had missed the controllers' last entry before the snapshot.

## A stand-in took the place of a real end

A review of the code suspected it, and the simulation showed it. A new leader that heard no group's leader took all ends for gathered, and made a stand-in for a retired group.
A replica that asked before the real end was heard was then judged by the stand-in, and set aside with its lost writes. The leader now first waits until leaders have every position.

## Cost, and what is left

A node writes one small file when a replica starts or stops working.

- If all controllers restart together while the node is away, and before the stand-in is made, its return stops a sound cluster until `disown`. With one controller, any restart does that.
- By our reading, clocks that were set back can hide a rollback.
- If the controllers are lost before any upgraded storage node has the stand-in, no disk knows of the group, and the stop remains. A node that was away during a recovery on 0.4.0 can now cause it too, since its entry is of the log before.

## Tests

`UpgradeStoriesTest`, `RollbackStoriesTest.aGroupThatAFormerReleaseRetiredStopsTheCluster` and the cases beside it, `anEndedGroupStopsTheClusterWhileEveryNodeThatHasTheEndIsDown`, and `custody.pml` with `FORMER`. Two tests of `UpgradeStoriesTest` are expected to fail, for the stops that are left.
Four of its stories used to restart all controllers while the node was down. They no longer do, and one of those two tests does.
