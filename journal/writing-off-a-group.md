# Writing off a storage group

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: tests (`LostGroupStoriesTest`, `LostGroupIT`), and reasoning. There is no Spin model of it.

## The problem

We wiped three of six storage nodes. The other groups still took writes, but `backup` refused, since a view had to cover every position. The runbook's last step, to empty the
controllers and run `recover`, then never ended, since a recovery needs every group, and it took the surviving keys out too. The only way on was a restore of everything
into a new cluster. With 100 groups, losing 1% of the data would cost everyone's writes since the last backup.

## Where the restored keys go in

| Option | Why, or why not |
|---|---|
| Found empty tablets, and restore through the cache with "if absent" | For minutes every lost key reads as absent, which opens a deny list. A revocation in that time deletes nothing, and the restore then brings the grant back. |
| Restore the whole cluster | Hours with everything down. |
| **Fill the tablets before they serve, by the steps of a tablet's move** | A tablet that is arriving already answers nothing, takes repeated and reordered pages, and refuses them once it serves. Storage's log got no new command. We chose this. |

The tablets go to the surviving groups in turn, and not to a new group. A new group needs three nodes with room that are all up, and would take the whole restore alone.
Placement makes its usual new group afterwards, and evens out the weights.

## How the caches forget

An owner's entries are the latest values, and its hits stay right for as long as nothing else answers there. They must end before the first restored value is read.

| Option | Why, or why not |
|---|---|
| The controllers' recovery (I6) | It exists, but takes every key out for 15 s, and leaves every cache cold. |
| Expire the owners' leases | At any size, nearly every server owns some lost position. |
| Take the ranges away in the log, and wait out the longest lease | It rests on a timer, and would be unsafe if it ever met a tablet that serves. |
| **Ask for an ordinary release, to nobody** | It recalls read leases, and expires a server that does not answer. No tenure can begin until an install succeeds, so nothing has to hold the ranges back. We chose this. |

## Disks that return

A store keeps its routes for as long as they work. If the three disks return while the controllers are away, they elect a leader, and an idle store would read old values from it.
Deleting the replicas does not prevent that. So the witnesses' promise (G11) is used with the highest possible term, and placement keeps that mark for good.
That term must never reach Raft, which would try to climb to it: placement refuses such a replica's question, and a leader ignores the promise.

A cache server that is cut off from the controllers for the whole procedure makes no promise. If the lost disks return on its side of the cut, it can serve old values. The manual says so.

## What we noticed on the way

- The directory lags. A tablet may have gone to the lost group just before the loss, with the directory still naming its sender. So a tablet also counts as lost if no survivor has it or is receiving it.
- Two runs must not both bring a tablet to life. Placement's log picks the heir once, and each run fills under a generation of its own, so the heir's log lets only the later one finish.
- A backup with a hole must not record the lost keys as deleted, nor drop old layers there to save room. They are the only copy.

## What is left

- `export` still stops at a lost position.
- A run that stops starts its unfinished tablets afresh.
- The loss of a group and of the controllers together needs a new cluster.
