# Which rule explains each miss of the read path

## The question

The read path misses its aims on `permissions`, on `catalog`, through blocking calls and through the gateway. For each we wanted the bare prototype with only the responsible rule added, or the finding that no rule is responsible.

Figures are from an 8-core virtual machine on a very busy host, with 500,000 records for `permissions` and 30,000 objects for `catalog`. The systems stayed up side by side and took turns at steps of 2 to 10 s.
A figure is the median of three or four, and only those within one table compare. Short steps, a minute or two after a start, make our p99 worse than in the full benchmark.

- *Rules* is the prototype with each write sent to another process first, and each recall acknowledged. It has no disk, moves or snapshots and gives a few stale reads, so it is a ceiling.
- *Flooded* means as many queries as would be answered. *Highest* is the benchmark's own search for the highest sustained load, from which the published rate comes.

| Aim | The prototype, with which rule | Its figure | Ours | Explained |
|---|---|---|---|---|
| `permissions`, 2x | Rules | 1.90x and 2.08x | 1.13x and 1.17x | No |
| `permissions`, p99 no worse | Rules | 0.27x | 1.8x | No |
| `catalog`, 2x | None; then writing through, with acknowledged recalls | 2.03x; 1.92x | 1.52x | The miss is, but not its size |
| `catalog`, 1.25x at the common load | The same | 1.25x; 1.27x | 1.06x | No |
| `catalog`, half the p99 | Rules | 0.21x | 1.2x | No. [Beside storage's load](a-core-for-each-loop.md#the-prototype-beside-it) it had about 1x |
| Blocking, 1.3x and p99 no worse | A caller hands its query to a loop | 0.86x and 8.0x | 1.04x and 7.2x | Yes |
| Gateway, 1x and 1.5x the p99 | The extra hop | 0.91x and 3.0x | 0.53x and 5.6x | The misses are, but not their size |

## Where the CPU goes

Microseconds a query, from each thread's scheduler statistics, with the kernel's share in brackets. The last two rows do not count in the rate per core.

| | `permissions`, flooded: Rules | Ours | At 300,000/s: Rules | Ours | `catalog`, flooded: Rules | Ours | At 16,000/s: Rules | Ours |
|---|---|---|---|---|---|---|---|---|
| The clients' loops, with generator and checker | 2.88 (14%) | 4.89 (7%) | 6.59 (56%) | 6.48 (24%) | 34.1 (52%) | 43.2 (39%) | 80.9 (66%) | 84.8 (55%) |
| Their other threads | 0.04 | 0.10 | 0.02 | 0.06 | 0.2 | 0.9 | 0.4 | 1.5 |
| The servers' loops | 0.92 | 2.25 (27%) | 4.61 | 3.48 (43%) | 44.7 | 50.4 (52%) | 68.2 | 73.5 (52%) |
| Their compilers | | 0.18 | | 0.12 | | 3.0 | | 4.3 |
| Their lease threads | | 0.11 | | 0.12 | | 1.4 | | 2.7 |
| Their collectors | | 0.07 | | 0.06 | | 1.0 | | 1.3 |
| Storage | 0.25 | 6.65 | 0.39 | 7.89 | 2 | 94 | 4 | 192 |
| Controllers | | 0.90 | | 1.13 | | 18 | | 34 |

Two to four fifths of the prototype's servers are the kernel. Its "storage" is a process that only acknowledges.

## `permissions`

| Queries/s per core | Flooded | Highest | p99 at 300,000/s, ms |
|---|---|---|---|
| Valkey | 114,000 | 99,100 (98,000 to 108,000) | 11 (6.7 to 16) |
| Rules | 263,000 | 206,000 (185,000 to 216,000) | 3.0 (2.3 to 4.1) |
| 005290df | 114,000 | 100,000 (95,400 to 108,000) | 35 (17 to 75) |
| 7da78a90, with [fewer messages](fewer-messages.md) and the other changes between the two | 139,000 | 116,000 (96,500 to 119,000) | 20 (9.7 to 24) |

In an earlier run Valkey sustained 132,000, the prototype with no rule 240,000, Rules 250,000, and we 149,000. So by the published method the prototype is itself at the aim, and not the 2.3 to 2.9 times that floods show.

Profiles of the flooded clients, which took 3.0 and 5.5 µs, split roughly so:

| µs a query | Rules | Ours |
|---|---|---|
| Generator and checker | 1.5 | 1.7 |
| Hashing keys | 0.1 | 0.2 |
| Finding copies, and routing | 0.5 | 1.0 |
| Opening a query that travels, and encoding its keys | | 0.5 |
| System calls | 0.4 | 0.5 |
| Taking answers, and choosing copies | 0.4 | 1.1 |
| The rest | 0.1 | 0.5 |

A key that travels costs our client about 1.5 µs and a local one 0.2. Most of that is waiting for memory: a query is some seven objects, which have left the processor's cache when its answers come.
Three such waits were cheap to remove (a2bec888), and were about 6% of a profile. We did not time that apart. A second, flat path for `readEach` would by our estimate save 8% of the whole, and would state the snapshot's rules twice, so we did not build it.
Of our server about a third is writes and a sixth lookups. No single item on either side is over a tenth of the total.

## `catalog`

| Queries/s per core | Flooded | Highest | At 16,000/s | p99 there, ms |
|---|---|---|---|---|
| memcached | 8,870 | 6,630 (6,330 to 7,210) | 5,840 | 4.6 (3.4 to 16) |
| Prototype | 17,600 | 13,400 (13,400 to 17,700) | 7,320 | 1.2 (0.60 to 1.7) |
| Rules | 16,300 | 12,700 (11,300 to 13,500) | 7,400 | 0.97 (0.92 to 1.3) |
| Ours | 10,500 | 10,100 (8,070 to 11,400) | 6,220 | 5.5 (3.5 to 9.0) |

In another run the flooded ratios were 1.62, 1.67 and 1.33. The two rungs' ranges overlap, so all that they show is that the prototype has no margin over 2x for any rule to use.
At the common load our slow queries stand in a server's queue. Under 0.5% in most steps wait for a write, a miss or a move.

## Blocking callers

Recalls must be answered between a caller's calls, so a loop owns the sockets. We gave Rules that one rule: 256 threads hand their queries to its two loops, and sleep until they have arrays for the values.
Its wholly local queries go through the loop too, which ours do not.

| | Flooded, queries/s | Per core | p99 at 4,000/s, ms | At 8,000/s | At 16,000/s |
|---|---|---|---|---|---|
| memcached | 35,600 | 10,500 | 3.1 | 1.8 | 2.1 |
| Rules, with the hand-over | 28,000 | 9,040 | 1.9 | 4.1 | 17 |
| Ours | 37,600 | 10,900 | 1.4 | 4.0 | 15 |

So the p99 is the hand-over's. A flood hides its cost, because callers then wake in batches. At 16,000/s each query takes 107 µs of the client against memcached's 85, which fills 85% of its two cores,
and each loop competes for them with the callers that it wakes.

Our first version of this rung kept old values reachable, spent a quarter of its client in the collector, and showed 0.54x and 41 ms. That would have flattered us.

## The gateway

The rung is [the bare relay in C](gateway-speed.md#the-hop-alone), with Reno, before two Valkeys.

| | Flooded, queries/s | Per core | p99 at 4,000/s, ms | At 8,000/s | At 16,000/s |
|---|---|---|---|---|---|
| memcached | 36,900 | 11,000 | 5.1 | 1.4 | 2.6 |
| The relay | 30,300 | 10,000 | 1.2 | 1.3 | 7.8 |
| Ours | 21,600 | 5,840 | 1.5 | 2.9 | 15 |

The common load is near the gateway's capacity: 16,000/s is three quarters of its flood, and takes 3.4 of the four cores. At about two fifths of each one's own flood, its p99 is 2.9 ms and memcached's 2.6.

A flooded query takes 86 µs in the gateway against the relay's 42, and 41 in our servers against Valkey's 18. Half of the gateway is the kernel, 13% its copying of values, and 6% looking in its four threads' tables of copies.
The benchmark's pooled writers add 7 µs to the Redis client.
