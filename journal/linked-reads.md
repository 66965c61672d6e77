# Lending values to the application

## The problem

A linked read should cost about what a bare in-process cache does, and hand over the value without a
copy. But the value lies in memory that eviction will use again, and a reference that outlives the
read would show another key's bytes.

## Options

- **A reference count on each entry.** Two atomic writes a key, to a line that all cores share when
  the key is hot, and a leak if the application forgets to release.
- **Direct buffers that the collector frees.** Safe, but then the memory limit holds only as often as
  the collector runs.
- **A loan.** The application passes a function. One striped counter is pinned for the whole query, and
  each value is a `MemorySegment` whose scope closes when the function returns, so the JDK itself
  refuses any later use.

We took the loan. Other servers' keys go through an ordinary client, which keeps retries and timeouts in one place.
So did the process's own misses, until it [asked its server directly](linked-routing.md#asking-the-own-server-directly).

## Where the time goes

We expected the two clock reads of the lease check to dominate. The profile gave them 1.5% for queries
of eight keys. About half was waiting for memory: for the slice's table, its slot, and the entry.
Touching all of a query's slots first, and then all its entries, lets those waits overlap. In one
process, turn about, that took a key from 196 to 152 ns at best, beside 184 to 198 for Caffeine.

A query of one key gains nothing from this, and pays the clock and the pin alone. In that trial it cost
twice what Caffeine does. So the documentation says to read a query's keys together.

## Garbage, and a heap that is still growing

The first run of `bench linked` gave 70%, 79% and 37% of Caffeine on 1, 4 and 8 threads, and a fixed, pre-touched heap gave 94 to 101%.
A hit writes nothing that threads share, but it allocated 64 bytes a key, where Caffeine allocates none. ZGC's log showed why
that hurt: with no limit on the heap, its first warm-up collection came at 2.8 GB, so all garbage until then went to pages touched for the first time.

Setting the heap in the benchmark would have hidden this, and the application's JVM is not ours to set. So we removed the garbage.

| Step | Bytes a key |
|---|---|
| An `Entry` for each key, in an array for each query | about 64 |
| The index gives a `long`, and a thread keeps its array | 67 |
| The lookup notes each value's address, length and version | 25 |

The second row was a wrong guess. Building the entry inside `Values.value` made that method too large to inline, so the segment that it returns,
which escape analysis had been removing, now reached the heap. What is left is about 200 bytes a query, mostly the loan itself. It must be a new object
each time, or a reference kept from one query would show the next one's values. Where the JIT cannot remove a value's segment, each key adds about 45 bytes.

Medians of five runs of 1 s, on four cores of a busy machine, with no heap flags but the launcher's. Rates swung by a factor of two from
minute to minute, so each is given as a share of Caffeine's in the same process.

| | 1 thread | 4 threads |
|---|---|---|
| Before, under the launcher's ZGC; two sittings | 98%, 91% | 86%, 72% |
| After, the same | 110%, 103% | 118%, 100% |
| After, under the JVM's own defaults (G1), where 7 bytes a key are left | 122% | 114% |

An earlier sitting of the old code, with three runs, gave 96% and 142%, which shows how wide the noise is. These trials had no 8 threads.

## Against the remote path

In the last sitting a hit was 69 and 108 times as fast as blocking calls, on 1 and 4 threads, and 9 and 29 times as fast as pipelined ones. Twenty
times the pipelined rate on one thread would take about twice Caffeine's speed, and the pipelined client has its own loop and the server's threads working beside that one.
