# Empty storage nodes founded a new cluster beside the data

A model that reviewed storage suspected it, and one that tested the operator's procedures showed it. The controller lost its disk, and three empty spares came up 15 s before the nodes with data.
The running cache server followed the new cluster, and 100 of 100 keys read as absent. The nodes with the only copies advised wiping them.

## Cause

Empty controllers and `initial-storage` empty nodes are how every cluster begins. The controllers heeded nobody else.

## Options

| Option | Why, or why not |
|---|---|
| Found only on an explicit command | The only complete cure. It breaks every deployment's first start, and a script would run the command each time |
| Never found while a process of an earlier cluster is heard | The manual promises that cache servers follow a cluster that is created anew |
| Halt when a node with another cluster's data reports | One forgotten machine would stop production |
| **Wait for the storage nodes that a running cache server remembers** | Chosen. A cluster that is created anew on the same nodes starts as before |

A cache server that is turned away tells every controller the addresses in its last page of routes. The advice on a stranger's disk now warns before it says to wipe.
`WitnessTest.emptyNodesFoundNoClusterWhileACacheServerRemembersOthers` shows it.

## Cost, and what is left

To create a cluster anew on other or fewer nodes, the cache servers must be restarted. The controller's health says so.

If no cache server survived either, nothing that runs knows of the data. The old disks are not touched, so emptying the controllers and the spares brings the keys back.
The runbook gives the order in which to start. `FoundingTest` shows the case, and is expected to fail.

## Why the rest has no fix inside the cluster

A process acts on its folder, its settings and its messages. Here every folder that runs is empty, every message comes from such a process, and the settings are those of the manual's first start.
So each step that this run can take is one that a first start takes, and a rule that refuses one refuses both. Only an input that differs can help:

| Input | Why not |
|---|---|
| An operator's word at the first start | It works, and is the cure to take in a release that may break things. Every script, unit and container that creates a cluster would hang until it is changed |
| A setting that is removed after the first start | The default stays unsafe, or else it is the row above |
| A mark outside the data folder | It goes with the machine or the container, and it stops "Create the cluster anew" wherever it survives |
| Waiting longer before founding | The nodes with data can be down for longer, and every first start pays |
| Halting when the nodes with data return | The wrong answers have been given by then, and a stranger that takes a controller's address could stop any cluster |

## The attempt

We built the first row: empty controllers found nothing until `rangefence create` asks them to, and that word lapses after 3 s. It took one request, one command and one branch in `StorageNodeSurvey`.
We tried it on real processes, with one controller and one storage node. All were killed, the controller's folder was deleted, and an empty spare started before the node with data.

| | Without it | With it |
|---|---|---|
| The manual's first start | takes writes | took none in 40 s, and health said to run `create`. It took writes after that command |
| Beside the spare | 48 of 48 keys read as absent | no key read as absent in 45 s, and health said to start a node with data |
| Once the node with data was up, and after `recover` | not run | 48 of 48 keys were back |
| `FoundingTest` | fails | passes |

So it cures the bug, and it stops every script, unit and container that creates a cluster as the manuals of three releases say. **It is not in the product**, for that reason.
To take it, `cluster up`, the simulation, the audit and the tests that start nodes by hand must give the word too, and an empty PostgreSQL database needs the same rule.
