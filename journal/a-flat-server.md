# A flat hit and a flat write on the server

## The problem

[the-servers-hit-path.md](the-servers-hit-path.md) left our server far above the bare prototype with our rules added: 24 µs a query against 17.6 on
`catalog`, and 1.35 against 0.56 on `permissions`. A hit still made objects, and a write went through general machinery. We expected that removing both
would close most of the gap. It closed a third of it on `permissions`, and nothing that we could measure on `catalog`.

All figures are from an 8-core virtual machine on a very busy host, where like steps differ by a quarter. The systems stayed up side by side and took turns at steps of 2 or 3 s,
so only figures within one table or row compare. *Flooded* means as many queries as would be answered. "Before" is `a955ac1f`.

## Where the time went

Shares of a flooded server's profile, before:

| | `catalog` | `permissions` |
|---|---|---|
| Copying values, and the kernel sending replies | 58% | 11% |
| Lookups | 6% | 25% |
| The rest of a read, with its leases | 3% | 9% |
| Writes: rules, entries, the client of storage, reads that overlap them | 10% | 17% |
| The kernel's other sends, receiving, and waking | 8% | 17% |
| Decoding, and Netty | 7% | 9% |
| Moves, the lease's thread, the compiler and the collector | 8% | 13% |

Hardly any of it is arithmetic. A lookup took 340 ns, nearly all in loads. A write's rules, some thousands of instructions, took 20 µs on `catalog`. We take the
cause to be that each frame of replies empties the processor's cache, of code as well as data; we did not prove that with hardware counters.

## What we kept

