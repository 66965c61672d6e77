# Full storage disks stopped the controllers

An independent test of 0.5.0 found it, by putting values until the disks of the manual's own layout were full.

## How it showed

Each machine has a controller and a storage node on one file system. From the moment that storage refused puts, the controllers committed nothing.
A dead cache server's ranges got no owner, so nothing there could be revoked. New storage nodes, which the manual names as the cure, were never used.

## Cause

Controllers and storage nodes run the same Raft code with the same reserve: 512 MiB, or a tenth of a small disk. Every command of the controllers counted as needing room. So they stopped at the very byte at which storage did, with the whole reserve unused.

## Options

| Option | Verdict |
|---|---|
| Say in the manual that controllers need their own disk | A warning, and no fix |
| Only mark their commands as needing no room | Commits go on. But a controller under the reserve also counts as unfit to lead, may not copy a snapshot, and says that its disk is full. Then no hand-over works, and no controller can be replaced |
| A reserve of 1 MiB | The same level excuses a replica's faults as "disk full". Below one log segment of 16 MiB, a failed write could count as damage, and discard a sound replica |
| **A sixteenth of storage's reserve, and commands that need no room** | Shipped. Storage's followers stop at half of its reserve, so the controllers do not notice. If something else takes the rest, they commit for as long as storage takes deletes |

The reserve of a small disk was the smaller of the setting and a tenth of the disk, which would have given both nodes the same again under 320 MiB. It now shrinks in proportion. For storage that is the same number as before.

## Tests and cost

`FullDiskIT` runs a cluster on a small disk, fills that past storage's reserve, kills a cache server and deletes its keys. The tester's script also adds three nodes, and holds.
No format changed. A controller on a disk of its own now hands over with 32 MiB left, and not 512.
