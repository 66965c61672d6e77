# Backups and exports in parallel

Status: current.

## The problem

An export made 80,000 keys a second at best, and a backup 36 MB/s from each group, on a disk that writes over a gigabyte a second. The aim is half the disk's speed.

| Job | Cause |
|---|---|
| Both | A view served one read at a time. Each value cost two look-ups, though a page's keys are neighbours |
| Export | One thread asked for keys, waited, asked for values, waited, and encoded them. Once that ran in parallel, a fifth of its samples were in a strict UTF-8 decoder, on a buffer that hid its array |

## What we changed

- **A group serves four reads at once,** for all views together. A node that leads one group so keeps 12 of its 16 readers for applications. No message changed.
- **Neighbouring values come from two scans.** The first key that is no neighbour, as in an incremental backup, goes back to look-ups.
- **An export lists keys on one thread, and fetches and encodes on up to 16.** Its lines keep their order, since people compare exports.

`backup --speed` still defaults to 64 MiB a second for each group, and the runs below raise it. We have not measured what a faster backup, or the faster export, costs the applications' p99.

## How to divide an export

| Option | Verdict |
|---|---|
| Slices of positions, each sized by the last | Built first. All keys of a tag have one position, so one thread read a large tag alone. 6 million keys took 23 s, where a backup took 9.7 |
| **Slices of listed keys, sized by the latest values** | Kept. It has no such case, and needs no estimate of density. One thread listed at first, and [now several do](where-a-loads-time-goes.md#the-command) |
| Parts in any order | It needs no bound on what waits, but two exports of one state would differ |

Reading ahead changed one test. `ExportIT` holds an export at its first line and then takes its view away, but 10 MB were now read before that. The test gives that export a smaller heap, and so fewer threads.

An independent test compared exports beside a writer, and restores of backups that were taken under faults, with their sources. It found no fault, and did not try a pipe, `--join` or PostgreSQL.

## The runs

`tools/loads.py` on an idle machine of 32 cores, with three storage nodes, three controllers and three cache servers on one disk, and the data in the page cache. A third of the keys have tags, and the largest tag has 6% of all keys.
Times are seconds from the command's start to its end. Every export was compared with what had been imported. Semicolons separate runs, which took turns.

| Keys | Job | Before | After, with slices of positions | Writing one such file |
|---|---|---|---|---|
| 400,000 of 100 B | Backup | 4.6; 4.0 | 2.9; 3.2; 3.1 | 0.2 at most |
| | Export | 9.8; 8.6 | 2.9; 3.4; 3.1 | |
| 30,000 of 20 KB | Backup | 3.8; 3.7 | 3.0; 3.5; 3.1 | 0.3 to 0.4 |
| | Export | 15.6; 11.0 | 5.6; 5.3; 5.3 | |
| 6 million of 100 B | Backup | Not run | 9.7 | 0.5 |
| | Export | Not run | 23.0 | |

So the aim is missed by far. A third run of the old build was lost to nodes that the run before it had left behind.
The changes were not timed one by one. The newer build also filled its clusters in sorted order, which may favour its reads.
