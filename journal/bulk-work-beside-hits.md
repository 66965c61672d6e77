# Keep bulk work away from hits

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: 2,000 moves on real processes, CPU time of the index, and round trips counted in a held story. The gain in p99 was not measured.

## Many moves to one server

2,000 moves to one server stalled it for 7 s. At each arrival it looked at every key set that awaited its last owner, and for each of those at every arrival: the cube of their number.
Three more places were quadratic. Each write passed every open write log, the prefetcher searched its queue at each event, and the donor searched its copies for each range that had left.

Arrivals, logs and copies are now kept by slice (`BySlice`), and an arrival settles only its own sets. The same 2,000 moves took 1.2 s, on a machine with five times more runnable threads than cores.
Nothing failed, the slowest read took 123 ms and the slowest write 217. Ranges that crowd into one slice still cost the square of their number, with a small factor.

## Hand-overs

One page of 64 KiB was in flight, so a range of 94 MB took 1,200 round trips or more. Pages were also built and decoded on serving loops, which is why they were [paced](pacing-a-hand-over.md).

| Option | Judgement |
|---|---|
| Larger pages | Each would hold up the receiver's hits for longer |
| Copy parts of the range side by side | One tag cannot be cut, and each part scans its whole slice |
| A new message for a stream | A server of the last release closes the link on it |
| **The donor keeps the cursor, and returns a constant in its place** | An older receiver echoes the constant. A newer one that sees it asks for up to 16 pages at once |

A page keeps its place in the window until it is stored. The window falls to one page when an answer takes 250 ms, or a narrow link would time out on all of them. 160 pages now take under 32 round trips.
Both ends run on a loop that serves no hits, and the pacing is gone.

## Maps

A whole map of 64,000 spans was built for each joining client, on that client's loop. It is now built once for each epoch, on the other loop, and goes to one link at a time.
Only the serving loop may use the link, so at first it still encoded the 1.5 MB for each client: 2.6 to 6.9 ms of CPU, and 36 the first time. The spans are now an `EncodedList`, whose bytes are made
with the map, and the loop copies them in 0.1 to 1.0 ms, or 7 the first time. Those are from one run of 60 encodings each, on a busy machine. TLS still encrypts them on that loop.

## Tables that grow

A slice's index doubled in one step, and one tag can make a slice as large as the memory. Looking in two tables during a resize would have cost every miss. So readers keep the old table, while the
writer fills its successor 32 slots at a time and applies each change to both. Key sets grow the same way.

| 4 million keys under one tag, one run | Longest 50 puts, CPU ms | All puts, CPU ms |
|---|---|---|
| Before | 82 | 1,394 |
| After | 2.0 | 1,760 |

What remains is the JVM's zeroing of the new array.

## Cleaning

Eviction cleaned a whole segment in one step, which is 14,000 entries of the smallest size.

| Option | Judgement |
|---|---|
| Smaller segments for small entries | Segments have one size so that any can be reused, and their ids are few |
| Clean on another thread | Each slice's index has one writer, and hits rely on that |
| **Each put cleans 4 KiB and eight times its own size** | The spare segments that a partition keeps anyway take the puts meanwhile. Once half of those are gone, a put finishes the segment as before |

| The last 2 million of 6 million puts of one byte into 256 MiB, one run on a busy machine | Longest put, CPU ms | 20th longest | All, with the timer's own cost |
|---|---|---|---|
| Before | 7.0 | 5.7 | 2,225 |
| After | 0.75 | 0.40 | 2,685 |

Our first step was 16 KiB. Steps come in consecutive puts, so 20 puts together still took 5 ms. One long step remains: when the table of ghosts is first made, or doubles, several segments make room for it at once.
