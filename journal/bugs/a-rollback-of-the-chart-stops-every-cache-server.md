# A rollback of the chart stopped every cache server

An independent test of [the chart's fix](an-upgrade-of-the-chart-takes-a-second-node.md) found four bugs in it, on a real control plane.

| How it showed | Cause | Fix |
|---|---|---|
| `helm rollback` to a revision of 0.4.0 deleted all cache servers and gateways at once | That chart has StatefulSets for them, so Helm deletes the Deployments. Only the way forward was guarded | `deploy/roll` marks whichever kind is present to be kept, and retires the other one pod at a time. Both ways share the code |
| The script never grew a full disk | It first waited for every pod, and a node with a full disk is not ready | It grows the claims first |
| It waited for good beside two pods that could not start | The budget refuses every eviction then | A pod whose node has not started is deleted, on condition that it is still as it was seen |
| It shrank a claim that had been enlarged by hand, or failed on it | It set every claim | It only enlarges |

## What we did not do

`unhealthyPodEvictionPolicy: AlwaysAllow` is one line. But a node that runs and is not ready may still vote, so `kubectl drain` could then take a group's second voter.
For the same reason the script still waits beside two such nodes. It names them, and the operator chooses.

The mark is not in the chart, because `helm uninstall` would then leave the Deployments. An upgrade or a rollback reads the mark from the live object, and an uninstall from the chart.

## Cost

After a rollback twice as many cache servers run until the script has. The chart of 0.4.0 replaces its own controllers and storage nodes as it always did.

## Tests

`deploy/test/test_on_control_plane.py` has one for each, and all four failed with the former script. The rollback also passed with Helm 3.
