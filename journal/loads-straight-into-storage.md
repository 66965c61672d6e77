# Loads straight into storage

Status: current. It builds on [a load in pieces](a-load-in-pieces.md). An import first [sorts its files](sorting-an-import.md).

## The problem

A restore and a first import wrote each key as an application does: through a cache server, on condition that it is absent, and then read it back the same way.
On 32 idle cores that made 30,000 to 35,000 small keys a second, with the founding of the cluster. A prototype that filled stopped replicas with sorted puts was eight times quicker for 20 KB values, and level with `dd`.
But a replica that was wiped after it caught up from the log, which did not have the keys, and then led.

## The options

| Option | Disk writes for each copy | What keeps a replica from lacking keys | Verdict |
|---|---|---|---|
| Through the cache servers | 2 | The log | Kept for PostgreSQL, and as the way on after a recovery |
| **Sorted batches as entries of the log** | 2 | The log. No rule of replication changes | Built |
| Each replica builds its files, one entry adopts them, and the log is cut before it | 1 | A new protocol, [below](#files-beside-the-log) | Modelled, and not built |
| An entry holds a finished table file, which the log keeps as a file of its own and the engine links | 1 | The log | Not built. We would try this next |

We took the second because all that goes past the cache servers needs the same fence, whichever way the bytes travel, and that fence turned out to be most of the risk.
The second option is that fence with nothing else new. It does **not** reach the aim of twice the time of writing three copies. It writes six, and for small values each group's loop is the limit.

## What a write past the owner breaks

| Danger | Rule (I11) | Shown by |
|---|---|---|
| An owner scans for its key set as soon as any read finds nothing, and a loader's first read of a receipt does. Every key loaded after that scan would read as absent | No scan while the cluster is closed. PostgreSQL takes no direct load, and keeps the scan, which spares its loader a read for each key | `ClosedClusterTest`, the model |
| A paused loader wakes after a key was deleted and its tombstone forgotten | The load is ended on every tablet before the opening, also by `--abandon` | `LoadStoriesTest`, `DirectLoadIT`, the model |
| One run falls back on the owners, one of which caches an absence, while another still loads directly | The fallback ends the load first | The model |
| A run of release 0.4 opens the cluster, and ends nothing | A direct run names its source differently, so the two refuse each other. A load that 0.4 began goes on in the old way | `ClosedClusterIT` |
| A recovery gives up a tablet, which starts anew with no floor, and a paused loader wakes. An independent test found this by reading. We had relied on the new cluster id, but the links of a command follow a local cluster's disks | Each request names the id that its run began with | `LoadStoriesTest`, `DirectLoadIT` |
| Every restore gives a key the same version, so a condition from before a restore holds after it | The version is random, from 2^61 values | |

The end had to follow a tablet through splits and moves. A flag for each group fails when a tablet moves into a new group, and a flag for each tablet changes three stored formats.
But tablets already carry a floor, below which no token may write, and a cluster that is founded closed starts its tokens at 2^38. So loaded versions lie below that, and the end raises the floor to just under it.
A loss of guards raises the floor too, so the doubt falls on the safe side: the loader goes on through the owners.

We first thought that a loader could name the guard that it had seen, since a tombstone lasts as long as its guard. That keeps deletes, but after `--abandon` a late key would still appear behind an owner that knows it to be absent.

One hole was left at first. `restore --abandon` of release 0.4 looks at no source and ends no load, so a run of this release could add keys after it, behind owners that knew them to be absent.
The old command can open a cluster only by writing the banners through a cache server, and a direct load needs every cache server at 0.5. So those now refuse any loader of 0.4 (`ClosedClusterTest`).

| Other option | Why not |
|---|---|
| Refuse it only once the cluster's version is 0.5 | A server that has yet to hear of `finish-upgrade` would let it through |
| Refuse only its write of "opened" | An ordinary old load ends with the same write, so it would fail after all its work |
| The leader ends the load before it opens the cluster | It would spare loaders that duty too, but gives the controllers a new step with its own failures |

## The read-back

A leader sums 64-bit hashes of its keys and values, so no value crosses the network again. The sum was of SHA-256, which guarded against nothing more: whoever may load may write anything.
The leader commits an empty entry after each sum. That shows that it led, and puts on record what another run had just written there.
As before, only the leader's copy is read. The same sum lets a run that was killed skip the parts that are whole, with no receipt for each.

## Files beside the log

The obvious protocol is to build the files everywhere, cut every log, and then append the entry that adopts them. [A small Spin model](files-beside-the-log.pml) of three replicas with three wipes shows that this is not enough.

| The loader appends the entry after | Result |
|---|---|
| Every replica has said that it has the files | A wiped replica catches up without them |
| Every replica has said that it has cut its log | One that is wiped after its answer catches up from a peer that has yet to cut |
| Every replica has said so twice | Two wipes pass the lack along between the questions |
| Every replica has said so twice, within one start of its node | Holds |

That model leaves out old copies of a disk, learners, and tablets that move while their files are built. Files of several shares also overlap, so imports with `--share` could not use it.
An entry that *is* the file needs none of this, which is why we would try that first: it changes only how the log stores large entries.

## The runs

`tools/loads.py`, as for [backups and exports](backups-and-exports-in-parallel.md#the-runs). A load's seconds include founding the cluster. The import's also include its sort, which was not timed apart.

| Keys | Job | Before | After, with 9 parts at a time | Writing three such files |
|---|---|---|---|---|
| 400,000 of 100 B | Import | 24.3; 13.9 | 9.3; 8.5; 9.9 | 0.1 to 0.2 |
| | Restore | 13.2; 11.4 | 8.6; 9.9; 10.0 | |
| 30,000 of 20 KB | Import | 21.2; 20.5 | 11.9; 12.4; 11.8 | 0.6 to 0.8 |
| | Restore | 11.8; 12.3 | 10.7; 11.8; 10.2 | |
| 6 million of 100 B | Import | Not run | 23.2 | 0.9 |
| | Restore | Not run | 18.5 | |

About 8 s do not depend on the size. We suspected that each of 256 parts waits for five commits in a row, and went from 9 parts at a time to 48. [That was the smaller part](where-a-loads-time-goes.md).

## The independent test

For 30 minutes on real processes, it killed and paused loaders, killed, paused and wiped storage nodes, and woke seven paused loaders after deletes. No loaded key read as absent, and no deleted key came back.
It did not run shares, a recovery during a load, TLS or release 0.4.1. By reading, it found the given-up tablet above, and that a loader must now reach every storage node, which the manual did not ask of it before.
