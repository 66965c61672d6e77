# An upgrade of the chart took a second node away

An independent test found this on a real Kubernetes control plane, along with two smaller bugs.

| How it showed | Cause | Fix |
|---|---|---|
| With pod 0 down, `helm upgrade` deleted pod 2, and left one storage node and one controller of three | A StatefulSet whose pods start together rolls without looking at lower pods, and heeds no disruption budget | The sets are `OnDelete`. `deploy/roll` replaces pods by eviction, which the budget refuses while another is down |
| Raising `storage.disk` failed the upgrade | Kubernetes refuses any change to a set's claim template | The chart keeps the size that the set has, and `deploy/roll` resizes the claims |
| By reading: a cache server or gateway on an unreachable machine was not replaced | A StatefulSet waits for the pod's end | Both are Deployments |

## Options

| Option | Verdict |
|---|---|
| `OrderedReady` | No node is ready until most of its peers run, so nothing would start. The field cannot be changed either |
| `maxUnavailable: 1` | It needs a feature gate that is off by default |
| Fail the upgrade if a pod is down | A pod can go down during the roll, and no upgrade could mend a bad image |
| A hook that evicts | It would keep `helm upgrade` as the only step, but needs a service account, and an image with a shell and a client of Kubernetes |
| Make the claims part of the release | A rollback would shrink them, and a sync that prunes could delete data |

## What failed

`rollingUpdate: null` in the template did not take a set of 0.4.0 to `OnDelete`. Helm 4 applies on the server, which keeps the default that Kubernetes had added, and then refuses the set.
Helm would also have deleted the old sets of cache servers and gateways with all their pods. So `deploy/roll` prepares a release of 0.4.0, the chart refuses the upgrade until it has, and the next run retires the old pods one at a time.

## Cost

Each upgrade has a second step. Where the chart is rendered without a cluster, as by Argo CD, it cannot look up the first size, so raising `disk` still fails there.
A cache server gets a new name with each pod, so `status` lists one that died for an hour. CI installs 650 MB more.

## Tests

`deploy/test/test_on_control_plane.py`, on the API server and controllers of Kubernetes 1.34.
