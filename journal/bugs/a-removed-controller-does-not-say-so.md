# A removed controller did not say so

A test on separate machines saw it. The controller logged "without a leader", and its health said "no controller leads", beside a cluster that worked.

## Cause

Raft only stops talking to a removed member.

## Fix

A controller with no leader asks the others once a second for the cluster's sign of life, which lists the controllers. If a new sign leaves it out, its log and its health say that it was removed.
Its own list of voters would not do, since it may have been down when it was removed.

## Cost

One small call a second to each other controller, while there is no leader. A controller that knows nothing of the present leader still cannot tell.

## Test

`RemovedControllerTest`.
