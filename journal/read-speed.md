# Where a read's CPU goes, and what we did about it

The aim was twice the queries/s per core of the best peer on `catalog`. The model behind it was simple: sending 20 KB
costs every server the same, 56% of our reads send nothing, so we should need less than half. The
[baseline](baseline.md) did 6,050 per core, and Valkey over 8,000. [docs/performance.md](../docs/performance.md) has today's figures.

## What the model left out

Profiles of a flooded `catalog`, with async-profiler and kernel stacks, as shares of each process:

| Client | Share | Cache server | Share |
|---|---|---|---|
| The benchmark's CRC of every byte | 23% | `sendto`, of which a third is its copy | 42% |
| `recvfrom` | 15% | Copying values into the send buffer | 14% |
| Allocating and filling an array for each value | 14% | Finding the entry | 11% |
| Deciding whether to keep a copy, and looking for one | 10% | Encoding the rest | 6% |
| The collector | 7% | The compiler, still at work after a minute | 4% |

- **The reads that stay home are the cheap ones.** Hot values sit in the server's processor cache, and cost a peer little.
  What we still send is the cold tail, so each of our values cost the server nearly twice what Valkey's average did.
- **A local hit is not free.** Sixteen clients hold 320 MB of copies, so reading one means fetching it from memory.
- **Streaming values evicts everything else.** A binary search of an almost empty array showed as 3 to 6%: it was a cache miss.
- **Halving the bytes does not halve the system calls.** A query still asks both servers, and gets fewer values for it.

## What we tried

| Change | Result |
|---|---|
| Lend each value to the caller in the receive buffer (`readInPlace`); a flat table of copies, with lookups staged so that their misses overlap | Kept. The client fell from 77 to 49 µs a query. |
| In the server: staged lookups, hand-written codecs for reads, huge pages | Kept. With the next two rows, the server fell from 74 to 57 µs a query. |
| One reused buffer for each loop, and replies flushed before the next link is read | Kept. |
| A map bucket with no boundary holds its value directly | Kept. The lookup left the profile. |
| Netty's pooled allocator instead of its adaptive one | Kept. With 100 clients the adaptive one spent 10% of the server on zeroing chunks that it had just freed. |
| Shenandoah, G1 or the parallel collector with huge pages, instead of ZGC | No gain per core at 14,000 queries/s (5,280, 5,260 and 3,930 against 5,100), and the last two could not sustain that load. |
| Sending from the entries with no copy, by `writev` or `splice` | No gain, and twice the cost: see [one-transport.md](one-transport.md). |
| Shorter scheduler slices for the loops, so that they pre-empt the collector | Not known. The one trial fell on a noisy host, and we left it out. |

These are single runs of 10 to 20 s with 40,000 to 60,000 objects, beside other runs on one machine. They rank the changes, and no more.

## The tail

With ranges arriving cold, 4% of the servers' reads went to storage, so the p99 was storage's: 23 ms. Warm hand-over
brought the hit rate to 99.6%, and the p99 only to 8 ms. We blamed the moves, and were wrong twice.

1. The remaining misses were first reads of keys that do not exist. At 3.6 remote keys a query, 0.4% is enough to own the p99.
   For a while the benchmark asked for each such key before it began, which hid the problem. Now an owner lists the keys of its
   ranges and answers from that, and the benchmark no longer asks.
2. Timing each task of the server's loop in CPU time, which a busy machine cannot distort, showed one of 5 ms about
   three times a second. It was the first write to a fresh huge page, which the hypervisor had to supply. A server now compacts before it
   takes new memory, and touches all of it at the start if the JVM has `-XX:+AlwaysPreTouch`.

## A bug of our own making

The first full measurement, of `8d55028`, was a disappointment. Medians of three runs with 20 s steps, lowest and highest:

| | Rangefence | Valkey | memcached |
|---|---|---|---|
| Queries/s per core | 7,270 (7,140 to 7,460) | 6,760 (6,530 to 7,150) | 6,740 (6,290 to 7,240) |
| Highest load, queries/s | 23,100 (22,100 to 23,700) | 25,100 (23,700 to 25,800) | 22,200 (22,200 to 25,800) |
| Query p50 at about 17,600 a second, ms | 0.28 (0.23 to 0.34) | 0.96 (0.47 to 1.06) | 0.35 (0.32 to 0.39) |
| Query p99, ms | 5.1 (3.6 to 6.5) | 9.4 (2.5 to 148) | 2.8 (2.0 to 21) |
| Query p99.9, ms | 9.7 (7.3 to 21) | 20 (6.4 to 178) | 8.4 (5.2 to 57) |
| Write p99, ms | 16 (11 to 17) | 9.2 (2.3 to 148) | 2.6 (1.8 to 21) |
| Stale reads, errors | 0, 0 | 0, 0 | 0, 0 |

