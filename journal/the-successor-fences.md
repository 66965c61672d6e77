# The successor fences

Rules F14 to F16. Tests: `FormerPrimariesTest`, `CrashesTest`, `FrontIT`, the story `record` of the simulation, and `model/front-primaries.pml`.

## The problem

In 0.5.0 each cache server worked out the fronted primary by itself. It logged in at every host, remembered what it had seen, and counted on the successor's first commit waiting 2.3 s.
Independent tests found [six ways](bugs/a-promotion-left-fronted-reads-stale.md) in which that left reads with a former primary, three of them with no end. Each had a rule that would have mended it, and the canvass already had six.
They share one cause: a server that has not heard of a successor goes on, and nothing makes the successor wait for it.

## Two designs

| | Every host must answer | **The successor fences** |
|---|---|---|
| Idea | A lease begins only when each named host has said what it is | A new database takes no write until nobody can answer from its predecessor |
| Spin, two servers that restart | Holds, 58,957 states | Holds, 81,233 states |
| A commit that does not wait for a closing (paused table, long key) | Stale in Spin | Waits like any other |
| One name that moves late, or a copy that is not named | Stale in Spin | Holds: the fence needs no sight of the successor |
| A standby is down | All fronted reads fail | Nothing |
| Slow logins | Reads fail, since each lease needs one | A release is late |
| The cluster is down, and the database restarts or fails over | Commits go on | Writes to fronted tables fail until one command |

The first needs the second's trigger anyway, and then still cannot see through a name. We built the second, and only modelled the first (`ALL_HOSTS`). Eight planted bugs of the second are caught.

## Where the record lives

| Option | |
|---|---|
| The controllers' log, with a confirmation from each server | The first plan. But a server whose lease has ended goes on under storage's word (L10), so "has confirmed or lost its lease" is not enough: the release would have to wait for fences too. `recover` would have to bring the record back, a release would need the controllers, and three formats would change. Not built. |
| Each server's disk | Cache servers have none, and a new one knows nothing. |
| **One stored key, read before each lease** | Chosen. The cluster is already a store whose reads are fresh. A lease counts from before the reading, so the release needs no message to anybody: it waits 2.3 s. The key outlives the controllers, and owners of 0.5.0 serve it, so no format changed. |

Its price is that fronted reads now depend on one key. A server asks the key's owner, which has it in memory, and storage after 100 ms. So either may fail, but not both for over 1.8 s.

## A restart counts as a new database

We looked for something that a restart keeps and a copy loses, so that a restart would need no cluster.

| Candidate | Why not |
|---|---|
| The timeline | A standby that is made the primary by removing `standby.signal` keeps it. So does any cold copy. |
| An unlogged table | A crash empties it, and a cold copy keeps it. |
| A file's change time, the machine's id, the data folder | A clone of the disk keeps them all, and managed services hide them. |

So every start is fenced. That also gains something: a former primary that reboots takes no write to a fronted table, and does not fail reads as a second primary did.

## Who succeeds

Safety needs only the record and the wait. But a cluster that went back to a former primary would show revoked grants again, so something must tell an heir from an ancestor.

- **A serial number in the database** was the first idea. A rebooted former primary and a standby that lagged behind a restart then look alike: both are one behind. What differs is that somebody promoted the standby. So an heir is what descends from the recorded run, or what was promoted or copied since a cluster last released it.
- **Recording first and marking the database afterwards** left a database that crashed in between as an ancestor. So the mark comes first.
- **Following every heir at once** let a drill that only reads take the primary's place for good. Now an heir waits for a writer, or for the recorded run to fall silent.
- **Fencing the predecessor whenever it is reached** was the tidiest rule: one database takes writes, and it is the one that is read. But a drill that writes would then stop production's commits, and serve rows that lack its revocations. With two named primaries, reads fail instead, as in 0.5.0. The predecessor is fenced only if the address no longer leads to it.
- **A new cluster took a database whenever no relay sat there.** A drill cluster with production's address would have taken it at the next restart of the relay. Now only `front resume` or `front release` hands it over.

## Wrong guesses

- A trigger for rows is no fence. A `DELETE` of a grant that the successor never got changes no row and returns, while the cache still shows the grant. The trigger that each part already had for `TRUNCATE` now fires for every statement.
- `DISABLE TRIGGER` took the fence away with the other triggers. The event trigger now enables that one again.
- The fence stopped the subscription that fills a blue/green copy. A subscription may now write a database that came from a dump, but not a promoted standby.
- The new SQL took the statement of `front setup` past the 128 KiB that Linux allows one argument, so `psql -c` failed. It now leaves out its comments, and has 112 kB.
- A health line for each host that did not answer would have raised an alert for every standby that is down. Only a host that runs and lets no login succeed gets one.

## What it costs

Real processes on four busy cores, PostgreSQL 15, two cache servers, one run for each store. The first write to a fronted table after a restart of the database took:

| | Own storage | The store in the same database |
|---|---|---|
| 0.5.0, one restart | 0.51 s | 0.36 s |
| Now, three restarts | 2.37 to 2.51 s | 2.60 to 2.79 s |

No read through the gateway failed in either run, which also went from 0.5.0 to this build one server at a time, and back.

- While the cluster is down, a restart or a fail-over stops writes to fronted tables until `front release --without-cluster`. A copy for tests needs that after each start.
- A second cluster refuses the keys of a database that another has. It could not be fresh, since no release waits for it.

## What went

The canvass, its sharing through `application_name`, the glances over kept sessions, the proof by a cancel request, and a lease's age. No answer now depends on how fast a login is.
Their tests went with them, and so did the model's eight planted bugs of the canvass. `VisitsTest` now bounds the logins: twenty servers make about seven a second at each host, where sharing made two or three, and a hundred make 36, where it made about 10.
The code did not shrink: choosing an heir and the SQL of the fence are longer than what went.

We planted six bugs in the code, such as no wait before the release and no fence at all, and `FormerPrimariesTest` failed for each. The simulation has only the stored key, with two planted bugs. The choice of an heir and the SQL are beyond its seeds.

## What stays open

- **Commits on a former primary** after its successor's release are not shown. A server that sees it fails its reads, but one that is cut off from it cannot. A database cannot tell a cluster that has left from one that is down, and commits must go on while it is down.
- **`--without-cluster` is the operator's word.** So is a copy that was released by hand and then takes over the address without a restart.
- **A table with no triggers** runs none of our code. We could refuse its reads, which would fail them after every migration that swaps a table. We could have the event trigger arm it, but a restore then makes the same trigger again and fails. It is in the README.
- **`COMMIT PREPARED`** runs none of our code. The predecessor could refuse to answer for keys that a prepared transaction holds, but a paused table notes no keys, and every two-phase commit would delay reads. We did not build that. It is in the README.
- **Commits that the successor lacks** are shown until the cluster has moved: [a hit asks nobody](bugs/a-lost-commit-is-still-read.md).
- Storage that is rolled back, and accepted, may bring an older record. It names a run that has ended, unless that former primary has run all along.
