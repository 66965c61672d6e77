# Revalidation, read leases, and what they cost

All runs here were on one shared 32-core machine under heavy load from other work, where identical runs differed
by up to a factor of two. Trust the shares and the waits, and only large ratios of speed.
[The published figures](../docs/performance.md) come from a quiet machine.

## Each alone, and together

`bench catalog` at commit 6372457, with 50,000 objects, room for 1% of them, 200 writes/s and 500 moves a minute. One run for each cell,
and no stale read in any.

| Copies | Local / revalidated / whole | Queries/s per core, flooded | The same at 8,000 queries/s | Write p50, ms | Move p50, ms |
|---|---|---|---|---|---|
| None | 0 / 0 / 100% | 7,100 | 4,000 | 4.5 | 24 |
| Revalidation | 0 / 52 / 48% | 19,200 | 5,000 | 5.5 | 25 |
| Leases | 57 / 0 / 43% | 12,200 | 6,100 | 6.2 | 28 |
| Both | 57 / 0.4 / 43% | 15,600 | 5,300 | 2.9 | 19 |

Any kind of copy about doubles the flooded figure. These runs cannot rank the three kinds, and show no cost of leases
to writes or moves above the noise. (Revalidation's share is lower only because a not-found counts as sent whole.)

Both is the default, because each kind has a workload where it alone helps. On `permissions` a value is no larger than the question
about it, so only leases save anything: 86% of the reads were local. On `contended` only 3% were local, and 14% were revalidated.

## What a lease costs a write

Three cache servers, three storage nodes and 20 KB values. A paused client here is one whose event loop is blocked.

| Case | Median, ms | Slowest, ms | Trials |
|---|---|---|---|
| A write to a key with 0, 1, 16 and 64 live holders | 6.2, 7.5, 7.9, 7.6 | 13, 21, 19, 35 | 100 each |
| The first write to a key of a paused client | 450 | 495 | 15 |
| A later write to another of its keys | 4.4 | 12 | 15 |
| A write to a key that it does not hold | 4.5 | 9 | 15 |
| Another client's read of the key whose write is waiting | 0.9 | 1.1 | 15 |
| A move of a range in which it holds a key | 471 | 525 | 15 |

So a paused client costs one term once, not one term for each key, since all its leases on a connection share a deadline.

## Keys that change faster than they are read

Keeping a value costs about half as much as receiving it: a copy to cold heap, and later the collector. We replayed one client's
reads with that cost, and a given number of reads for each write. The table gives total work, where 1 is a client with no copies.

| Reads for each write | 0.1 | 0.5 | 0.9 | 2 | 6 | 30 |
|---|---|---|---|---|---|---|
| Always keep the value | 1.18 | 1.00 | 0.90 | 0.76 | 0.60 | 0.49 |
| Keep only the version below 0.5 ([removed since](snapshots-by-ages.md#what-was-removed)) | 1.03 | 1.02 | 0.93 | 0.76 | 0.60 | 0.49 |
| The same below 1 | 1.02 | 1.01 | 0.97 | 0.78 | 0.60 | 0.49 |

The replay leaves out the table's own time. In a profile of `contended`, which has about 0.9 reads for each write, the table and
the collector took a quarter of the client's CPU to spare 17% of the reads. There, copies at best break even.

## Where the client's time went

We expected system calls. The first profile showed cache misses instead: each 20 KB value streamed through fresh heap, and pushed
everything else out of the processor's cache on its way.

| Share of the client's CPU on `catalog` | Before | After |
|---|---|---|
| Allocating values and copying them to the heap | 8% | under 2% |
| The collector's threads | about 6% | under 1% |
| The kernel, and the benchmark's own checksums | 32% | 53% |

The runs differ in load too (8,000 queries/s, then flooded), so take the table as a rough one. `readInPlace` made the difference. It lends
each value from the receive buffer, and only the few that are admitted reach the heap.

**A flat index alone gained nothing.** On `permissions`, lookups in a `ConcurrentHashMap` took 15% of the client's time, and in our
first flat index 17%. The misses had only moved, from the map's nodes to the copy and its key. So a copy now holds bare arrays in place of four
objects, and a query's keys go through the index a step at a time, so that their misses overlap. That cut each entry's overhead from 232
bytes to 160, and raised the share of `permissions` reads that find a copy from 85.2% to 86.0% in replay. We did not time these two steps apart from `readInPlace`.

## When a lease is worth a ping

At first, one use of a connection's leases kept them alive for 5 s, at four pings a second. That is right for three
servers. With 1,000, most connections see a read a second or fewer: in `verify thousand-servers`, 596 clients sent
3,600 reads a second, and by that rule four times as many pings. Now each use earns 240 ms, so a ping goes out only
where it has saved a request. The price is a round trip for a key that is read less than about three times a second
on an otherwise quiet connection.

| At 5,000 moves a minute, one run each on 8 busy cores | Before | After |
|---|---|---|
| Wake-ups a second of the servers' loops | 16,900 | 11,200 |
| Cores for those loops | 2.0 | 1.7 |
| Cores for the clients' loops | 1.6 | 1.0 |

We had expected to save 2.5 cores. Pings are cheap beside the reads and map updates that remain.

## When to ask for a lease

A new copy asks for a lease at its next read. Once the key has been seen to change, it asks only while it averages four unchanged reads
for each version. A client that closes a link ends its leases first and says so, so that no write waits for it.
