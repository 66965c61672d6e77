# A rollback of the chart stopped every cache server

An independent test of [the chart's fix](an-upgrade-of-the-chart-takes-a-second-node.md) found four bugs in it, on a real control plane.

| How it showed | Cause | Fix |
|---|---|---|
| `helm rollback` to a revision of 0.4.0 deleted all cache servers and gateways at once | That chart has StatefulSets for them, so Helm deletes the Deployments. Only the way forward was guarded | `deploy/roll` marks whichever kind is present to be kept, and retires the other one pod at a time. Both ways share the code |
| The script never grew a full disk | It first waited for every pod, and a node with a full disk is not ready | It grows the claims first |
| It waited for good beside two pods that could not start | The budget refuses every eviction then | A pod whose node has not started is deleted, on condition that it is still as it was seen |
| It shrank a claim that had been enlarged by hand, or failed on it | It set every claim | It only enlarges |

## What failed

The first fix scaled the former set down by one at a time, as before. Another independent test stopped the script half way and rolled back. Helm failed on the set that it no longer knew, and the next run took that set's count, zero, for the wish. It retired every cache server and exited with 0.
The script now scales nothing. It deletes the former set or Deployment at once, leaves its pods, and deletes those one at a time. Helm can make the set anew at any moment, and it adopts them.

The same test found that Helm 3's rollback took `OnDelete` off the sets with disks, so a second node could go. The chart now leaves that field alone where the script has set it.

One case stays. Before the script has begun, Helm 3 refuses the first rollback, since the kept sets are not in its manifest. No pod stops, and the second try works. A fix would keep those sets in the manifest of the first upgrade, where Helm would make them anew after the script has retired them. We did not try it.
CI has only Helm 4, so `test_helm_3_could_roll_back_before_the_roll` checks what Helm 3 needs of the two manifests, and is expected to fail. It names `shop-cache`, as Helm 3 itself does.

## What we did not do

`unhealthyPodEvictionPolicy: AlwaysAllow` is one line. But a node that runs and is not ready may still vote, so `kubectl drain` could then take a group's second voter.
For the same reason the script still waits beside two such nodes. It names them, and the operator chooses.

The mark is not in the chart, because `helm uninstall` would then leave the Deployments. An upgrade or a rollback reads the mark from the live object, and an uninstall from the chart.

## Cost

After a rollback twice as many cache servers run until the script has. A former pod that is lost meanwhile is not replaced.

## Tests

`deploy/test/test_on_control_plane.py` has one for each, and one for a rollback half way. Each failed before its fix. Both rollbacks also passed with Helm 3.
