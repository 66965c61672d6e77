# Cliffs that appear only at size

**Shipped in part.** This entry describes the tree of 03daedd8, which was never released. The refill's log, the room after deletes and the log's index ship.
[Filters](filters-in-parts.md), [placement](a-tick-that-ignores-quiet-tablets.md), [the wait for a zone](zones.md#waiting-for-a-zone) and [the pace of copies](a-copy-that-outlives-its-leader.md) ship in other forms.
More open files, and the flushes and compactions for scans over deleted rows, do not.

Evidence: a small program for each cliff, run before and after on a shared and very busy machine, once each unless it says otherwise.

A group of the target's size has 60 GB of data in 100 GB of files, and takes 40 MB/s of writes. Nothing here ran at that size. The refill is a scale model with those ratios.

| Cliff | Size | Before | After |
|---|---|---|---|
| Refill, with copies at 2.2 times the rate of writes and the log at 1.57 times | 128 MiB | 6 copies in 90 s, and still behind | 1 copy, level after 25 s |
| Refill of a wiped node under 3,000 writes/s, three runs each in turns on a quiet machine | 2 GB live | 16.6, 17.8, 19.5 s | 7.9, 8.6, 11.2 s |
| The slowest write meanwhile | | 212 to 262 ms | 198 to 436 ms |
| What a miss reads of storage's files | 6 M small keys | 2.8 MB | 5 KB |
| What loading them reads | | 164 GB | 1.5 GB |
| A node's disk after 1,000 MB of values were all deleted | 50,000 keys | 1,425 MB after 60 s | 246 MB within 100 s, of which 127 are the spare room and 113 the log |
| A scan's CPU over deleted rows, 6 s after the deletes | 200,000 rows; 2 M | 38 ms; 583 | 1.3 ms; 0.06 |
| A read's CPU, with all files in the page cache | 240 blob files; 2,400 | 29 µs; 33 | 29 µs; 29, and in a second run 33; 34 |
| Cutting a log | 371 files; 3,701 | under 0.01 s; 1.64 s | under 0.01 s; 0.07 s |
| The planners' CPU in a tick of 100 ms, with 100 nodes | 3,300 tablets; 33,000 | 18 ms; 26 | 1.4 ms; 2.6 |

## At ten times the size

These ran later, once each on a very busy machine, with one storage node. The scan, the open files, the cut and the planners have both sizes above.

| | One | Ten times |
|---|---|---|
| What a miss reads of storage's files, with 2 M and 20 M small keys | 3 KB | 15 KB |
| What loading them reads | 0.16 GB | 9.6 GB |
| How long loading takes | 40 s | 269 s |
| A node's disk soon after all of 1 GB and 10 GB of values were deleted | 246 MB | 2,782 MB |

Reads for each loaded key grow sixfold, which we put down to filters that no longer fit the block cache. The time for each key did not grow.
The larger run of deletes was stopped at its first look below half the data. RocksDB then had 33 MB. The rest was the log and the last snapshot, which go at the leader's next empty entries.

## The refill

The leader kept a long log only while its snapshot was lent. After the copy it cut twice, the follower's next entry was gone, and it copied again.
Now every replica puts off a cut while a peer lacks what the cut would drop (`Stragglers`), for up to 16 times the usual distance, which for a large state is the state's own size.
Beyond that a copy is the cheaper way.

**Our first fix changed nothing: six copies again.** It went by gossip, which shares the link with the appends. A follower that catches up has 16 MiB of those ahead of each
question, so its answers timed out and it looked absent. A leader now also counts a follower whose appends are being answered.

The cap on copies was 256 MiB/s for a node, less than the 270 MB/s of new files that a node of the target's size makes. It is now 1 GiB/s, a third of a 25 Gbit/s card.
It is still a fixed cap, not a share of what the disk allows.

**Not built:** carrying a copy of the files on after a change of leader. Each replica's files differ, so the follower would have to finish the old leader's snapshot, and
JRaft accepts only the one that the present leader offers. Placement moves no leader during a copy, so only a failure restarts one.

## A zone that is away

After five minutes, all replicas of a silent zone were made again elsewhere: 16 TB at the target's size. And after 150 to 300 s its peers had cut their logs, so it needed
whole copies even if it came back. Now placement waits three times as long for a whole zone, and for `gone-after` again once its first node is back. While a voter is silent, the log
is cut every quarter of the state in place of every sixteenth. By arithmetic that covers about 18 minutes at the target's size, for up to 75 GB more disk a replica,
which is given up when the disk gets tight. The price is two copies for 15 minutes in place of 5.

## Deletes

Four things kept the room, each hiding the next.

1. Deletes are too small to fill a memtable, so no compaction ever met the dead values. Now one is asked for when the live data has shrunk by 15%. We count bytes, not deletes:
   a steady mix of puts and deletes then causes none, and large values that are replaced by small ones count too.
2. The last snapshot links to the dead files, and was replaced only for 256 MiB of them. Now a quarter of it is enough, from 64 MiB on.
3. JRaft takes no snapshot without a new entry. A leader now commits an empty one every 20 s.
4. The log stayed as long as the former state deserved, 400 MB. It is now cut a second time.

Scans step over each deleted row, so tables with long runs of them are compacted too. That cured the large case and not the small one, whose deletes were all still in memory.
So a memtable is flushed once it has 32,768 deletes that are a quarter of its rows.

## The rest

- **Filters.** A table's filter and index were each one block of megabytes, more than a shard of the block cache holds, and so were read anew for each lookup. They are now in parts of 32 KiB.
- **The log's index** was shifted once for each file that a cut dropped. It is now shifted when half of it is empty.
- **Open files.** A replica of the target's size has 3,100 blob files and could keep 1,024 open. It now gets an eighth of the process's limit, which is 32,768 under the shipped
  systemd unit. The gain is about the noise while files are in the page cache, so this was hardly a cliff.
- **Placement.** We blamed the 33,000 tablets, and summing them once for each report took only 26 ms to 18. The run at a tenth of the size showed the rest: for each replica of each group, the
  search for a better node went through all nodes. It now looks at the emptiest of each zone.

## One entry short

The test of a peer that catches up failed 3 times in 26. We had kept the entries that the peer lacks, but an append also names the term of the entry before it. So a peer that stood exactly
at the last cut still needed a copy. With its last entry kept too, the test passed 175 times in 175.
