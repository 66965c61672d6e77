# Empty storage nodes founded a new cluster beside the data

**Outdated.** A cluster is now [founded only on an operator's word](../founding-on-a-word.md), and both guesses below are gone. So are `FoundingTest` and `StrandedNodesTest`: `CreateIT` tests the new rule.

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

## When the old data turns up

We had not looked at what follows. On real processes, with 0.3.1, the node with the data came up 25 s before we asked: it alone answered 503. The new cluster's controller said
200, `status` showed no problem, nothing was logged, and 48 of 48 keys read as absent. The handshake turns such a node away, so no code above it ever saw the node.

But the node asks every second which cluster is at its controllers' addresses, and that question carries its id. It asks all of them only while it finds its own cluster at none.
`StrandedNodes` notes a storage node of another cluster that has asked for 5 s. The controller then answers 503 and logs an error, `status` names the node, and the alert for an operator fires.
No message changed, so it works for a node of an earlier release too.

In the same run that took 7.6 s from the node's start. The steps of "A cluster created by mistake" then saved the one key of the new cluster, and brought back 48 of 48.
`StrandedNodesTest` shows the report, and that a cluster which merely has one of a working cluster's addresses makes none.

The cost: a forgotten storage node keeps the controllers unready, and so holds up a rolling restart, until it is stopped. So does one of another cluster, while that has no controller at work and lists one of these addresses.

## What is still open, part by part

| Part | Can it be fixed? |
|---|---|
| The founding, and every answer until an old disk is heard | Not while the documented first start works: the two runs are the same to every process |
| A client that knew the old cluster, or a cache server that was cut off at the founding, follows the new one | Not while "Create the cluster anew" promises that they follow. They see the same ids at the same addresses in both cases, and have no data to show. They log a warning. `onlyClusterId` refuses instead |
| The answers after an old disk is heard | They could be refused, and **we chose not to**. The controllers hear the same after a restore from a backup, when a machine that was given up boots again, and when another cluster has lost its controllers and one of their addresses. In both the cluster is right, and one stray process would stop all of its keys. We did not build it |
