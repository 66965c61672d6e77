# Filters in parts

## The problem

With 8.4 million keys on a node, a miss read 516 KB of RocksDB's files, and writes had a p99 of 1.1 s. A table's filter took up to 3.3 MB, and a shard of the block cache holds 4 MB, so filters probably evicted each other.

## The size of a part

One storage node with one group and values of 16 B, one run each, side by side on a busy machine. Misses ran for 4 s straight after the writes, so the figures include what compactions read meanwhile.

| Keys | KB read a miss, parts of 32 KiB | Parts of 4 KiB | CPU a miss in µs, 32 KiB | 4 KiB |
|---|---|---|---|---|
| 2.8 M | 1.9 | 1.9 | 54 | 56 |
| 8.4 M | 7.2 | 7.7 | 77 | 75 |
| 20 M | 38.2 | 10.8 | 133 | 111 |

03daedd8 had chosen 32 KiB, and an earlier run with that read 7.9 KB at 20 M keys. But once the cache is too small, each read loads two whole parts. We keep RocksDB's default of 4 KiB.

## A check that went blind

The test that flips every third bit of a table then failed. RocksDB's check of a file skips the parts of a filter, unless the reader was opened with a filter policy. A damaged part would have been copied to other replicas. `RocksFiles` now opens tables with one.
