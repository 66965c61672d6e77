# A retired group starts a false dispute after a recovery

Found by an independent test, on real processes. It came with [no deletion without proof](../no-deletion-without-proof.md).

## How it showed

A storage node died and was drained, so the newest group retired. Every node restarted, the controllers lost their disks, and `recover` rebuilt them.
When the dead node started on its folder, every key was out until `disown`, though nothing had gone back in time. No data was lost, and no answer was wrong.

## Cause

The record of the retirement went with the controllers. `Reconciler.finish` ended only the ids up to the highest that it heard, so the returning group was unknown, had data and had no leader.

## Fix

A node that joined after a snapshot looked just the same, so ending the higher ids would have traded an outage for stale reads.
The storage nodes now keep [the end of every group](../the-ends-of-groups.md), and a recovery ends just those groups. It no longer ends a lower id unseen either.

A group that 0.4.0 ended has no such record. It later got [a stand-in](a-group-without-an-end.md).

## Test

`RollbackStoriesTest.aNodeWhoseGroupsRetiredBeforeARecoveryStartsNoDispute`.
