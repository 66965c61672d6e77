# Flow control for reads

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: `ReadOverloadTest` and `ReadSurgesTest`, which are seeded simulations, and three runs of real clusters for each build.

## The problem

The client failed reads that it could have served. After all cache servers had restarted, 26,536 reads failed although they were back, since the limit on
retries had shrunk to 32 keys. An application that stood still for 3 s at 20,000 reads/s lost 22,000 to 30,000, since the cap on open work charged 1 KiB a key.
At four times the capacity for hits, goodput was 35 to 39%. Five classes inferred overload from delay, each to mend what another had missed.

## What we chose

One class, `Window`, with a limit and a queue. An operation in it fails only at its deadline or when the queue is full. It replaces `RetryWindow`, `OverloadGauge`,
`PlaceLimit`, the swamped state of a link and the cap on keys at backups. Requests carry their deadline, and memory is charged at about its real size, apart from that of writes.

| Question | Options | Why |
|---|---|---|
| Which reads need a permit? | All; or only those that have met a queue | With all, a client's hits wait behind its misses, and at four times the capacity three in four would fail. One storage group that refuses everything would also hold every permit. So each read is sent once, unless its link has a backlog |
| How many windows? | One; or one for backlogs and one for refusals | Reads that a slow group refuses keep their permits for seconds. With one window, a passing backlog would then fail reads of healthy groups |
| Which order? | LIFO once the queue has stood for 100 ms; or only once the oldest is nearly late | A spike of three times 70% load for 2 s leaves 2.2 s of work, which drains in 7 s. In order, no read waits over 2.2 s. Newest first, the oldest waits 9 s and fails. The price is that reads take seconds during a spike, and in the first seconds of a lasting overload |
| How does the limit recover? | By time alone; or, while reads wait, also no faster than they end | See below |
| A library? | Netflix's concurrency-limits | Its limits count calls and not bytes, and grow only with traffic. The limit here is ten lines; the rest is the queue |

## What failed on the way

The figures are goodput as a share of capacity, in the simulation with real servers and reads of seven or eight misses, at 1.5 and 4 times the capacity.
The sharder was on, and spread the keys unevenly over three servers halfway through.

| Step | 1.5 times | 4 times |
|---|---|---|
| Recovery by time alone. A server refuses a first attempt only while its link's own queue stands | 58 to 71% | 46 to 53% |
| The server also refuses first attempts of a link that is retrying, until it has no queue | 76% | 94%, but 45 to 90% from second to second |
| While reads wait, the limit grows by a quarter in a round trip at most | 85 to 90% | 96 to 110% |
| The same with ranges that stay put, on six seeds | 99 to 102% | 104 to 116% |

Over 100% comes from reads that share a key. Storage was saturated throughout: what was lost went to keys of reads that later timed out.
With recovery by time alone and answers that took 600 ms, the whole queue was let in before the first refusal came back.

- A refused read kept its permit through pauses of up to 1.3 s, so a queue drained slowly after storage had recovered, and one seed lost reads. Its pause is now no longer than the time since any read with a permit was answered.
- With a full queue and the oldest first, every answer took 1.1 s at four times the capacity for hits. A nearly full queue now also serves the newest.
- We removed the rule that keeps one small request in flight on a crowded link, and guessed that one fetch for each key had made it needless. An owner of 300 clients then took 5 s to recover from a stall, so it is back.

## On real clusters

Three cache servers and one storage node had five cores, and one client three. Reads had eight keys. Capacity is that of a closed loop of 256 reads, while the cluster was still warming.
All figures are thousands of reads a second, in three runs.

| | Capacity | Goodput at 1.5 times | At 4 times |
|---|---|---|---|
| Hits of 20 KB, 0.2.0 | 19.9; 24.1; 24.7 | 22.7; 23.7; 17.1 | 13.9; 20.0; 11.8 |
| Hits, with windows | 29.6; 23.2; 28.5 | 30.4; 36.7; 34.5 | 15.5; 20.8; 15.6 |
| Misses of 1 KB, 0.2.0 | 12.6; 13.1; 11.7 | 13.6; 18.3; 15.8 | 19.9; 22.2; 19.6 |
| Misses, with windows | 7.6; 6.4; 7.8 | 4.9; 6.8; 3.7 | 1.4; 3.0; 0.9 |
| Misses, with `FirstAttempts` and `ShedGroups` too | 7.7; 8.5; 8.2 | 8.4; 10.3; 9.0 | 3.6; 9.5; 8.7 |

We had guessed that a refusal is cheap, and the simulation, which charges no CPU for one, agreed. In fact a flood that is sent once and refused takes the CPU that the answers need.
So one of the old rules is back in a small form: a client keeps a large flood at home while next to none of it gets through. And a server refuses the rest on the link's own loop.

## What is left

The lower capacity for misses in that table came from the collector, and is [mended](cache-memory.md#one-array-of-over-256-kib). Goodput in a flood of misses is still below that of 0.2.0:
in one run each, with 32 MiB of room for the collector, 9.5 against 12.0 at 1.5 times the capacity, and 4.5 against 10.7 at four times.
At four times the capacity for hits, goodput is 53 to 90%, short of the aim of 90%. The client's one loop probably spends the rest on the surplus, whose failures run their callers' code there.

With the sharder on, three of six seeds reach only 73 to 85%. One server has a queue and the others have none, so those fetch keys for first attempts
that the first server refuses. A cure would have to tell all servers that a client's first attempts are in vain, without refusing a healthy group's misses.

## Read spacing is gone

It gained 10 to 23% per core on `permissions` at over 5,000 queries a second on one link, and raised the median by a quarter or more. A client of a large cluster
sends a few hundred on each link, where it cannot act. Servers of 0.2.0 still ask for it, in two bits that are now ignored.

## Whose fault a late read is

`verify surplus` failed once: of 4,008 reads in a flood of misses, 14 ended as `TIMEOUT` or `UNAVAILABLE`. A read that runs out of time reported its latest setback, and in an overload
that can be a moment's silence or a range that has just moved. A read that has been shed or queued now ends as `OVERLOADED`, as a write already did, and its message still names that setback.
The price is that a read which is shed just before a real outage blames the overload.
