# Compression ships as a switch

Status: current. It follows [compressed-by-default.md](compressed-by-default.md), whose choice of codec and of the mark still holds.

## The problem

[A large fleet runs out of bytes first](the-floor.md#a-fleet-runs-out-of-bytes-first). The earlier build was slower over loopback, and nobody had found out why.
We would turn compression on by default only if it won on `bench app-server --values` too. We expected that it would, since the kernel and the cipher are over half of a query's CPU.

## What differs from the earlier build

| Question | Then | Now | Why |
|---|---|---|---|
| Old storage nodes | Each leader asked its links | [The cluster's version](a-cluster-version.md) | It is exact, and the operator chooses the point of no return |
| Copies | Expanded | Compressed | Large copies now lie in slabs and are copied out anyway. A hot key's readers share one expanded array |
| Who expands | The loop, as a value arrived | Whoever first reads the bytes. A leased copy is expanded on the caller's thread | The loop is now a lock that all of a client's work needs |
| The least size; the least saving | 256 B; an eighth | Over 1 KiB; a quarter | Small values keep their own path through the client, and their messages cost more than their bytes |
| Which codecs know the mark | Annotated fields, if the writer asked | Every `Bytes`, unless the link is old | Only a link can be old, and that is one place |

We meant to expand straight from the receive buffer or the slab. But the buffer is valid only under the lock. A value in the slabs is a chain of pieces, and may be overwritten while it is read.
So the compressed third is copied first. Expanding a policy of 28 KB takes 9.3 µs, and copying all of it 2.1.

| lz4-java, on 42 real policies | Size | µs to compress |
|---|---|---|
| Fast (chosen) | 30.0% | 47 |
| High, level 1; 3; 9 | 27.4; 25.2; 24.9% | 74; 183; 409 |

The library's own choice of implementation uses `Unsafe` under a framework's class loader, so we ask for the native one, and fall back on plain Java. Loading it takes about 50 ms, which every client pays at its start, since any reader may meet a compressed value.

## What it gains and costs

`bench app-server --tls --quick --values` with the policies and 30 s of warm-up, on a virtual machine of 32 cores, in turns. Each cell lists the runs.
The host was busy in the runs with a star. A third run without compression met a very busy host, and did not end in time.

| | Off | On |
|---|---|---|
| Bytes on the client's links, KB a query | 119\*; 119 | 35\*; 35; 34\* |
| Client's CPU, µs a query | 319\*; 302 | 358\*; 356; 404\* |
| Servers' CPU | 471\*; 362 | 319\*; 319; 342\* |
| Queries a second per core | 1,267\*; 1,506 | 1,477\*; 1,482; 1,341\* |
| The same in a threefold burst | 2,029\*; 2,361 | 3,198\*; 3,179; 2,634\* |
| Query p50, ms | 0.57\*; 0.52 | 0.73\*; 0.72; 1.75\* |
| Query p99 | 2.3\*; 1.6 | 3.7\*; 3.5; 122\* |
| Its p99 in the burst | 481\*; 223 | 322\*; 414; 1,417\* |
| Keys that travel, of 8 | 4.63\*; 4.62 | 4.45\*; 4.44; 4.43\* |

So our guess was wrong. The kernel's share goes to messages and wake-ups, not to bytes. And three times the room for copies keeps only 4% more keys from travelling, as the keys' popularity has a long tail.
Work moves from the servers to the client, whose one lock decides the tail. In steady load the sum is the same and the tail is longer, so compression is off by default.

The benchmark reads values in a callback, so the ones that travelled are still expanded under the lock. A blocking caller expands them itself.
We also built a form in which the receiving thread expands each value once it has left the lock. It was never timed, so it is not shipped.

Storage's rows and a backup held 30% of the written bytes. Just after an import, storage's folders had 70% for each copy, logs and spare room included. We did not measure those folders without compression.

We did not repeat the earlier build's runs on limited links, where it gave 3.7 times the rate for the same 29% of the bytes. Nor did we time values that do not compress with the switch on.

## What went wrong

- With compression on by default, tests that fill large values with zeros no longer sent large messages. The scenarios, the simulation and the audit now turn it on, with one compressible value in four.
- Only a setting kept compressed entries from a linked server's reads in place. The simulation links applications to servers without it, and three seeds hit the check. Such a read now fetches the value.
