# A retired group starts a false dispute after a recovery

Status: open. Found by an independent test, on real processes. It came with [no deletion without proof](../no-deletion-without-proof.md).

## How it showed

A storage node died and was drained, so the newest group retired. Every node restarted, the controllers lost their disks, and `recover` rebuilt them.
When the dead node started on its folder, every key was out until `disown`, though nothing had gone back in time. No data was lost, and no answer was wrong.

## Cause

The record of the retirement went with the controllers. `Reconciler.finish` ends only the ids up to the highest that it heard, so the returning group is unknown, has data and has no leader.

## Why it is open

A node that joined after a snapshot looks just the same, and must stop the cluster (`RollbackStoriesTest.alsoAfterARecoveryThatDidNotHearThem`). Ending the higher ids, as `recover` once did, would trade an outage for stale reads.
A fix needs the retirement on record in storage, such as in the groups that took the tablets. That changes a format, and was not tried.

## Test

`RollbackStoriesTest.aNodeWhoseGroupsRetiredBeforeARecoveryStartsNoDispute`, which is expected to fail.
