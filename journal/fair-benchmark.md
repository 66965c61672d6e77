# Making the comparison fair

The claim is a ratio to Valkey and memcached, so every per cent that a peer loses to our set-up is a per cent that we
would claim falsely. We tuned the peers before we could run our own system.

## The peers' best

`catalog` with 50,000 objects, two server and two client cores, flooded for 7 s, one run each on an idle machine.
Queries/s per core:

| Change, each on top of the last | Valkey, Jedis | memcached |
|---|---|---|
| Client heap fixed and touched in advance, ZGC | 7,240 | 7,390 |
| Parallel collector and huge pages in the client | 8,090 | 8,250 |
| Huge pages in the server | 8,360 | 10,600 |

With the second row's settings, Lettuce reached 5,330 and Valkey's client-side cache 8,350, with 79 stale reads.

- **Our first run flattered us by a factor of four.** The client's heap was left to grow, and on these virtual machines
  a page fault is so slow that Valkey "sustained" 1,050 queries/s at 2,160 per core. It looked like a plausible result.
- **Jedis** reads through 8 KB buffers by default, and any socket timeout makes the JDK poll. We give it 128 KB and no timeout.
  Each client sends all that is due before it reads, so its pipeline deepens with load and no thread hands over to another.
- **Jedis's own client-side cache** is LRU, keeps whole `MGET` replies and cannot pipeline. Using it would have been easy
  and unfair, so the copies are kept by key in Caffeine, behind Valkey's invalidations.
- **memcached**: we found no Java client as lean as Jedis. Folsom is built on Netty, so every request changes threads. The
  benchmark has a hundred-line blocking one instead. It makes memcached the peer to beat.
- **Huge pages** gave memcached a quarter. We took the hint for our own entries.

## Checking every answer without versions

The peers have no versions, and the check must be the same for all. The simple way is one write at a time for each key,
but that would cap the hot key near its 400 writes/s and hide the very queueing that we want to see. So the ledger numbers
writes as they begin and end, and calls an answer stale only if its write had ended before another began that was
acknowledged before the read. It needs no clock, and the usual case is one comparison.

We considered checking a sample of each value's bytes. The full CRC-32C is 13 to 25% of our clients' CPU, since a local
copy has to be fetched from memory just to be checked, and a cost that all systems share pulls every ratio towards 1.
We kept it: an application reads the bytes that it asks for.

Across machines, each key has one writer, which checks it in full. The other generators can only require that versions
never go back. Merging all histories afterwards would be stronger, and is what `verify` is for.

## Finding the highest load

Stepping by a fixed ratio either took too long or overshot: a test with a modelled system ended 25% low. The search now
strides until it has a load that holds and one that fails, and halves the gap. Short trials are optimistic, because
storage has not begun to compact, so the result has to hold for the full minute.

Per-core figures are taken at the highest load because batching makes every system cheaper there. At 15,000 queries/s
Valkey did 5,380 per core, and flooded 8,090.

## Noise

The same command differs by 20% between virtual machines, and by a factor of two on a busy one. Four benchmarks side by
side on one idle machine slowed each other by a fifth, and two that wrote to one disk stalled. Only ratios within one
invocation mean much.

## Faults found later

- With 600 clients the peers' trials showed p99s near 2 s, and Valkey "sustained" 12,500 queries/s of a flood of 326,000. The step's clock started 20 ms ahead, and then the
  clients' threads were started one by one. Ours run on loops that exist already, so only the peers paid. The clock now starts when every client has reported in.
- One warm-up had 66,000 errors, and the report said 0. They now count.
- `--cache-share` limited us alone. A peer that evicts needs a database behind it, and any that we chose would be tuned for or against it. So its client gets the value at no cost, and
  pays only to put it back. That bounds what a look-aside cache could do.
- memcached got numbered keys in place of a trace's own, and linked mode had one server and no moves.