| Change | Result |
|---|---|
| Keys stay bytes in one reused table, hashed once. An entry holds version, length and value as they are sent. The clock and the counters are touched once a frame | Garbage from reads on `permissions` fell from 175 bytes a key to 9, by an allocation profile. What is left is each request's own objects, the sample of one key in 64, and requests with a miss. A compiled hit makes none |
| The serving tenure and the set of existing keys are found by slice in flat arrays, not through five objects | With the above, lookups fell from 25% of `permissions` to 19% |
| A write's two timeouts stand in lists that share a timer. A claim that is alone at its position stands in no line. Keys with no tag skip the listings. Four codecs by hand | Writes' share fell from 17% to 16%, which is within the noise |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`) | Mean server µs a query in the first four of 14 rounds, and then in the last four: `permissions` 2.3 and 2.2 against 3.6 and 2.3; `catalog` 48 and 39 against 57 and 41 |

The compiler had taken up to a fifth of a profile a minute after the start. Each rare branch had a method of 20 to 40 KB compiled again, at up to 0.4 s a time.
Halving both limits again was no better, and nor was forbidding the compiler to leave rare branches out (`PerMethodTrapLimit=0`).

The arrays by slice are only shortcuts: a slice that a boundary cuts goes the old way, and so do most of them in a cluster of over 4,096 ranges. With a slice's entry left
standing after its tenure, the simulation found a stale hit. Our first sketch of the key sets' shortcut checked the tenure's id before and after reading the table, which is not enough: when a set
is dropped and made again, an earlier tenure's table could show between two sightings of one id. The ids there now only rise, and a race test holds that.

## What we dropped

| Idea | Result |
|---|---|
| `writev` straight from the entries, copying only what the socket does not take (25ffe9bf) | `catalog`: 33.1 µs (29.5 to 37.8) against 34.3 (31.9 to 42.9). Our copy, 17.7% of the profile, vanished, and the kernel's rose from 4.9% to 23.5%. The cost is reading the value from memory, whoever does it. It would not work under TLS either |
| No copy at all: `vmsplice` and `splice`, in the prototype | 36.4 µs against 19.2, and the client 28.5 against 18.0. Our version spun on a full socket, which may be part of it. It also gave 3 errors, probably values that were overwritten on their way |
| A quicker copy, timed alone on another machine: touching pages or lines first, several streams at once, the C library's | 5.6 to 11.8 GB/s, against 11 to 11.9 for the plain one |
| Starting a busy shard's writes several at a time, so that they share warm code and a message to storage (a6e586e5) | 2 to 4% of a flooded server by its profile, and nothing that the rates could show. On `permissions` a write's median rose from 9.2 ms to 10.6 |
| The index off the heap, to spare the load of each table's length | Not built. We put it at 5% of the server on `permissions`, and the race checker could no longer see the index |

## What a write costs its owner

By `strace`, a lone write with no lease holder takes two sends, two receives and two wake-ups: one of each for its client, and one for storage. None is surplus, and the prototype has the same.
Each holder adds a recall and its acknowledgement. The value is copied three times outside the kernel: to the heap, into the message to storage, and into the entry. Those copies are about 4% of
`catalog`, so we left them. We also left the futures in the client of storage, which is 3 to 4% in all.

## The ladder

Medians of five rounds, with the lowest and highest. *Rules* is the prototype with each write sent to another process first, and each recall acknowledged. It has none of the bookkeeping, no disk, no moves
and no snapshots, and it gave some stale reads, so it is a ceiling. "After" is about c7d212d5, and includes changes made to the client meanwhile. Rangefence moved 500 ranges a minute, and gave no stale read.

| `catalog`, 40,000 objects | Flooded, per core | Ratio | Server, µs | At 16,000/s: per core | p99, ms |
|---|---|---|---|---|---|
| memcached | 12,700 (10,900 to 15,800) | 1 | 44.8 | 6,900 | 1.6 (1.1 to 1.9) |
| Valkey | 10,400 (8,200 to 12,500) | 0.82 | 49.7 | 6,800 | 2.5 (0.9 to 2.9) |
| Prototype | 22,500 (21,600 to 24,600) | 1.77 | 23.9 | 9,100 | 0.45 (0.35 to 0.54) |
| Rules | 21,200 (20,600 to 22,100) | 1.67 | 26.3 | 8,500 | 0.57 (0.36 to 0.73) |
| Before | 16,400 (14,200 to 18,000) | 1.29 | 35.0 | 7,900 | 4.7 (4.3 to 389) |
| After | 16,100 (12,700 to 20,200) | 1.27 | 33.1 | 7,600 | 8.2 (2.5 to 25) |

Nine further rounds, at 6098fb78, had 1.35 before and 1.34 after, with 31.1 and 31.4 µs of server. Their p99s were 6.5 and 6.7 ms, against memcached's 1.7.

| `permissions`, 500,000 objects | Flooded, per core | Ratio | Server, µs | At 300,000/s: per core | p99, ms |
|---|---|---|---|---|---|
| Valkey | 179,000 (136,000 to 213,000) | 1 | 2.74 | 83,000 | 11 (2.2 to 28) |
| Prototype | 463,000 (337,000 to 544,000) | 2.59 | 0.44 | 86,000 | 0.69 (0.36 to 3.4) |
| Rules | 402,000 (318,000 to 540,000) | 2.25 | 0.66 | 84,000 | 0.58 (0.30 to 5.5) |
| Before | 195,000 (176,000 to 232,000) | 1.09 | 1.79 | 83,000 | 5.9 (5.0 to 107) |
| After | 238,000 (201,000 to 281,000) | 1.33 | 1.41 | 83,000 | 7.6 (4.5 to 18) |

| `tables`, 40,000 objects | Flooded, per core | Ratio | Server, µs | At 16,000/s: per core | p99, ms |
|---|---|---|---|---|---|
| memcached | 30,800 (25,600 to 38,500) | 1 | 17.8 | 9,600 | 0.47 (0.38 to 0.99) |
| Valkey | 23,400 (22,400 to 27,000) | 0.76 | 23.0 | 7,600 | 0.72 (0.50 to 1.0) |
| Rules | 48,000 (45,700 to 59,000) | 1.56 | 10.9 | 10,000 | 0.36 (0.29 to 0.39) |
| Before | 26,800 (25,900 to 30,900) | 0.87 | 19.0 | 8,900 | 1.8 (1.6 to 2.5) |
| After | 28,400 (23,400 to 32,700) | 0.92 | 17.4 | 8,800 | 1.3 (0.84 to 1.8) |

These ratios are below those of [the full benchmark](figures-by-release.md) for the same old code. The steps are short, the servers young, and the host's disk slow: a write's median was 3 ms at 16,000/s.

- On `catalog` the prototype itself misses twice memcached here, with no rule at all. Our further 5 to 7 µs are mostly writes.
- On `permissions` and `tables` the prototype with these two rules meets the aims, so the misses are our code's, or those of rules that it lacks.
- In the first half minute of a flood on `tables`, both builds refused over 1,000 writes as unavailable, and a flooded write's p99 was 2 s. We take them to be writes that queued for a hot table's keys.
