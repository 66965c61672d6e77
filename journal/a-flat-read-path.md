# What a read costs in the client

## The problem

The product tied its peers, and a bare prototype, with no storage, leases or snapshots, had about twice their rate. Its client took
14.5 µs a query on `catalog` where ours took 24, and 1.3 µs on `permissions` where ours took 2.6. We wanted to know which rules
were to blame. [the-servers-hit-path.md](the-servers-hit-path.md) has the other half, and the prototype with a rule added at a time.

All figures are from an 8-core virtual machine on a busy host, with 50,000 objects for `catalog` and 1,000,000 for `permissions`.
Systems stayed up side by side and took turns at steps of 1 to 3 s. The same build differed by up to half from one quarter of an hour to
another, so only figures within one table or row compare. *Flooded* means as many queries as would be answered.
Variants of the client shared one cluster and its keys, so staleness was not judged in those comparisons.

## What the profiles said

Hardly any of the gap was a rule's arithmetic. It was waiting for memory: for a key's copy (a fifth of the client on `permissions`), and for
the query's own objects, which had left the processor's cache by the time that its reply came (a sixth). The generator and the
checker, which peers pay for too, were a third. At 16,000 queries/s on `catalog`, two thirds of the client were system calls and wake-ups, and
the prototype's client was only a tenth cheaper than ours.

So we did not rebuild the client in the prototype's shape. We removed trips to memory, and work that paid nothing.

## What we tried

| Change | Client, µs a query, flooded unless said | |
|---|---|---|
| A first pass: staged lookups, fewer clock readings and arrays, ticks together (274bfdf to 4058542) | `permissions`: 2.44 to 2.31, in rounds that overlap | Kept |
| G1 with huge pages for the benchmark's client, in place of ZGC. The peers' clients already had huge pages | `permissions`: 2.52 to 2.08, and 2.50 to 1.99. `catalog`: 22.9 to 21.2. `crowd`: 6.7 to 7.1, but 69 to 64 at 10,000/s | Kept. It is the largest gain, and no change to the product |
| Answers that cannot be admitted skip the table; a reply's queries are loaded side by side; no hashing of addresses or connections for a key | Not timed apart. On `catalog`, choosing copies fell from 6% of a profile to 3%, and loading the queries took 2% | Kept |
| A hit is held as the copy itself, and spans are worked out only if two running bounds do not prove the snapshot | `permissions`: 2.14 to 1.99 | Kept |
| Copies are made only while they pay, and a quiet client sets no timers | `crowd`: 7.8 to 6.7, and 79 to 69 at 10,000/s | Kept |
| One request in flight on a short link (64067837, 614e14f8) | `catalog`, per core at 55,000/s: 16,600 against 17,200. At 30,000/s: 12,200 against 12,900, with a p99 of 5.5 ms against 1.7 | Dropped |
| Two in flight; or one, with a generator that pauses while it has a backlog (614e14f8) | 17,000 and 16,600 against 17,200 | Dropped |
| One in flight with requests of 512 keys (9382e281) | `permissions`: 2.79 against 2.52 | Dropped |
| Admission that favours small values eight times as much, so that more whole queries stay local (9382e281) | `catalog`: 52.5% local against 51.7%, and 18,100 per core against 19,200 | Dropped |

We had expected most from the window, since the prototype has one. But a flood batches by itself, and below it a link seldom has a second
request to hold: there the window only adds a wait.

**Copies that do not pay.** On `crowd` 1% of reads were local, and choosing and making copies took a tenth of the client. A copy that
leaves now reports what its reads saved against what it cost. Losses raise the number of earlier reads that a key needs, and gains and time
lower it. With 10,000 keys read evenly and room for 200, that made 2,100 copies in 100,000 reads where there had been 7,800.

**Timers.** With 600 clients, ticks were 7% of the process, since each fetched a client from memory to find nothing to do. Now a client
that seldom reads calls its tick off when its last answer comes, and leases are looked at once in half a term. Ticks left the profile.

