# Where the cache keeps its entries

**Partly not shipped.** What this entry says of commits after 7c8a25b4 describes the tree of 03daedd8, which was never released.

## The problem

Three needs pull apart. The resident size must stay within 1.2 times the limit plus 300 MB, for
values of 200 bytes as well as 20 KB. A hit should cost no lock and no shared write. And linked
readers want the value in place, with no copy, for as long as their function runs.

Early measurements with throw-away servers gave the hints. Behind Netty, Caffeine's bookkeeping cost
about 0.8 µs a read: 899,000 pipelined reads/s of 200 bytes, against 1,503,000 with a bare
`ConcurrentHashMap`. Reading the clock for each key cut a bare map from 5.3 to 2.0 million reads/s.
G1 paused for 17 to 92 ms, and ZGC for about 0.1 ms.

## Options

Only the last was built. The others fell to arithmetic.

- **A Java map of entry objects, with pooled Netty buffers for values, and Caffeine's policy fed by
  sampled reads.** Key, entry, two map nodes and a buffer object come to some 250 bytes of heap for a
  200-byte value. The heap would have to be as large as the limit for small values, and the collector
  would fill that same heap with garbage when values are large. A reference count on a hot key is
  also one cache line that every core writes.
- **Slab classes, as in memcached.** Memory stays with the size class that first took it, and freeing
  single entries under lock-free readers needs a grace period for each.
- **One ring for each thread.** No fragmentation at all. But when the data fits and a few keys are
  overwritten, the tail has to copy gigabytes of live entries to reach the holes.
- **Segments that are filled once and emptied whole.** The limit is exact, a grace period is paid
  once a megabyte, and cleaning can choose the segments with the most holes.

The index stayed on the heap, as arrays of `long`. The collector does not trace them, and it frees a
replaced table safely under readers, which would otherwise need a second reclamation scheme. The
price is a cap of one entry for each 256 bytes of the limit, to keep the index within an eighth.

There is one table for each of 4,096 slices of the positions. A single table would make every
hand-over and every purge scan all entries, eight times a second, and would stop its loop for tens of
milliseconds each time that it doubled.

## Is the eviction good enough?

We use S3-FIFO because its only work on a hit is a counter that stops at 3. We bent it to work on
segments, so we compared it with Caffeine and plain LRU on the same requests, with ten times more
data than fits. The other two were charged only 48 bytes an entry, which flatters them. Hit rates in
the second half of each run:

| Traffic | Ours | Caffeine | LRU |
|---|---|---|---|
| 2,000,000 keys of 200 B, Zipf 0.99 | 80.6% | 81.6% | 77.6% |
| the same, Zipf 1.2 | 95.9% | 96.0% | 95.7% |
| 100,000 keys, log-normal around 20 KB, Zipf 0.99 | 77.1% | 76.1% | 72.5% |
| the same, with a drifting hot set | 77.0% | 74.2% | 72.1% |

At 200 bytes we held 172,000 entries to their 200,000, which accounts for about the point that we
lose. An insertion took 0.3 µs at the median for 200 bytes and 1 µs for 20 KB. The one in several
thousand that empties a segment of small entries took 1 ms, on a busy machine. That is why segments
stop at 1 MiB.

## What we got wrong at first

A segment whose entries have all been read frees nothing when it is cleaned. The first sketch copied
it anyway, which could copy the whole cache three times before anything was evicted. Such a segment
now goes round the queue whole, and only its counters are lowered.

Memory first came from `Arena.allocate`, a segment at a time. That zeroes each byte before anything can
ask for huge pages, so it is now one `malloc` with `madvise`. Huge pages then showed a cost of their
own: in a virtual machine the first write to one stopped the loop for about 5 ms, 1.5 times a second.
The cache kept reaching new pages because it compacted only at its limit. It now compacts once a third
is holes, and another thread takes pages ahead of their use.

The heap broke the limit before the entries could. Left to itself, ZGC let a server with a limit of
100 MB grow to 2.87 GB resident. Our first fix did nothing, because it took ZGC's default soft limit,
90% of the maximum, for a user's choice. With the soft limit set from the memory limit, and ten times
more data than fits:

| Run | Limit | Peak resident | Allowed |
|---|---|---|---|
| A server under `catalog` | 100 MB | 352 MB | 420 MB |
| A server under `permissions` | 20 MB | 252 MB | 324 MB |
| The entries alone, 200 B | 1,074 MB | 1,376 MB | 1,589 MB |
| The entries alone, 20 KB | 1,074 MB | 1,430 MB | 1,589 MB |

## One array of over 256 KiB

The capacity for misses fell by a third after 0.2.0. We suspected the new queues for storage, the client's window, RocksDB's partitioned filters and a colder compiler.
A profile showed the cache servers' collector instead, running without pause although only 18 MB were live.

ZGC puts objects of over 256 KiB in pages of up to 32 MiB, and counts the whole page against the soft limit, which was 116 MiB. A small server of 0.2.0 had no such object.
Now it had two: a table in `RewrittenKeys`, too large by its header alone, and the directory of Bouncy Castle's jar, 681 KB, which had joined the servers' class path.

Three cache servers of 16 MiB and one storage node shared five cores. One client kept 256 reads of eight 1 KB keys open for 24 s, and the last 6 s count.
The last column is the peak resident size with a limit of 100 MiB and misses of 20 KB, where 426 MB are allowed.

| Build | Thousand reads/s, by run | Collections of a server | Resident, MB |
|---|---|---|---|
| 0.2.0 | 10.9; 12.2 | 91 to 112 | 381 to 386 |
| With both arrays | 7.9; 6.9 | 494 to 546 | 382 to 394 |
| The table halved, which left a page of 16 MiB | 8.2; 7.8 | 154 to 573 | |
| Both arrays, and a limit 32 MiB higher | 10.3; 9.4; 10.0 | 58 to 105 | 434 to 454 |
| **The table halved, and a limit 16 MiB higher** | 13.5; 9.9 | 83 to 115 | 410 to 422 |

The machine's speed drifted between runs, so the count of collections is the surer figure. Keeping the jar off the class path would cost no memory, but nodes with TLS read their keys with it.

Misses of 20 KB had a second cause. With a limit of 100 MiB, values of that one size left 7% of a segment empty, so all of them went to elastic segments. Each of those is allocated
and freed alone, and closing its arena stops every thread. The elastic path now begins at a tenth, where it began at a sixteenth.

| 20 KB misses, 100 MiB | Reads/s, by run |
|---|---|
| 0.2.0 | 4,690; 4,636 |
| Room for the collector alone | 2,589 |
| No elastic segments under 32 KiB alone, which also wasted a third of a very small cache | 2,470; 2,512 |
| Room for the collector, and elastic from a tenth | 3,415; 3,556 |

Neither change helped without the other. We have not found where the last quarter goes.
