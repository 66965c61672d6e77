# A rollback of the chart could create a cluster

An independent test of 0.4.0 found three bugs with one cause, on a real Kubernetes control plane.

## How it showed

- If the finished job had been deleted, `helm rollback` to the first revision ran `create` again. On lost volumes that makes an empty cluster, which nobody asked for.
- If the job was still there, that rollback failed on Helm 3.
- After an uninstall, the kept job made the next install skip `create`, or fail.

## Cause

Creating a cluster is an operator's decision, made once. We had put it into the release, which describes a state that Helm may restore at any time.

## Fix

The release has no job. The chart's notes hold its manifest, and the operator pipes them to `kubectl create`. An install with `create=true` fails and says so. An upgrade ignores that value, since `--reuse-values` brings it along.

A hook would not do, since Argo CD runs install hooks at each sync.

## Cost

An install has one more step, and cannot use `--wait`. A first revision that 0.4.0's chart wrote still holds its job.

## Test

`test_no_revision_holds_a_job_that_a_rollback_or_a_sync_could_run`. The chart's other tests now create their clusters with the job in the notes.
