# The commit tail, and what a commit costs

## The problem

Early measurements with JRaft's log on RocksDB gave a p99 of 140 to 300 ms, because the log flushed 220 MB at a time.
Smaller memtables, `bytes_per_sync` and no compression left 70 to 117 ms at 2,000 writes/s, and JRaft's own segment storage
was far worse. The [baseline](baseline.md), `d693291`, has the log on RocksDB with those options. The goals were a p99 within five times the
median, and half the CPU.

A log needs none of what an LSM tree does. RocksDB writes each entry twice, syncs a file that is growing, and then flushes and
compacts data that is about to be deleted.

## How to sync

One thread writing and syncing 20 KB, three runs of 1,500, on ext4 in a shared virtual machine:

| The file is | Median, µs | CPU, µs |
|---|---|---|
| appended to | 387 to 448 | 162 to 207 |
| sparse, with its length set beforehand | 337 to 433 | 146 to 194 |
| filled with zeros beforehand | 162 to 206 | 75 to 100 |
| filled, and opened `O_DSYNC` | 161 to 203 | 81 to 91 |
| filled, and opened `O_DIRECT` and `O_DSYNC` | 117 to 175 | 48 to 69 |

Setting the length buys almost nothing: the blocks must have been written. Zeros would double the bytes written, so files are
reused in a ring and only the first lap pays.

## In a group

Three processes, three groups, a machine that does nothing, 2,000 writes/s of 20 KB, timed from when each was due. The host was
shared and very busy, so only figures in one row can be compared.

| Runs in turn, at a load average of | RocksDB log: p50 / p99 | Ring of files: p50 / p99 |
|---|---|---|
| about 20 | 2.1 / 24.7 ms | 1.1 / 3.5 ms |
| about 58 | 2.7 / 48.1 ms | 1.5 / 8.1 ms |

For CPU, each pair ran at the same time, so that both met the same noise. One run each; µs a write over all three nodes, without
the compiler's threads.

| Change | Before | After | |
|---|---|---|---|
| The ring, with the newest entries kept in memory | 1,196 | 999 | kept |
| Timers that sleep, and JRaft's errands on the peer loop | 1,199 | 1,036 | kept |
| Followers apply every 10 ms | 1,325 | 1,218 | kept |
| `O_DIRECT` | 1,391 | 1,366 | dropped |

`O_DIRECT` would also need a fallback for file systems without it, and would send a lagging follower's reads to the disk.

The profile had one surprise. About 6% of the time went to walking ext4's buffer heads, because zeros written a megabyte at a time
left the file cached in pieces of that size, and each sync walked a whole piece. Zeros now go out 32 KB at a time.

## What we got wrong

**We expected copies to matter.** They hardly show in the profile. A third of it is the scheduler, putting threads to sleep and
waking them, and that cost is for each log entry, not for each byte. So the log alone took a whole storage node only from 2.07
to 1.77 ms a write. The rest had to come from fewer, larger entries and from RocksDB's own log, which are in
[write-path-in-storage.md](write-path-in-storage.md) with the final figures from a quiet machine.

**We chased a group that seemed to have no leader.** The harness ran through its whole schedule at once on any node that led
nothing at the start, which lost writes and charged start-up to the measurement. The CPU table above is from after the fix.

## Not built

- **Keeping values only in the log**, with RocksDB holding pointers. It would save one of the two writes of each value, but the log
  could no longer be a ring, and would need a garbage collector and a part in snapshots.
- **One log for all of a node's groups.** It shares a sync only when commits overlap, and ties the groups' trimming together.
- **Feeding the second follower late, in batches.** We estimated a tenth of the CPU, for a tail that depends on one follower's disk.

## Copying snapshots

JRaft's copier moved 520 MB in about 20 s in the early measurements. Ours keeps four 1 MiB requests in flight. On the busy host,
under 1,000 writes/s, a wiped node with 2 GB of live data to fetch was level again in 13.2 s, its start included, and the slowest
write meanwhile took 342 ms (one run of `bench storage --recovery`).

A fault scenario then damaged a replica in a place that nothing read until later. It reported itself healthy, a second replica was
wiped, and the group was lost. We had trusted RocksDB's checksums, but they only speak when a block is read. So the log is
now checked at each start, and every file of a snapshot has a checksum of ours, which also keeps a leader from handing on rot.

Filling a real 600 MB file system under a cluster found one more fault. Writes were refused and reads went on, as planned, but a
replica that had failed three times for want of space counted that as damage, and fetched a new copy. Such faults no longer count.

## Snapshots between cuts

Besides keeping a restart short, a snapshot between two cuts of the log lets go of files that RocksDB has deleted and the last snapshot
still links to. So one is also taken when over 256 MiB of the latest is such files. While a peer is copying a snapshot, cuts are up to
16 times further apart, so that the log it needs next is still there.
