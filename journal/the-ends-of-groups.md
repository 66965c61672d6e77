# The storage nodes keep the end of every group

Status: current. It closes the cases that [no deletion without proof](no-deletion-without-proof.md) left open.

## The problem

Three bugs asked the same question: what became of a group that does not answer?

| Who asks | The harmless case | Its double |
|---|---|---|
| A plan hears a new group with a silent group's tablets | The plan is old, and the silent group retired | [The silent group went back to a snapshot, and took writes](bugs/newer-nodes-that-start-first-are-adopted.md) |
| A node returns with a replica of an ended group | The node was only away | [The group went back before it ended](bugs/an-ended-group-hides-a-rollback.md) |
| A rebuilt plan hears a replica of an unknown group | [The group retired](bugs/a-retired-group-starts-a-false-dispute.md) | Its nodes joined after a snapshot |

Each pair looks alike, so each earlier rule chose either stale reads or a needless stop.

## The decision

An *end* is the ancestry of a group's log at the time that it ended: the last entry before each leap of the term. It answers all three questions.
A plan may take it for proof of a hand-over if it has the plan's own mark of that group. A replica is harmless if the end has its last acknowledged entry.

| Where to keep it | Why, or why not |
|---|---|
| Nowhere: stop whenever files would be set aside | A power cut after which one node stays down for five minutes would stop the cluster when that node returns |
| Only the group's last position | A rollback also leads to a later term, so only the entry before each leap tells |
| In the plan | Two of the three questions are asked by a plan that has lost it |
| In the logs of the groups that took the tablets | The best place, since it would go back in time with the data. But replicas of 0.4.0 cannot apply a new command, and tablets move on |
| **In a file on every storage node** | Chosen. 0.4.0 ignores the file. A node without replicas forgets the ends, since nothing would show which history it is from |

A group that ends without a leader has no ancestry to give. Its end is the plan's mark of it, which covers one era.

## What failed

- We first had each replica pass the end on just before it was deleted. A test stopped the drained nodes as soon as storage had settled, and the end was lost. Placement now waits until every leader has it.
- While it waited, it ordered the retirement again and again, so that the group was always busy and never ended.
- Replicas noted every entry as acknowledged, those of a first copy too. By our reading, new nodes that crashed during that copy would have stopped the cluster on their return. A group without tablets now notes none.

## The price

- Each storage node sends five more small messages a second. A retirement takes a few more of them.
- If a sender loses its leader just as a move ends that took over 5 s, the directory names the sender until it answers. New readers cannot find that tablet meanwhile.
- `recover` now ends only the groups whose end it hears. A replica of a group that 0.4.0 ended stops a recovered cluster until `disown`.
- A group that ends without a leader can cause such a stop too, if the plan's mark lags behind its last hand-over, or a node was away since an earlier era.

## What is left

- A group that 0.4.0 ended has no end, and later got [a stand-in](bugs/a-group-without-an-end.md).
- Only the group that the directory names is asked for a hand-over. If it had just passed the tablet to a third group, which fell silent before placement heard of that, another history's claim passes until the third answers.
- A lone replica of a group that the plan has, without tablets or a leader, waited for `gone-after`. [It no longer does](bugs/a-keyless-group-hides-a-rollback.md).

## Tests

`hand-overs.pml` and `custody.pml`, with six planted bugs. `RollbackStoriesTest` has each case and its double, `OldPlanStoriesTest` passes unchanged, and `PlantedBugsTest` takes three of the rules out.
