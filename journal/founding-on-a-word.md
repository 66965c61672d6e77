# A cluster is founded only on an operator's word

## The problem

Nodes that have lost their disks, or started before the disks were mounted, are in every way like nodes at their first start. They founded a cluster, and said that every key was absent.
For a permission cache that is a wrong answer: a denial is gone. [An earlier entry](bugs/empty-nodes-found-a-cluster-beside-the-data.md) proves that no rule inside the cluster can tell the two apart, built the cure, and left it out to spare start scripts.
A study of 0.3.2 found a second form on real processes: nodes that were started for a restore answered "absent" until the restore began, and a running gateway followed them after 6 s.

## What was built

`rangefence create` sends one request. The leader's next look at storage uses it if that look finds nothing, and forgets it either way. One log entry then gives the cluster its id, and says whether it is closed.
`cluster up` gives the word only for a folder that it makes itself.

| Question | Options | Chosen, and why |
|---|---|---|
| How long does the word last? | Until it is used; for 3 s, as in the first attempt; for one look | One look. A word that is kept founds a cluster long after its command has failed, and 3 s is a guess. The command repeats the word while it runs. `founding.pml` catches a kept word |
| What does `create` do on a cluster that exists? | Succeed; fail | It fails. If it succeeded, scripts would run it at every start, and the bug would be back. The request itself can be repeated, so the command asks first |
| How does a tool ask whether there is a cluster? | A new request; a new reply to the request for the status | The reply. Controllers of 0.3.2 answer that request too, so one program can start either release |
| Are waiting controllers ready? | 503; 200 with a note | 200. A deployment may run `create` only once its controllers are ready. Every other node answers 503, and the alert for an operator fires |
| When is PostgreSQL's schema made? | On the word; at the first controller's start, as before | As before. Empty tables serve nothing, since a cache server gets its id and ranges from the controllers. It also keeps a wrong address or password an error at the start |

Two guesses went, with their tests: the controllers' wait for storage nodes that a cache server remembered, and their report of stranded nodes. The second also kept healthy controllers unready for one forgotten machine.
The message of the first is still decoded, since cache servers of 0.3.2 send it during an upgrade.

## Tests

- `CreateIT` runs real processes on both stores.
- In `DiskDisastersTest`, every node starts without its disk while clients go on reading, and the disks then come back. In half of the seeds an operator has asked for a cluster and given up before storage started. With the check for the word taken out, a client reads a key as absent.
- `founding.pml` has two planted bugs for it.

The extra request shifted the random streams of all seeded tests. One of them failed, `FallbackTest.everyRangeOfAnInterruptedDrain...`, and we first suspected the founding.
The test killed the controllers at a random moment within a round trip of a message, and in 1 of 12 seeds the drain had finished by then, so nothing was interrupted. It now holds that message.
The scenario `recreated` and the audit's deployment were adapted: they give the word, and check that nothing is served before it.

## What is left

An operator can still run `create` while the nodes with the data are down. That is now a decision and not an accident, and the manual says how to undo it.

Controllers that are all rolled back to the few seconds between the word and their first grant, beside empty storage, finish that founding again. Every disk then equals an earlier true state, which the promises assume away.

## A first start that fails

At first `cluster up` gave the word only when it made the folder. After a wrong database password, the folder existed and the same command could never succeed, which `StoreFromEnvironmentIT` showed.
Deleting the folder on failure would lose the logs that the error points to. A file that is written with the folder and deleted at the founding would outlive a `create` by hand, and could found a cluster on wiped disks.
So the failed start writes the file, after it has ended every node, and any start of a node deletes it. While it exists, nobody has used the folder.
