# Flat copies, and what a blocked thread costs

Larger values have since [moved into slabs](room-for-copies.md#what-ships).

## The problem

On `permissions` our p99 was 10 ms where Valkey's was 1.2, and [no rule explained](a-flat-read-path.md) why our client cost half as much again as the prototype's.
Blocking callers had 0.9 times memcached's rate, at ten times its p99.

Figures are from an 8-core virtual machine on a very busy host, where Valkey's own rate varied between 110,000 and 170,000 per core.
Builds took turns at steps of 2 to 4 s, and we give the median of three. Only figures within one table compare.

## The p99 was the collector

We had suspected recalls, absent keys and renewals. But the client's own account of slow queries blamed misses, writes and moves for under 0.1% of
queries together. The collector's log showed a pause of 14 to 20 ms every 1.5 s, which is 1% of the time. A copy was three objects, and
G1 moved 300,000 of them at each young collection. The peers' clients keep nothing.

| Option | Why we did not build it |
|---|---|
| ZGC | It had already been measured as a fifth slower, for want of huge pages, and the choice is the application's |
| Recycled objects | Readers would need the same care as with cells, and the room would hold no more |
| Segments that are only appended to | Safe for readers with no lock, but each new segment is again a survivor |
| Memory off the heap | Java 17 has no safe way to free it under a reader |
| **Reused cells in a few arrays** | Built |

A reader on another thread copies a small value out, and believes it only if the shard's lock was not taken meanwhile. The loop lends it.
Counts live in the slots and not in the cells, where a late store by such a reader could land on another key's value.

| `permissions`, 2 MB of room | Objects | Cells |
|---|---|---|
| Copies held | 7,250 | 12,400 |
| Reads that are local | 86.3% | 87.3% |
| Young pauses, after the first fifteen | 14 to 22 ms | 2 to 6 ms |

That removed one cause, and not the whole tail. One run of the benchmark as it ships, with 20 s steps, had 125,000 queries/s per core against Valkey's 94,000, and
at 238,000/s a p99 of 65 ms against 2.3. So we traced ten steps of 3 s at that load. Their p99s were 4 to 14 ms, and 56 ms once, when the JVM threw away
compiled code of the client's loop. Both sides' cores were full. In each step 5 to 17% of queries were slow at the server, whose compilers were still at work, and the client's pauses were 0.2% of the time.

Values of over 1 KiB keep arrays of their own, so that `getAll` need not copy them. They still lengthen pauses: 15 to 20 ms on `catalog`, and 60 to 100
on `crowd`. G1 moves each up to fifteen times, so the benchmark's client now runs with `-XX:MaxTenuringThreshold=1`. With virtual
threads on `catalog`, the last three pauses of a run were then 3 to 4 ms, against 5 to 7.

## Flat is not quick by itself

To see changes of 2% through that noise, we ran several builds in one process, in turns of 60 ms, against a server that was a function call:
eight clients, 128 queries at a time, with `permissions`' keys. Two copies of one build differ by up to 2%.

| Build | Time for a query, where objects are 1 |
|---|---|
| Cells, one query at a time | 1.27 to 1.32 |
| `readEach`, which looks up the keys of 32 queries in stages (395085b1) | 1.20 to 1.24 |
| Each stage a loop of its own (fb42372e) | 1.14 to 1.18 |
| Addresses listed first, and then loaded by a loop that does nothing else | 1.12 |
| **The same, not finding the shard anew for each load (d42ecbb0)** | **1.02** |

A processor looks a few hundred instructions ahead, so a loop of fifty keeps only two cold keys in flight, however large the batch.
The last step helps only tables of one shard, up to 4 MiB. We did not time larger ones.

Then we cut things out, safe or not, to see what a rewrite could gain at best:

| Cut out | Bytes allocated for a query | Time |
|---|---|---|
| Nothing | 1,620 | 1.02 to 1.03 |
| The view of each value | 1,430 | 1.03 |
| Every object of a query whose keys are all local | 1,500 | 1.06 |
| The future, and all locked instructions | 1,590 | 1.05 |
| The times that prove a snapshot | 1,540 | 1.04 |
| The last three together | 1,410 | 1.01 |
| Branches in the probe and in the counts, and the call that compares keys | 1,620 | 1.02 |
| The optimistic lock | 1,620 | 1.02 |
| That, the lease's term, and comparing the key | 1,660 | 0.94 |
| All but the staged loads and the harness | 1,070 | 0.53 |
| All but the harness | 1,070 | 0.29 |

So our belief that futures and views were the gap was wrong, and `readEach` keeps a small object for each query, on the same path as every other read.
A quarter of the time is waiting for copies' memory, and the rest is spread too thinly to show in any one cut.

| `permissions`, 1,000,000 objects, flooded | Per core | Client, µs | Server, µs |
|---|---|---|---|
| Valkey | 106,000; 109,000; 115,000 | 4.7 | 4.4 |
| The prototype, writing through and with acknowledged recalls | 292,000; 258,000; 249,000 | 3.0 | 0.8 |
| Before | 49,000; 103,000; 120,000 | 5.9 | 3.7 |
| At b0bec77d | 89,000; 126,000; 124,000 | 5.2 | 3.1 |

Steps this short hurt us, since leases lapse between them and our compilers are still at work. Even so, no rule accounts for the distance, and most of it is now at the server.

## Choosing better

Replays of one client's reads, scored by the work that is left:

| Idea | Result |
|---|---|
| Doubt a key's first earlier read | `permissions`: 14.6% fell to 14.2%, with a fifth fewer admissions. `catalog` as before. Kept |
| A memory four times as long | `permissions` as before. `catalog`: 47.2% rose to 47.9%, and under fast drift 58.7% to 62.4% |
| Favour small values when each key costs a whole message | `catalog` on 2 servers: 1.546 messages a query became 1.545, for 11% more bytes. On 24: 3.29 became 3.28 |

## Blocking callers

The benchmark had one thread for each client, so a query also waited for those before it, while memcached's thread sent all that were due.
`--interface blocking` now has a pool of 256 threads, and the old form is `serial`. That is a change to the benchmark, and no gain of the product's.

| `catalog`, 30,000 objects | Flooded, against memcached | Client, µs | Server, µs | At 10,000/s | p99, ms |
|---|---|---|---|---|---|
| memcached | 1 | 51 | 68 | 1 | 3.7 |
| On the loop | 1.53 | 38 | 41 | 1.00 | 2.8 |
| The pool | 1.08 | 68 | 46 | 0.78 | 20 |
| The pool, with one loop for all clients | 0.96 | 76 | 51 | 0.91 | 26 |
| One thread a client | 0.79 | 91 | 64 | 0.86 | 11 |

In three other runs the pool had 0.76, 0.77 and 1.03, and virtual threads had 1.04 to 1.08 in three. The pool restores batching at the server, and does not cure the p99: at
10,000/s the client's two cores are 80% busy. Parking and waking callers is 30% of the client, and arrays for the values are 8%.

The search for the highest sustained load is harder on the pool than a flood is, probably because a caller with no backlog sleeps twice for each query. One run had
5,420 queries/s per core against memcached's 7,210, and at 10,000/s a p99 of 9.3 ms against 1.1. We have no such run of `serial` beside it.

We did not let a caller run the loop's turn. Netty binds a socket to one thread, so it needs a transport of our own. Others' callbacks would run under the caller's locks.
And either a thread watches the sockets between calls, and is woken by the caller's replies too, or recalls wait for a timer, and writers with them.
The prototype shows what it would buy. With the caller doing its own I/O and making arrays, it has 1.74 times memcached while it sends all that is due, as a blocking `getAll` cannot.
With the one rule that a call is one query, it [had 0.98](a-flat-read-path.md#blocking-callers).
