# No deletion without proof

Status: current. It closes the case that [reminders from outside a group](reminders-from-outside-a-group.md) left open. [The ends of groups](the-ends-of-groups.md) later closed the first case under "What is left", and removed the last price.

## The problem

Data was destroyed on the word of a state that may itself have gone back in time. The controllers took "I do not know this group" for "it is obsolete", and the storage node obeyed without any check.
[A snapshot of running machines](bugs/a-live-snapshot-hides-two-histories.md), [nodes that joined after a snapshot](bugs/a-rollback-deletes-newer-nodes-replicas.md) and [a cluster created by mistake](bugs/a-mistaken-cluster-goes-on-beside-the-data.md) each showed it.

## The two rules

1. The node that deletes needs proof, and the proof is about the last entry that its replica knows was acknowledged. Without proof the replica stays, or its files are set aside if its group is gone.
2. A group that the controllers do not know is itself evidence of another history, and so are two groups with one position. Placement commits that, and the cluster stops until an operator chooses.

The earlier entry wanted each group to remember who had sent it tablets. That is not needed: an unknown group has nobody to remind, but it need not remind anybody.

## What proves that an ended group's writes live on

| Option | Why, or why not |
|---|---|
| The retirement is in the replica's own log | A node that was away for five minutes never has it, so each such outage would leave a replica's worth of files behind |
| Other groups have its tablets at later generations | Another history can move a tablet too. And a replica without a leader does not know its tablets, since it cannot replay its log |
| The plan keeps the retired group's whole ancestry | Exact. But controllers of 0.4.0 cannot read a new kind of entry, so it would have to wait for the end of an upgrade |
| **The plan keeps the term in which the group retired** | Chosen. With no leap between the replica's entry and that term, Raft has kept the entry. After a leap the files are set aside |

The plan stores this as a mark under the group's negated id. That is a trick, but marks already only rise, and 0.4.0 keeps them without reading them. So no format changes, and the rules hold from the first upgraded leader on.

## What counts as a dispute

| Option | Why, or why not |
|---|---|
| Any group that the plan lacks | Controllers that alone were restored lack groups too, and must adopt them unaided |
| Two reports that show one position in two groups | Reports are of different moments, so any move can look like that |
| An unknown group without a leader, while the known ones have every position | Tried, and too narrow: see below |
| **An unknown group with data and no leader** | Chosen. If it gets a leader and overlaps no other group, it is adopted and the dispute ends |
| **An overlap that the leaders confirm: one, the other, and the first again** | Chosen. A tablet never returns at its old generation, so both had it at one instant. It replaces the rule that silently dropped the older copy |
| **A cache server's mark for a group that no storage node has seen** | Chosen. Its mark alone is not enough, since an old plan also lacks groups that have come and gone |

`recover` used to end a thousand ids beyond those it had heard of. It now only skips them, unless the operator gave missing disks up. So nodes that it never heard still stop the cluster.

A dispute is committed, because one that lapses would bring the revoked grant back when the node that knows crashes. It therefore needs a command to end it, which is `disown`.

## What failed

We first only halted the controllers, as for a stopped group. On real processes every node named the cause, and all 24 revoked grants were still served. A halt ends hits, but a cache server without a lease reads on from storage, and here storage worked.
Storage nodes now hear of the dispute with their duties, and answer for no key. That also stops a cache server that cannot reach the controllers. A node keeps that in an empty file, for a restart while no controller answers.
The same mistake was in the older stop by a reminder: one group stopped, and the others, which had gone back with it, could still be read. They now stop for as long as that objection lasts.

We also first waited until the known groups had every position. With one added node, that node was a member of two old groups too, and brought them up to date. They then lacked the tablets that they had given to the unknown group, so no dispute began, and the third group served 12 old values.

We did not add a second check where the log's tail is cut. JRaft has dropped the entries from memory by then, and no leader beyond a leap gets that far without having confirmed the entry.

## The price

- One small synced file each second for each replica that takes writes.
- A replica is deleted one or two reports later, which is 0.2 to 0.4 s.
- One forgotten storage node stops a cluster that was created anew on purpose, until `disown`.
- Controllers that alone were restored stop all of storage, not just a part, while a group that they lack has no leader.
- The cluster also stops at a replica of a group that retired while its node was away, if the controllers have since lost all knowledge of that group.

## What is left

- If the rolled-back cluster has already ended every group in which a node has lost writes, the node sets its files aside and the cluster goes on. Keeping the ancestry of retired groups would close part of that.
- A follower that never heard that an entry was acknowledged cannot tell it from one that was not, and a crash can lose a second of what it heard.

## Tests

`custody.pml` fails without each part of the proof. `RollbackStoriesTest` runs the shipped placement and storage nodes in simulated time, and `PlantedBugsTest` beside it takes three rules out.
`RememberingReplicaTest` uses JRaft and real files, and `TwoHistoriesIT` real processes.
