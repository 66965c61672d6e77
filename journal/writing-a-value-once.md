# Writing a value once

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: two runs of `bench storage --with-tls --writes-per-second 3000` on an 8-core virtual machine, each beside the shipped design. The code is commit `0930a15b`, on the branch `tried-value-once`. It is not shipped.

## The problem

A replica writes a large value to the Raft log, again in RocksDB's flush, and about once more in RocksDB's collector. Flushes and compactions were a third of storage's CPU.
[An earlier prototype](the-floor.md) kept values in the log alone, and cost about twice the floor. It had one thread, and no guards, snapshots or TLS. We wanted to know what the format alone gives the real node.

## What we built

- A replica that applies an entry makes a hard link to the log's file, in RocksDB's folder. The value's row is empty, and a second row has the file, offset, length and CRC-32C.
  RocksDB syncs its folder before a flush counts, so no reference is durable before its link. Old rows stay as they are, so nothing is migrated.
- A leader that applies an entry before its own log has it stores the value the old way.
- A snapshot links to the closed files, and copies the used part of the open one. A peer that copies the snapshot gets the files with it, so references stay valid.
- The log cannot reuse a file that has a second name. Dead files go back to it as spares, or zeros would take the place of the flush.
- The cleaner keeps no accounts. When the files have changed by a sixteenth, it counts the references to each, and empties those with the least live data.
  What it copies goes to files of its own, so cold values gather apart from hot ones. It is paced as flushes are.

## Figures

| | Shipped, 100,000 keys | Once | Shipped, 40,000 keys | Once |
|---|---|---|---|---|
| CPU a write in the last two rounds, ms | 1.52, 1.44 | 1.55, 1.42 | 1.45, 1.39 | 1.31, 1.24 |
| Of that, flushes, compactions, cleaning and snapshots, µs | 371 | 351 | 406 | 248 |
| KB to disk a write | 139, 138 | 128, 97 | 129, 130 | 106, 101 |
| Write p99, ms | 20, 7.2 | 36, 13 | 77, 71 | 85, 73 |
| MB on a node's disk | 5,060, 4,360 | 4,260, 4,220 | 2,900, 2,630 | 2,350, 2,460 |

The host was very busy during the second pair: the floor's own p99 was 29 to 74 ms. Every key read back right in all four runs.

**Bytes reach their target, 1.6 to 1.9 times the floor once the fill's effects are over. CPU falls by a tenth at best, and the p99 is no better.**

## What we got wrong

We expected nearly all of the background's CPU to go. Three costs took its place, in µs a write for the two runs:

| Cost | µs | Why |
|---|---|---|
| The cleaner | 141, 133 | It copies 35 KB a write, more than the 24 of RocksDB's collector, since it holds the files to 1.55 times the live data and sees garbage without delay |
| Snapshots | 101, 58, from about 30 | They checksum each new file, and the log's files are not in the page cache. They also copy the open file |
| Compactions | 96, 40 | Each pass of the cleaner and each snapshot flushes a small table, and a record has one more row |

A checksum that the log keeps as it writes, and fewer flushes, might save 100 µs more. That would leave about 1.2 ms, or 4.4 times the floor.
The rest is [spread over the hand-offs](what-a-write-costs-beside-the-floor.md). So the first prototype owed most of its gain to its single thread, and not to its format.

## Why it is not shipped

The p99 comes first, and it did not improve. A value that was just written is also read from the disk, where today it is in memory. And these parts are missing:

- A replica must not use references while a peer of 0.2.0 might copy its snapshot.
- A cleaner that meets a damaged value only logs it.
- Compressed values, which came later.
- Any test of a full disk, a kill during cleaning, or a loss of power.

It is worth finishing where disks are short of bandwidth or endurance, and not for CPU.
