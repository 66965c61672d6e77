# Sharing an import, a backup or a restore

**Not shipped.** This entry describes the tree of 03daedd8, which was never released. [a-load-in-pieces.md](a-load-in-pieces.md) has what was.

Evidence: tests (`SharedJobsIT`, `PartCopierTest`), and one run of each variant on one machine. Nothing of the example's size has been run.

## The problem

By arithmetic, 6 TB on 100 groups took 14 hours to import, 8 to restore and 4 to back up, where the hardware allows about half an hour.
Each job was one process. A restore had eight threads that each wrote in the order of positions, and so kept eight groups busy. An import had one thread, which parsed the file twice.
A failed import began again at its first line, a resumed restore sent every value again, and a failed backup dropped each part under way, of 23 GB.

## How processes share the work

| Job | Choice | Why not otherwise |
|---|---|---|
| Restore | Fixed shares of the 256 parts, taken in turn | It needs no coordination, and each share spans all groups |
| Import | Fixed shares of up to 256 slices of the file, cut at line ends | With shares by key, the last line of a key would always win. But every process would parse the whole file, which was the limit |
| Backup | Processes join one view, and claim parts by file locks | Fixed shares would each have an instant of their own. A lock ends with its process, so the others take over with no timer |

Slices are written side by side only if no key can be in two of them: the user says so with `--share`, or the check finds the keys in ascending order, as in an export.
An export is also the case that needs it, since its lines go to one group at a time. A file in any other order reaches all groups from one thread.

## Going on

- A restore keeps no state. It scans each part of the cluster beside the backup, which it had to do anyway to refuse foreign keys, and now writes only what is missing. For that the client's `scan` takes an interval.
  We considered probing every thousandth key. That reads far less, but no longer proves that the cluster holds nothing else.
- An import notes each second how many entries of each slice are in. The note may lag, since lines that are repeated in their order do no harm. It names the cluster and the file's size and time.
- A backup ends a layer at each GiB, and when storage fails it, and notes the half part. Half a part is a good base, since the next copy compares every version.
  It is no good base where storage is lost, as nothing is compared there.

A killed run leaves writes in the network. One of them could undo a later line of the resumed import, or a revocation after the resumed restore. No condition on the write prevents that, since a deleted key is absent again.
But a write has a deadline (C10). So a resumed import waits out the earlier run's timeout before it writes, and a resumed restore before it exits.

## Measurements

Six storage nodes, two cache servers and the command shared one machine of 8 cores, with a fresh cluster for each job. The yardstick is a flood of new keys from memory, through two clients.
Times are seconds for the whole command, its check of the files included. Other work ran beside some of the 20 KB runs.

| Job | 75,000 keys of 20 KB: 7c8a25b4 | Now | 200,000 keys of 200 B: 7c8a25b4 | Now |
|---|---|---|---|---|
| The flood | | 40.8 | | 15.2 |
| Import, in no order | 53.9 | 54.5 | 36.8 | 36.9 |
| The same with `--share 1/1` | | 50.9 | | 19.5 |
| Import of an export | 47.9 | 51.0 | | |
| Restore | 33.4 | 36.0 | 12.2 | 10.8 |
| Backup, with `--speed 1g` | 9.6 | 8.4 | 2.4 | 2.4 |
| Backup by two processes | | 8.2 | | |

So this machine shows no gain for large values: its storage nodes use all its CPU, and the old commands filled six groups as well. It shows only that the new ones cost about the same, and that two processes share a backup.
A restore beat the flood, so the flood is no upper bound. We did not find out why.

It did show one miss. An import of small values in no order reached 41% of the flood, since its one writer kept only 256 writes open. It may now keep 4,096.
That took it from 36.9 to 19.3 s, beside a flood of 15.3. With 40,000 keys of 20 KB it took 28.8 s, beside a flood of 20.2. So each job reaches at least half of what this cluster takes.

## What is left

- The gain at 100 groups is arithmetic: a process now has 64 parts open, spread evenly over the positions, where it had 8 or 1.
- An import still stops at an unknown outcome, since a repeat could undo another writer's value. Going on now costs one timeout.
- `export` is one scan, and gzip is read by one thread.
