# A Helm chart, tested without Kubernetes

Status: current.

## The problem

A model that tried the product as a catalog's platform team found no image, no chart, and not even the word. With processes in place of pods it also found two traps. A first controller is never ready alone, so a default StatefulSet does not start. And a Java client kept a restarted pod's old address for 30 s.
We have no container engine, so whatever we ship is at best half tested.

## Creating the cluster

Nodes that have lost their disks look like new ones, so [only an operator's word creates a cluster](founding-on-a-word.md). A chart is a start script, which is just where that word must not live.

| Option | Why, or why not |
|---|---|
| A `post-install` hook | With `--wait`, Helm runs it once the pods are ready, and they are not ready before it. Argo CD runs such a hook at every sync |
| A job at every install | Flux installs again when a namespace has been deleted, volumes and all. That is the very case to stop at |
| A marker in a ConfigMap | It is lost with the namespace too |
| **A job at an install that has `--set create=true`** | A person types it once. Somebody can still keep it in a file, which the manual and the values warn of |

## Addresses

| Option | Why, or why not |
|---|---|
| Every node goes by its pod's name | A default JVM keeps a name's address for 30 s. In three runs of an earlier script, 485 to 702 reads failed in a quick roll |
| Every node goes by its address | Controllers are listed by address, and a node with a disk that shows up at a new address must first show that it is no copy |
| **Names for nodes with disks, addresses for cache servers** | Clients dial only cache servers, and learn their addresses from the map. Nodes look names up every 2 s |

That avoids the client's DNS cache, which [has its own cure](following-a-name.md).

## Zones

One StatefulSet for each zone would know its zone from the values. But each set rolls at its own pace, so an upgrade would stop three controllers at once. An init container could ask the API for its machine's label, at the price of a role for the whole Kubernetes cluster.
Since 1.35 a pod has that label itself, so the chart needs 1.35. We have that from Kubernetes's documentation, and have not seen it.

Different roles do roll at once when one value changes them all. The test does the same. For an upgrade the manual keeps the order of roles, with an image for each.

## The test

`deploy/test` reads the rendered manifests, and acts on the fields that the chart relies on: variables and their expansion, Secrets as links, claims with `lost+found`, probes, the order of starts, the grace period, and which pods a Service names. It gives each start a new loopback address, and the JVMs a hosts file.
Its first run used up the job's eleven tries before a controller listened, since `create` fails at once on a refused connection. The stand-in now waits between tries, as Kubernetes does.
It proves that our commands and probes fit together. It cannot show that Kubernetes accepts the manifests, since no schema of its API is at hand.
