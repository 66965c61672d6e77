# Where the time goes with 600 client processes, in 0.5.0

An independent test ran the main job on 28ed745a before any of the work on speed was chosen. This entry is its table. Every figure is from one run, and the causes are model-labelled.

**The typical query is near the limit, and the slowest 1% are not.** They wait for the one cache machine that is short of CPU. So the work is to give each server less to do, and to take work away from one that falls behind.

## What ran

| | |
|---|---|
| Machines | 87 virtual ones with 292 cores, for 41 minutes: 24 cache servers of 2 cores, 9 storage nodes of 4, 3 controllers and a watcher of 2, and 50 client machines of 4 |
| Clients | 600 JVMs with default settings and TLS. Two classes were patched to export timestamps |
| Data | 250,000 objects, 5 GB, in 4,096 ranges that moved 500 times a minute. A read averaged 18.4 KB |

This is the full number of clients, but not the full size: the customer has 6 TB and about 2.5 million queries a second. The machines ran their network in software on their own cores, and their speed varied by up to a factor of two.

## The time, beside the limit

The limit is a C program without TLS or cache logic, on the same machines while they were idle. It fetches 60% of a query's 1 to 15 values from random cache machines in parallel, since clients had copies of the rest. It took **2.95 ms** at the median, 7.7 ms at p99, and 10.3 ms on average in its slowest 1%.

| Queries a second | p50, ms | p99, ms | p50 over the limit's | p99 over the limit's | A bare ping meanwhile, p50 and p99 |
|---|---|---|---|---|---|
| 10,000 | 4.7 | 48 | 1.6 | 6 | 2.1; 21 |
| 20,000 | 14 | 76 | 4.7 | 10 | 2.7; 28 |
| 28,000 | 36 | 404 | 12 | 52 | 6.1; 58 |
| 38,000 | 135 | 857 | 46 | 111 | 13; 93 |
| 44,000 | 190 to 320 | 6% fail | | | |

The most that it carried was about 40,000 a second. The idle limit flatters the hardware: beside 10,000 queries a second, the bare program's own median was 4.3 ms.

## The phases of one query

Mean milliseconds along the answer that came last, in 13,326 and 7,303 sampled queries. *Typical* means between the 45th and the 55th percentile.

| Phase | Limit | Typical at 10,000/s | Slowest 1% | Typical at 28,000/s | Slowest 1% |
|---|---|---|---|---|---|
| The caller starts | 0 | 0.17 | 1.5 | 0.19 | 0.2 |
| Until that request leaves | 0 | 0.10 | 21.2 | 0.75 | 171 |
| The link's best round trip | 1.0 to 2.1 | 1.67 | 1.6 | 1.56 | 1.6 |
| Bytes, and queues in the network and the server's loop | 0.85 | 2.77 | 32.8 | 32.5 | 243 |
| Held at the server, by a write, a move or a repeater's question | 0 | 0.04 | 6.8 | 0.43 | 77 |
| Further rounds | 0 | 0.00 | 6.9 | 0.01 | 37 |
| **All** | **2.95** | **4.8** | **71** | **35.5** | **530** |

## The phases of the fleet

Seconds until that share of the client machines had finished.

| Phase | Half | 90% | Last | Long tail | Limit, and why |
|---|---|---|---|---|---|
| Loading 5 GB | 34.7 | 36.0 | 36.0 | 0 | About 12, for 1.7 GB a storage node at the 140 MB/s that a machine could send. Starting the JVMs took 5 |
| A cold start, until all clients were ready | 28.5 | 33.5 | 35.1 | 1.6 | The 600 JVMs were launched over 12 s |
| The same, until no query failed | 24 | 25 | 27 | 2 | 0.6% of the first 68 s failed |
| The same, until the p99 stayed under 1 s | 28 | 30 | 37 | 7 | The client machines were 97% busy, mostly compiling |

## What the machines did

Percent of a machine, at 10,000 and at 28,000 queries a second. Time in the kernel is counted as sending.

| Role | Computing | Sending | On disk | Taken by the host | Waiting for requests |
|---|---|---|---|---|---|
| Client | 6; 10 | 11; 20 | 0 | 4; 3 | 79; 67 |
| Cache | 13; 18 | 40; 48 | 0 | 5; 20 | 42; 14 |
| Storage | 6; 11 | 12; 21 | 3; 6 | 4; 2 | 74; 61 |
| Controller | 9; 5 | 13; 9 | 2; 1 | 7; 2 | 70; 83 |

Only the cache machines were busy. At 28,000 a second a server's loops ran for 0.35 cores, and waited 0.98 for a core. Most of the CPU went to the software network, so real hardware should carry more.

## Why the last were last

- **A slower machine.** At 28,000 a second, 81% of the slowest queries ended at one server, whose loops needed 0.41 cores for what took a neighbour 0.30. Of the slowest, 97% overlapped a stall of their server's whole machine of 8 ms or more, against 59% of typical ones.
- **Waiting before asking somebody else.** At 10,000 a second, 46 of the slowest had a request that left late. A stand-in answered 43 of those, which fits the second read after 20 to 40 ms.
- Misses and the clients' garbage collection explained nothing.

## After a fault

At 28,000 queries a second. No answer was wrong or stale among 57 million, and a planted stale read was caught.

| Fault | Queries failed for | Why |
|---|---|---|
| A cache machine dies or pauses, a storage machine loses power, or the controllers' leader is cut off | None failed | |
| A third of the cache machines lose power | 21.5 s, and 80 s at 36,000 a second | The survivors were 98% busy with deputies' reads and refills. One slow server kept its ranges |
| All cache servers restart | 53, 79 and 105 s | The first few back got nearly every range, and gave up 9 a second |
| The same, with the ranges shared evenly by a patch | 109 s, until the load was cut | One slow server kept its ranges |
| A key of 20 KB is in 80% of queries, and written 400 times a second | None failed | Its writes took 0.6 s, and 4.3 s at p99: [slow reads kept it paused](bugs/slow-reads-keep-a-hot-key-paused.md) |

## What it does not show

No cache machine was large enough to take its network out of the limit, no peer ran beside it, and most faults ran once. Nothing checked that a query's keys were of one instant.
