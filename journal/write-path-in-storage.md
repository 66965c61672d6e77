# What a write costs in storage

The Raft log's share of this story is told with the log. This page is about what happens above it:
RocksDB's options, and how writes are gathered into entries.

The 4 ms between entries were later given up: see [a-quick-commit.md](a-quick-commit.md).

## The problem

At 1% writes, storage used as much CPU as all the reads. The first version ran RocksDB on its
defaults. With 2,000 writes/s of 20 KB it took 2.3 to 2.7 ms of CPU for each write, over three nodes,
and sent 320 to 370 KB to disk for each, where three copies need 60. The p99 was 10 to 15 times the
median. Early measurements had shown the same tail, and left it unsolved.

All figures are from `rangefence bench storage --keys 40000`, on a quiet 32-core AMD EPYC machine with
one disk for all three nodes. A range covers two rounds of one run, unless it says otherwise.

## Options tried

Commit `cd40ac5` has all of these behind environment variables. These runs still had the Raft log on
RocksDB.

| Option | CPU a write, ms | p50, ms | p99, ms | Fill, writes/s |
|---|---|---|---|---|
| Defaults | 2.42–2.74 | 2.6–2.9 | 33–44 | 4,100 |
| No write-ahead log | 2.43–2.49 | 3.4 | 60–126 | 6,200 |
| Also blob files, no compression, 32 MB memtables; collector always on | 2.18–2.26 | 2.3–2.6 | 63–100 | 6,900 |
| The same, collector on only above 40% garbage | 2.29–2.55 | 2.8 | 40–61 | 7,900 |
| That, with one entry in flight for each group | 2.04–2.20 | 3.8–4.2 | 56–80 | 5,900 |
| That, with entries 4 ms apart instead | 1.65–1.78 | 5.3–5.7 | 56–60 | 6,900 |

Our guess had been that the bytes were the cost, and that RocksDB's options would halve it. They
nearly doubled the peak rate, but hardly moved the CPU, and the tail not at all. A profile showed why:
over a fifth of the samples were in the kernel's switching and waking of threads, and the rest was
spread thin over cold code. At this rate nearly every write was a log entry of its own, and each entry
crosses five threads and one sync on each of three nodes. The cost is per entry.

Keeping one entry in flight, the usual group commit, gathers little, because a commit takes about as
long as the gap between writes. Keeping entries 4 ms apart gathers three or four writes.

## What we kept

- No write-ahead log. The database stores the index of its last entry with that entry's rows, and the
  Raft log replays the rest.
- Blob files, collected only while 40% of them is garbage. RocksDB's collector, once on, rewrites the
  oldest quarter of the blob files in every compaction, so its work grows with the data and not with
  the garbage. At 800 MB the table shows no gain from switching it; the choice rests on that reading
  of its source. [ten-times-the-data.md](ten-times-the-data.md) has the size of its steps.
- Entries 4 ms apart, but only while writes overlap. A lone writer, who would otherwise be held to 250
  writes a second, never waits, and nor does an install.
- Flushes that wait for each megabyte to reach the disk, and one RocksDB write for each batch of
  entries. We did not measure these apart.

Together with the log of preallocated files, on the same machine:

| | CPU a write, ms | p50, ms | p99, ms | Install p99, ms | Fill, writes/s |
|---|---|---|---|---|---|
| `d693291` (one run) | 2.26–2.42 | 2.2–2.5 | 22–36 | 23–38 | 5,100 |
| `2e642a3` (three runs) | 1.11–1.23 | 3.9–4.1 | 7.7–8.3 | 5.3–7.3 | 9,400–9,700 |

The price is 1.7 ms on the median write under load. That also flatters the ratio of p99 to median,
but the p99 is under four times the old median too. On a machine whose disk was busy with other work,
the same code had a p99 anywhere from 9 to 91 ms.

Each value is still written about three times on each node: to the log, to a blob file, and once more
by the collector. Leaving values in the log's files and pointing to them would save one of those, but
ties the log's truncation and the snapshots to garbage collection. We did not build it.

## A flood that outlived its cause

On 126 machines, a bulk load of 20 KB values stalled at 97%, and some 1,700 writes went on timing out
for 40 s with almost no new load. Three nodes had never shown it. The leader's queue was bounded and
shed correctly, but as far as we can tell the excess never reached it: it sat in the connections to
the slowest group, timed out, and was resent behind the copies that were still waiting there. Each
store had a window for reads and none for writes.

Now it has one for each group, in bytes, which halves when a reply takes 250 ms and grows when replies
are quick. A write that has been reported doubtful keeps its place until it is answered or its
connection closes, so resending cannot add to the pile. The excess waits in the store, where it can
still be refused for certain.

[scaling-out.md](scaling-out.md) has the run on the same number of machines with the window.
