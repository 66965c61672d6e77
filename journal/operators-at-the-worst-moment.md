# Operators at the worst moment

## The problem

Hours of `chaos` found no wrong answer in 0.1.0, and yet a few commands by hand lost acknowledged writes. `chaos` did wipe
disks and put old copies back. But it struck one node at a time and waited for health, so a peer that knew better was always
there. A loss needs an arrangement: the nodes that are up make a majority, and none of them has the newest writes.

## What the scenario needed

| Need | Options | Chosen |
|---|---|---|
| Two processes under one name | New ports, which `chaos` would use up; or new loopback hosts | Hosts: 127.0.0.N with the same ports |
| A rollback that keeps inodes | A snapshotting file system, which needs root; or hard links | A link to each file for its inode, and a copy for its bytes |
| Another cluster at a node's address | Starting it on our ports; or pointing the proxy at it | The proxy, which can point back |
| Promise 4 with no majority | Episodes shorter than 30 s; or a mark in the history | A *repair* event, from which the 30 s count, as the promise says |
| A cluster that is wiped on purpose | A second history; or a cut in the one | A cut. Clients live through it, and what they observe before the new cluster's first commit is left out |

The proxy knows a caller by its name alone, so it cannot cut one twin and not the other. Episodes pause one of them instead, or
cut the two other nodes apart.

## What it found in 0.1.0

These episodes were played alone on 3da36f2, with seed 1. The rolled-back ones did not yet crash the other roles.

| Episode | Result |
|---|---|
| `storage-replaced` | Writes lost on 79 keys, 182 keys not linearizable. The uninformed node said "up". |
| `storage-rolled-back` | Writes lost on 127 keys. The rolled-back node said "up". |
| `all-controllers-restored` | Promises 1 and 2 broken. |
| `controller-founder` | Two leaders, both "up". The history showed no stale read. |
| `storage-founder` | Promises 1 and 2 broken. |
| `leader-removes-itself` | The old leader confirmed its lead for 39 requests after its successor had. |
| `stranger` | Each cluster read and wrote the other's data: 641 keys not linearizable. |
| `recreated` | Old clients took copies from the old cluster for current on 18 keys, and could never write again. |
| `storage-leader-cut` | Out for all of the 71 s that the cut lasted. |
| `storage-readdressed` | No group formed again in 2.5 minutes. |
| `controller-rolled-back` | A cache server stopped on a broken invariant. |
| `controller-replaced` | The successor never became ready again. |
| `storage-twins`, `dead-and-restarted` | Passed. |

It also found two faults that nobody had reported. A node on an empty folder said "up" before it had opened any replica. And
`controllers remove` could return while the placement group still counted the node, so that wiping it stopped that group for good.

## Episodes that passed at first, and should not have

A scenario that passes on code which is known to be broken is wrong. Four did, in whole or in part.

- **Restored controllers.** The first version restarted only the cache servers after the copy. Three servers then got their tokens
  in another order the second time, and no version repeated. Now the whole cluster starts twice from the same disks, with one cache server.
- **The storage founder** did lead alone, as its log showed, but no cache server asked it, since each knew the real leader. Now one
  cache server is on the founder's side of the cut.
- **The re-created cluster** showed the outage, but no stale read: a client that keeps reading replaces its copy before a version can
  repeat. Now old clients leave 60 keys alone until a new one has written each up to its old version.
- **Self-removal** needs the cut to fall between the second entry of the change and its acknowledgement, which is well under a
  millisecond. Delaying the successor's answers by 400 ms widens that. The first try waited for a list of controllers that never changes,
  and the second cut during the first entry.

So the verdict on self-removal is a direct question to both controllers. A stale read would also need an owner that hears
only the old leader, during the 0.4 s by which its lead outlasts a lease's margin.

## What it found in the new rules

| Episode | Finding |
|---|---|
| `storage-replaced` | The woken process and its restarting successor each won the name in some groups, so neither was ever ready. |
| `recreated` | On a machine with a load average of 120, founders deposed each other by claims for 11 s, and writes were out for 52 s. |
| `controller-rolled-back` | The two controllers with old logs elected a leader, which overwrote the newest log when that returned. Nothing stale was served, but two sound disks of three then needed `recover`. |

Three faults were the scenario's own. It crashed everything twice with no recovery between, and the checker rightly timed that as one
outage of 53 s. It believed a node that "waited" after 5 s, although the reason it gave was a timer of 6 s. The full form now waits 15 s.
It also took "starting" for a reason.
