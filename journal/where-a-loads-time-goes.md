# Where a load's time goes

Status: current. It follows [loads straight into storage](loads-straight-into-storage.md), which missed their aim by far: twice the time of writing three copies, and half the disk's speed for a backup or an export.

## The fixed cost

We printed the time at each step of a load of 2,000 keys, once for each job, on a busy machine.

| Step, s | Import | Restore |
|---|---|---|
| The JVM starts, and checks the input | 1.2 | 1.6 |
| The cluster is founded: ids, groups, elections and admission | 2.2 | 2.2 |
| Cache servers get their leases and ranges | 1.1 | 1.1 |
| The client starts, and writes the banners | 0.7 | 1.6 |
| 256 parts, with one receipt or with 256 | 0.6 | 2.0 |
| The opening, and the exit | 0.4 | 0.7 |

We had blamed the receipts, which are a fifth of a restore's cost at most. Half is the founding, which `create` pays too.
It could run beside the check of the input, but bad input must leave the nodes empty. So only the first row was worth changing.

## The command

| Change | Cause | Gain by itself |
|---|---|---|
| Bulk jobs run under the parallel collector | Under ZGC an export spent a third of its CPU in the kernel, we think on fresh pages. Nor could it use the commands' archive of classes | Exporting 800 MB, without the start: 2.0 and 1.9 s before, 0.9 and 1.4 after. Kernel time fell from 4 s to 1.3 |
| Up to five threads list an export's keys | A page names the next one's start, so each 1,024 keys cost a round trip | Two million keys: 4.7 s before, and 4.7 and 3.3 after. That is inside the noise |
| An import hashes on another thread than it reads | Both go through all bytes in order | Not timed apart |
| A loader has room at each group | With one bound, a stalled group soon held every open batch, and the others stood idle (`LoadRoomTest`) | Not timed apart |

Those runs shared a busy machine. A young generation of fixed size gained nothing that we could tell from the noise.

## Storage

[On machines of three cores](three-hundred-million-keys.md), a load filled the CPU and not the disk. In a profile of one node, compactions had 48%, flushes 10%, and applying entries 9%. We had expected sorted keys to need no compaction.
But every flushed file has the group's header, some heads and some values, so it spans the whole level below, and each compaction of four such files rewrites that level.

We counted the bytes that compactions write for each byte of the final tables, in RocksDB alone at a 32nd of all sizes. Every 33rd value had 20 KB, and the others 100 B.

| Option | A group of 3 GB | Of 12 GB | 100 B only, 3 GB |
|---|---|---|---|
| As it was: 16 parts at a time, and a first level of 256 MiB | 6.4 | 10.5 | 5.6 |
| Two parts at a time, in rising order | 6.0 | | |
| A first level of 64 MiB | 5.2 | | |
| Both | 3.6 | | |
| Two parts, 32 MiB, and files cut between heads and values | 3.3 | | |
| Compact after 16 flushed files | 2.2 | 5.1 | 4.0 |
| **After 32** | 1.2 | 3.7 | 4.1 |

The last two rows leave up to 25 files for after the load, which costs about one more. Many files slow down look-ups, so `LoadingMode` allows them only while a load's entries arrive.

One run each, on the same 12 machines, with 50 million keys and 36 GB:

| For each node | Before | With `LoadingMode` and room at each group |
|---|---|---|
| Written to its disk, GB | 38.6 | 29.0 |
| CPU, s | 468 | 387 |
| The whole restore, s | 319 | 303 |

**The time hardly moved,** since the slowest machine sets it. In the second run most nodes were nearly idle after 200 s.

## The runs

`tools/loads.py`, as for [backups and exports](backups-and-exports-in-parallel.md#the-runs), with 7aca86e3 and 70823abc in turns. The second has every change above, the collector too. Times are whole commands, in seconds.

| Keys | Job | Before | After | The aim |
|---|---|---|---|---|
| 3 million of 100 B | Import | 16.8; 13.9; 16.7 | 16.1; 17.4; 17.3 | 1.4 |
| | Restore | 11.6; 11.0; 10.9 | **11.9; 13.4; 15.4** | 1.4 |
| | Backup | 6.5; 5.9; 6.2 | 5.5; 6.2; 6.6 | 0.6 |
| | Export | 13.0; 12.5; 13.2 | **8.8; 9.5; 9.7** | 0.6 |
| 50,000 of 20 KB | Import | 12.9; 14.2; 12.7 | 12.6; 14.0; 14.1 | 2.7 |
| | Restore | 12.4; 11.7; 12.7 | 11.9; 12.8; 11.9 | 2.7 |
| | Backup | 4.2; 4.2; 4.1 | 4.7; 3.5; 3.3 | 1.3 |
| | Export | 6.2; 6.7; 7.0 | **3.6; 4.0; 3.6** | 1.3 |

Only exports gained, and every aim is still missed. At these sizes the fixed cost alone is over a load's aim.
**Restores of small keys were slower in all three pairs.** The machine waited two to four times as long for its host in those runs, so we cannot say why. The read-back may suffer from the files that `LoadingMode` leaves. So **`LoadingMode` is not in the tree,** but in a6537791. It gained no time anywhere, and no independent test had tried it. Time it by itself before you bring it back.

## Files built directly

We did not build them. They would save the log's copy and the compactions, so about two thirds of what a node writes and over half of its CPU. But each way needs a new argument for safety or a new stored format, with a model and an independent test, and those did not fit.
RocksDB's writer of table files also makes no blob files, so large values would be rewritten by the first compaction that meets them.
