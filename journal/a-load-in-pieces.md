# A load in pieces

Status: current. It follows [sharing-bulk-jobs.md](sharing-bulk-jobs.md), which predates [the closed cluster](a-cluster-opens-once.md).

## The problem

A restore of 6 TB would have taken 8 to 34 hours. One process kept eight storage groups busy, and then read everything back with one scan. A run that failed began again.
Sharing the work is harder on a closed cluster than it was before: somebody must know that every share is in, and that storage has lost none of it since.

## Who opens the cluster

| Option | Verdict |
|---|---|
| The operator runs a last command, which reads everything back | One process would read 6 TB |
| A receipt for each share | All runs must agree on the number of shares, and a failed share repeats all of its work |
| A receipt for each piece: a part of the backup, or a file (chosen) | Any shares mix. A repeated run skips what is in. A piece is read back while others are written, and while storage still has it in memory |

A receipt must not outlive the keys that it vouches for. Rangefence's own storage can lose one group and keep another, but only in a recovery, which already wrote every mark anew. So a receipt names the first mark's version.
We first had the opener rewrite all the marks, as before. An opener that died just then would have voided every receipt, so loaders now leave the first mark alone.
On PostgreSQL a loss takes the end of one log. So sealing and opening each write a key anew, look at what they rest on, and act on condition of that key's version.

`model/shares.pml` holds for both stores, and fails with each of five planted bugs. Its first search never ended, because two openers can overtake each other for ever. In the code one write of 63 is enough to win.

## Two losses

That rule for PostgreSQL was right for one loss only. It took for granted that what a look sees came before the key that was written anew.
One loss takes a piece's keys, the run writes its receipt anew, a second run writes the keys again, and the first reads them back. A second loss then takes the keys and leaves the receipt, so the seal applies. The opening had the same hole, with seals for keys.

| Option | Verdict |
|---|---|
| Ask the controllers for the database's life before and after | A loss can fall between the last question and the write |
| Write the receipt anew before the keys | Then one loss is enough |
| Compare the keys' versions as written with those read back | Exact, but the bulk writer and both kinds of read-back would each need a digest of versions |
| A seal names the token of the receipt that it replaces, and counts only if its own version has that token (chosen) | Every accepted loss ends all tokens, so none fell between the two writes. Anybody can check it from the stored key alone |

That rule has since given way to the comparison of versions: see [a load that never ends](bugs/a-load-never-ends-while-ranges-move.md). We took its price to be a second read-back if the receipt's range moves during the first. The opening cannot be voided afterwards, so it compares versions: it has only the receipts to compare, and reads them twice anyway.

The model missed both holes even with two losses. Both of its runs were needed on one piece, so nobody loaded the other, and the cluster never opened. Now an earlier run may have.
`TwoLossesTest` holds the shipped loader at each of the two moments, on the simulated database.

## Imports and backups

Every process would have to parse a whole file to take its share of the positions, and parsing is the limit. Slices of one file would lose "the last line wins". So the pieces are files, and no key may be in two.
A file's keys lie among the others', so they are read back by name. Two files that disagree on a key then keep the cluster closed. The price is that each file is parsed four times.

A backup needs one instant, so further processes join the first one's view, and claim parts by file locks. Its files keep compressed values as they are.

## Measurements

Real policies of 28 KB, with compression, 480 MB for each storage node. All processes shared one machine and its disk. For every three storage nodes there were four cores, one cache server and one process of the command.
Times include each command's start and its check of the files. One run each, the last beside much other work. Rates are MB of values as they were written, a second and storage node.

| Storage nodes | Import | Backup | Restore |
|---|---|---|---|
| 3 | 7.7 | 91 | 11.5 |
| 6 | 8.0 | 103 | 12.2 |
| 9 | 6.4 | 79 | 10.3 |

The cores were the limit, and every JVM was cold: the restore on three nodes began at 10 MB/s a node, and ended at 21.
A restore took 15 to 16 s of CPU a GB in the command, 15 in cache servers and 65 to 71 in storage. An import took 46 to 48 in the command, and a backup 5. The backup's folder had 30% of the values' size.

At 10 to 12 MB/s a node, 6 TB take an hour on 140 to 160 nodes. But those nodes had under one core each. By CPU, an hour needs 115 cores of storage, 25 of cache servers and 26 for the command, so 25 storage machines would each give four or five.
They would each take 60 MB/s of replicated, compressed values. That is arithmetic.
On separate machines, a restore of 8 GB reached 34, 21 and 16 MB/s a node on 3, 6 and 12 nodes. Those runs took 78 to 42 s, of which the first 15 were slow. At such rates an hour needs 50 to 105 nodes.

A helper of a backup failed if it started before the folder existed, and a manifest of format 3 could not be read back. Tests on real processes found both.

## What is left

- One file is read by one thread, and an export's lines reach one group at a time. `export` is one scan.
- A backup's first process checks the earlier backup by itself.
- A backup's `--speed` is for each process, so helpers that read one group add up.
