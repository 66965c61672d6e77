# Room for copies that grows, in slabs

[The last section](#what-ships) describes what ships. The others describe the tree of 03daedd8, which was never released.

Evidence: one run of each design under each collector, seeded tests, and replays.

## The problem

A key that travels costs [1.5 times the floor](the-floor.md) at each end, so only sending fewer can gain much. The default room was 64 MiB whatever the heap. On 4 GB of data,
512 MiB halves the keys that travel, from 33% to 16%. But copies live on the application's heap, and a default must not lengthen its pauses.

## How we measured

Each client was a JVM of its own with a fixed heap of 4 GiB and no other flags. It read `catalog` at 4,100 queries a second, from 200,000 objects on two servers, while another process made the
workload's writes. Pauses come from the collector's log. All ran side by side on a virtual machine of 8 cores, so only the figures of one run compare.

## Options

| Median pause, ms | G1 | Parallel | Serial | ZGC |
|---|---|---|---|---|
| 64 MiB, 6 minutes | 7.4 | 2.6 | 5.0 | 0.04 |
| 512 MiB from the start, an array for each value, 3 minutes | 21 | 9.9 | 26 | 0.04 |
| The same, growing by 1/128 of the bytes that arrive, 10 minutes; 64 MiB beside it | 20; 7.9 | | | 0.03; 0.03 |
| **Growing in slabs,** the first 9 minutes of 15; 64 MiB beside it | 6.4; 6.0 | | | 0.02 |

**Our wrong guess was that only the filling hurts,** so that slow growth would do. It took seven minutes to fill, and the pauses stayed long afterwards. A copy that is rewritten gets a new array,
a larger room holds more such keys, and G1 moves each array up to fifteen times. Half as many bytes arrive, so collections come half as often, and each finds still more survivors.

| Not built | Why |
|---|---|
| Memory off the heap | No collector would see it, but neither does `-Xmx`. A default that gets a container killed is worse than a pause |
| All large values in slabs | Every hit would copy its value, and the client would allocate 2.5 times as much |
| Large values in the shards' cells | A shard's array is made anew when an eighth of it is gaps, and at 4 MiB it is not humongous on a large heap |
| Weak references to the arrays that readers copied out | Thousands of references to process in each pause, and ZGC would keep them until an old collection |

## What we built

The first 64 MiB are as before. A value that is not worth a place there, and has been read twice before, goes into blocks of 1 KiB in arrays of 16 MiB. G1 puts such an array straight into
regions of its own. A far copy leaves two small objects for the collector, and a hit on it copies the value out. In a replay, 18% of reads did so, and 0.2 to 0.3 MB/s went into
arrays of their own, against 0.3 with 64 MiB and 1.0 to 1.5 with 512 MiB of such arrays.

A far copy that turns hot must get an array, but readers take no lock and cannot move it. So it is simply not found, once, and the owner's answer moves it.

The serial and parallel collectors would copy each new slab between their survivor spaces, and compact them all in a full collection. We did not try that, and their room stays at 64 MiB.
Values under 2 KiB get no added room either.

| Pauses, ms | Room, MiB | First 9 minutes: count, median, p90, longest | All 15 minutes |
|---|---|---|---|
| G1, fixed room | 64 | 48, 6.0, 13, 28 | 80, 7.7, 38, 83 |
| G1, default | 492 | 49, 6.4, 11, 28 | 82, 9.2, 42, 74 |
| ZGC, default | 492 | 491, 0.02, 0.03, 0.21 | 605, 0.02, 0.06, 13 |
| Parallel, default, 2 GiB of heap | 64 | 187, 6.3, 12, 111 | 266, 7.0, 95, 488 |
| Serial, the same | 64 | 202, 2.3, 3.9, 311 | 292, 2.6, 90, 311 |

After nine minutes the host began to steal a fifth of the machine's time. The last three clients shared four cores with the cluster, fell behind, and failed reads. The two under G1 had two cores each, and failed none.
Shenandoah was not run.

With two servers the client's CPU did not fall, since a query still sends a message to each. The gain is in messages only where keys travel alone.

## Beside a policy that knows every rate

We replayed 12 million reads of each workload through the real table, with leases, recalls, drift and the writes of all clients, and scored the second half. The ideal knows each key's
rates of reads and writes, from a separate sample twice as long. It keeps what saves most for each byte, at 60 KB for a message, leases only where that pays, and needs no memory for counting.
Every key was taken to travel alone. Messages include recalls.

| Workload, clients, room | Ideal messages a read | Ours before, times that | Now | Bytes now, times the ideal's | Cost now |
|---|---|---|---|---|---|
| `catalog`, 16, 20 MiB | 0.38 | 1.10 | 1.08 | 1.02 | 1.06 |
| `catalog`, 1, 64 MiB | 0.29 | 1.12 | 1.07 | 1.01 | 1.05 |
| `catalog`, 1, 512 MiB | 0.14 | 1.18 | 1.16 with slabs | 0.95 | 1.10 |
| `contended`, 100, 20 MiB | 0.91 | 1.03 | 1.02 | 0.98 | 1.01 |
| `crowd`, 600, 4 MiB | 0.87 | 1.09 | 1.08 | 1.01 | 1.08 |
| `permissions`, 16, 2 MiB | 0.12 | 1.11 | 1.11 | 1.11 | 1.11 |
| `tables`, 16, 8 MiB | 0.42 | 1.29 | 1.27 | 1.02 | 1.24 |

The price of a request was 2 KB, and now rises to 16 KB as keys travel alone. In `bench roofline` that sent 5% fewer keys and 7% more bytes. At the true 60 KB, `catalog` with 20 MiB sent 0.5% fewer messages again, for 4% more bytes.
Doubling the half-life gained nothing.

`tables` misses because we lease at four reads for each write, and the ideal at one. Leasing at two brought it to 1.14. We left that, since the replay flatters it: a table's keys share a tag and so a message,
and the replay charges nothing for the wait that a recall adds to a write.

## What ships

The two tiers above left the first 64 MiB as arrays. That does nothing for [many light clients](many-light-clients.md), whose rooms are smaller than that, and it needed a rule for moving copies between tiers.
So all values of over 1 KiB now lie in slabs, and `SpareArrays` is gone.

| Decision | Why | Not built |
|---|---|---|
| One set of slabs for the process | 80 clients of 5 MB each cannot each fill arrays that are large enough for G1 to leave alone | Slabs for each table |
| A slab is one region of G1, 1 to 32 MiB | It is cleared on the loop, so no other thread and no "not yet" is needed | 16 MiB, made aside |
| A value is a chain of runs, next fit, with a sixteenth kept free | By arithmetic a value then has under eight runs, whatever its size. It needs no object, and wastes 64 bytes | Blocks of 1 KiB, which end up scattered and are too coarse for values of 1 to 2 KiB |
| One weak reference for all that readers have copied out | A hot key is copied once for each collection, and nothing survives it. We had rejected a weak reference for each value, and missed this | Copying on every hit |
| A request that offers a version pins nothing | If the copy has left by the reply, the key is asked for again. That is rare, and a failed allocation can leak nothing | Counting offers |
| The slabs are softly reachable | A default must not make a program run out of memory that did not before | |

### The collector

`bench flash` and `crowd` with `--rate 4000 --burst --duration 30s --seed 1`, each on 16 cores of a quiet 32-core machine, f7df50ab and the slabs in turns. The first run before had a busy host.

| | Before | Slabs |
|---|---|---|
| `flash`: MiB that survive a young collection, median | 57; 67; 64 | 33; 31; 34 |
| Its pauses over four processes and 27 s, ms | 1,664; 622; 1,176 | 648; 647; 431 |
| Their CPU time, s | 0.93; 0.76; 0.94 | 0.68; 0.53; 0.49 |
| Query p99, ms | 397; 379; 561 | 346; 578; 245 |
| Client CPU, µs a query | 800; 403; 705 | 511; 554; 503 |
| `crowd`: most MiB that survived | 70; 40; 67 | 11; 12; 21 |
| Query p99, ms | 2.8; 2.3; 2.5 | 2.2; 2.6; 2.5 |
| Client CPU, µs a query | 217; 175; 188 | 189; 198; 205 |

The collector has less to do, and the p99 did not move. What still survives is probably what 80 clients allocate when they start: such a run ends before its fifteenth collection, and a client with no copies pauses for 6 to 28 ms too.

Flooded, `catalog` with 50,000 objects cost the client 44, 57 and 43 µs a query before, and 48, 47 and 54 with slabs, on a busy machine. The unchanged servers varied in step (45, 63, 46; 51, 50, 55), so we saw no cost of copying out.

### Sharing the heap

We first let each client claim five times what all had left unclaimed, as a switch shares its buffer, since that needs no count of clients. With 50 clients that took turns it never settled: their rooms ran from 0 to 10 MB in a wave.
Now a client with less than an equal part may overdraw the budget by a fifth, and those with more return that.

In a JVM of 4 GiB, the application then took 3.5 GB within half a minute. It needed one full collection, and the room went from 248 MiB back to 59.

### When to grow

We replayed 33,000 reads a second of 300 million keys through the table, with values of 20 KB on average, no writes and a heap of 4 GiB. A fixed 64 MiB left 4.63 of a query's 8 keys to travel, and 89 KB.

| Earlier reads that a key needs, beyond those to get in | Zipf 0.99: keys that travel after 1, 5, 15 and 30 minutes | MiB after 5 and 30 | MiB if no key recurs |
|---|---|---|---|
| 1 | 3.99; 3.62; 3.51; 3.50 | 1,002; 985 | 985 |
| 1.5 | 4.45; 3.99; 3.58; 3.51 | 385; 1,001 | 64 |
| **2** | 4.49; 4.07; 3.69; 3.52 | 298; 1,002 | 63 |

The sketch's noise is about one read, so the first row takes a gigabyte for nothing. We kept a margin from that edge. The full gain, 24% of keys and bytes, so takes about twenty minutes. ([It now takes three.](a-room-that-grows-sooner.md))