Three of the six peers' runs ended on a load that they answered in full, but with a p99 above the search's limit.

Fuzzing under a memory cap then showed that the reused buffer came from the unpooled allocator, and so did every buffer made
from it: each frame that straddled two reads cost a fresh, zeroed allocation. The profiles had said so, as 1% of
`unsafe_setmemory` under `FrameReader.read`, and we had put it down to the pool. With that fixed the ratio went from
1.08 to 1.2 and the highest load from 23,000 to 31,000. It was another machine and a few other commits too, so not all of that need be the fix.

## A second round

| Idea | Result |
|---|---|
| A window of reads for each link | It ended the collapse above the peak, and raised the highest load by about 15%. Per core it gained 5%, which is within the noise. See [a-window-for-reads.md](a-window-for-reads.md). |
| Touch each page of a batch's values first, so that their misses overlap | No gain. In a loop over cold arrays, a 20 KB copy or checksum took 1.9 to 2.8 µs without, and the same or more with a touch every 4,096 to 64 bytes. One core's bandwidth is the limit, not latency. |
| Huge pages for the heap, which ZGC cannot have on these machines | They took a quarter off that loop. In the benchmark G1 with huge pages gave 6,350 to 6,890 per core against ZGC's 5,460 to 6,710, and generational Shenandoah 4,710 to 5,780. Those were three runs with four benchmarks at once, and G1 pauses, so ZGC stays. |
| `sendfile` from the page cache, in the C program of [one-transport.md](one-transport.md) | 17 to 33 µs a value, sender plus receiver, where a copy and `write` took 8 to 19. `writev` beat the copy in five of eight noisy pairs. The copy that it would spare is 3% of a server's profile, which is not worth holding entries until a flush. |
| Reno in place of BBR on our sockets | Not done. BBR's pacing timers are 8% of a server's CPU here. But the peers pay them too and cannot choose, so the gain would be the kernel's setting and not ours. |
| Fewer objects on the way to a key set's table | Kept, but not timed alone. The lookup was 12% of a server on `permissions`. |

We also learnt to run one benchmark on a machine at a time. With four on separate cores, each system's rate per core fell by over a third, and the
p99s meant nothing. The work is bound by memory, which cores share.

## Why we thought that twice was out of reach

We concluded from what follows that the kernel forbids twice the peers' rate. That was wrong. A bare prototype on the same kernel had 1.9 to 2.1 times
on `catalog`, and over twice on `permissions`: see [the-servers-hit-path.md](the-servers-hit-path.md) and [a-flat-read-path.md](a-flat-read-path.md).
The kernel's share is not fixed, since it depends on how many messages and wake-ups we cause.

Profiles near the peak, with exact attribution of inlined code:

| Cache server | Share | Client | Share |
|---|---|---|---|
| `sendto`, with the zeroing of its pages and the receiver's wake-up | 45% | The benchmark's checksum | 18% |
| Fetching values from memory | 18% | `recvfrom` | 18% |
| Finding entries and their tenures | 9% | `sendto` and waiting for events | 19% |
| Writes, apart from their sends | 5% | Finding and admitting copies | 10% |
| All the rest | 23% | All the rest, the load generator included | 35% |

About 60% of a query is the kernel's work and the touching of bytes, which we took for fixed. If everything else cost nothing we would be
a little above twice the peers. The model that promised 2.3 times took all values to cost the same. They do not: the hot values, which our clients keep,
are in a peer's processor cache and cheap for it to send. The check is Valkey with a client-side cache of the same size, which promises nothing and keeps
nothing: in our one run it gained 1.26 times over plain Valkey.

- **`permissions`.** There are no bytes to save. Valkey spends about 1.1 µs on a key, client and generator included, and a quarter of that is the
  generator, which we pay too. Twice its rate leaves 0.27 µs for each key, which is two misses in the processor's cache. A local hit has more than that, and the 15% of
  reads that travel are the coldest, at about 3 µs each in the server.
- **`contended`** and **`hot-key`** are in [waiting-for-a-commit.md](waiting-for-a-commit.md), and **a killed server** in
  [when-a-server-dies.md](when-a-server-dies.md).
- **The p99.** The collector and the compiler share two cores with the loops, and a loop that wakes behind one of them waits for its slice to end.
- **Moves** are three commits in a row, on the disk that the writes use: see [a-thousand-servers.md](a-thousand-servers.md).
- **PostgreSQL** does 1,470 per core here, a fifth of Valkey, so ten times that is the same target as twice Valkey.

A flaw in the workload adds noise: as the hot set drifts, now and then a value of 200 KB or more is the hottest key for
half a second. The mean holds over a minute, but that burst can double the bytes, and it hurts systems without copies most.
