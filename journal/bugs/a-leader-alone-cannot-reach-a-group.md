# A new leader that alone could not reach a storage group kept the lead

A review of the code found it, and `SilentGroupTest` showed it. That group's ranges got no new owners, so a dead owner's keys there took no writes.

## Cause

A leader gave way only when all of storage was silent to it.

## Fix

It also gives way once a group has been in doubt for 10 s, while most servers with ranges there report no trouble with it. That needed [reports for each group](a-stopped-group-hides-a-broken-server.md).
A group that has answered the leader once does not count, since its ranges can still move, and an election would put them in doubt.

## Cost

If no controller reaches the group, the lead passes on about every 12 s. If most of the group's owners are dead or silent, the leader stays until their leases end, and for good if none is left.

## Test

`SilentGroupTest.aDeadOwnersRangeIsTakenOverThoughTheLeaderAloneCannotReachItsGroup`.