**Snapshots** are 0.3 to 0.4% of the client's profile, and one query in 200 has a second round. A client with the proof cut out had
24,800, 25,800 and 25,900 per core on `catalog`, against 25,200, 27,200 and 28,400 with it: the cost is below the noise. The server sent ages to both.

## Where that leaves us

Queries/s per core in three rounds, with the changes made to the server and to commits at the same time. Rangefence gave no stale read.

| | Best peer | Rangefence | Ratio | Prototype | Aim |
|---|---|---|---|---|---|
| `catalog`, flooded | 17,500; 16,900; 16,300 | 23,200; 24,500; 25,000 | 1.46 | 1.89 | 2 |
| The same at 16,000/s | 9,800; 8,800; 8,800 | 9,500; 9,000; 10,100 | 1.07 | 1.27 | 1.25 |
| `permissions`, flooded | 230,000; 256,000; 241,000 | 308,000; 291,000; 311,000 | 1.28 | 2.46 | 2 |
| `tables`, 100,000 objects, flooded | 47,500; 47,300; 53,600 | 47,600; 62,600; 61,700 | 1.30 | | 1.2 |
| `crowd`, 30,000 objects, flooded | 79,600; 87,300; 100,400 | 70,600; 75,400; 83,500 | 0.86 | | 1.2 |
| `contended`, 30,000 objects, flooded | 14,600; 16,100; 16,300 | 12,700; 11,500; 13,300 | 0.79 | | 1.2 |

Before, the two flooded ratios for `catalog` and `permissions` were 1.10 and 0.95. At 10,000 queries/s the last three rows have 0.88, 0.75 and 0.80.
One run each of the benchmark as it ships, with its search for the highest sustained load and 6 s steps, gave 1.38 on `catalog` (1.01 at 16,000/s, with a p99 of 0.86 ms
against memcached's 0.38) and 1.24 on `permissions` (a p99 of 11 ms against Valkey's 2.9 at 600,000/s).

- **`catalog`.** Our client takes 18.6 µs and the prototype's 14.2. Two thirds of ours are the kernel and the checker. On this machine the prototype itself
  falls short of twice memcached.
- **`permissions`.** No rule explains the gap. The client takes 2.1 µs against 1.4, and the server 1.1 against 0.3. A query still has a future, a key
  object for each key and a view for each value, so a hit does allocate unless the compiler sees through the reader. And our bookkeeping leaves room
  for fewer copies: 83% of reads are local, against 86%. Closing it would take a call that reads many queries over flat arrays. We built one later, and [it did not](flat-copies.md).
- **`crowd`** saves no bytes, so nothing offsets durable writes, or 600 clients that each follow the map.
- **`contended`.** Once queues form, hot keys change between two owners' answers, and queries need further rounds. The peers promise no snapshot.

## Blocking callers

| `catalog`, flooded | Per core | Ratio | p99 at 16,000/s, ms |
|---|---|---|---|
| memcached, whose threads send all that is due before they wait | 16,000; 17,300; 18,400 | | 0.6 |
| `getAll`, one query after another | 11,100; 11,500; 13,900 | 0.67 | 5.8 |
| The prototype likewise, with arrays for values, and the caller doing its own I/O | 16,900; 16,300; 17,200 | 0.98 | 0.9 |
| The same, sending all that is due | 27,000; 29,500; 26,700 | 1.56 | 1.2 |

Handing a query to the loop and back is 29% of our client, and we take it for the cause of that p99. But with one query at a time, each pays for its own messages,
and even the prototype only ties memcached. A caller's own sockets would need a second handshake, TLS and failure detection, outside the simulation, so we did not build them.
Leased copies already answer on the caller's thread.

Batching is what counts. In a later run, one `getAll` for all that is due (`--interface batched`) had 20,700, 21,700 and 24,000 per core, which is 80% of
reading in place. A virtual thread for each query had 11,500, 15,600 and 17,900, or 57%. Their p99s were 2.7 and 4.2 ms, against 1.1.
