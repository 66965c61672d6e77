# Values are compressed by default

**Not shipped.** This entry describes the tree of 03daedd8, which was never released. [compression-as-a-switch.md](compression-as-a-switch.md) has what was.

Evidence: codecs timed on real policies, benchmarks with compression on and off, the simulation with processes that lack compression, and an upgrade from 7c8a25b4.

## The problem

A large fleet runs out of network and memory before CPU ([the-floor.md](the-floor.md#a-fleet-runs-out-of-bytes-first)), and metadata is mostly JSON.
[compressing-values.md](compressing-values.md) had rejected compression because it saved no CPU over loopback, which was the wrong test.

The danger is a wrong answer: some reader, somewhere, hands compressed bytes to an application. A value has about fifteen readers, and some of them run the last release.

## How a value is represented

| Option | Judgement |
|---|---|
| A magic prefix inside the value | An old node serves it as the value, and a user's value may begin with the prefix |
| A flag beside each `Bytes` | Every reader must remember the flag. Forgetting it is a wrong answer |
| A new type for values | The compiler finds the readers, but most files that touch a value change, and old peers still need a second mechanism |
| **`Bytes` hides the form** | Built. Every accessor and codec gives the written bytes, and a few places ask for the stored form by name. Forgetting costs an expansion |

The mark is bit 30 of the length in front of the value. The first idea was a third value for the byte that says whether a value is present.
But the old release reads any nonzero byte there as "present", and would have served the form. A length of over a billion it rejects, on the wire, in the log and in a record's head.
No row, message or protocol version changed, and nothing is migrated.

Queues, windows, pages and frames all go on counting the written length. That wastes some room, but any message may have to be expanded for an old peer, and then still fits.
It also bounds what a small frame can make a server expand.

## Old nodes

We first meant to have the controllers commit "every node knows the mark". That cannot cover clients, which upgrade at any time, so links need to negotiate anyway.
Once they do, the only place left is a Raft log, whose entries are opaque to links. There the leader asks what its links to the members have found.

A hello has no optional fields, and an old server rejects one byte too many. But it ignores the hello's call number, so that carries the offer.

One case is left. If cache servers are upgraded before storage, against the documented order, and a group that holds compressed values then gets a replica on an old node, that replica cannot read them.
With all three storage nodes put back on 7c8a25b4, a read of such a value failed as unavailable, and gave no bytes.

The leader expands the command itself, and not only its encoding, because it applies its own object. Otherwise replicas would differ in their tablets' sizes, and its snapshot would carry the mark to an old follower.

## Which codec

One thread, the best of 0.3 s of passes, on a lightly loaded machine. Each cell is the size with its four-byte length, then µs to compress and to expand one value.
The policies are 42 AWS managed access policies. The small ones are pieces of 21 of them, and the dictionary of 32 KB was trained on the other 21.

| | Policies, 28.5 KB | `tables`, 20 KB | Random, 20 KB | 2 KB | 512 B | 256 B | 128 B |
|---|---|---|---|---|---|---|---|
| **LZ4** | 30%; 44; 8.1 | 26%; 19; 4.1 | 1.6 µs to give up | 42%; 3.6; 0.74 | 58%; 0.8; 0.19 | 69% | 81% |
| LZ4 in pure Java | 31%; 103; 36 | 27%; 38; 17 | 4.9 | 42%; 8.1; 2.8 | 58% | 69% | 81% |
| LZ4 high, level 4 | 25%; 205; 8.6 | 21%; 115; 3.5 | 184 | 39%; 16; 0.78 | 56% | 68% | 80% |
| Zstandard, level 1 | 20%; 64; 19 | 17%; 31; 11 | 7.9 | 31%; 10; 3.8 | 47%; 5.1; 1.8 | 61% | 79% |
| The same with a dictionary | 18%; 67; 21 | 18%; 39; 10 | 12 | 23%; 7.0; 2.5 | 29%; 2.2; 0.74 | 35% | 46% |

LZ4 meets the aim of 40%, and every read that travels pays for an expansion. Zstandard would save another third of the bytes for 2.3 to 5 times that cost, and has no fallback in Java.
A dictionary halves small values. But it would have to be trained, replicated, versioned, sent to every client and kept for as long as any value uses it, and it would show one user's text to another.
A value of 512 B is not what fills a link. Below 256 B nothing is tried, and a value that does not shrink by an eighth is left alone.

## What it gains

One build, with compression on and patched off, on a virtual machine of 8 cores.

| Measure | Off | On | Aim | Runs |
|---|---|---|---|---|
| Importing 600 MB of policies: bytes over all links; in cache memory; written by storage, MB | 2,411; 623; 5,805 | 732; 187; 2,024 | 40%: **30, 30 and 35%** | One |
| The same for JSON as in `tables` | 2,435; 612; 4,627 | 702; 175; 1,667 | 40%: **29, 29 and 36%** | One |
| `tables`, clients' bytes a query | 20,700 | 5,950 | 40%: **29%** | Three |
| `tables --server-mbit 200`, flooded, queries/s | 2,220; 2,410 | 8,270; 8,680 | 2.5 times: **3.7** | Two |
| `catalog --values` with the policies, the same | 354 | 1,315 | **3.7** | One |
| `tables` at 12,000/s over loopback, queries per core | 6,420 to 6,890 | 6,660 to 7,040 | Within a tenth | Three |
| Its p99, ms | 2.9; 3.8; 61 | 2.3; 2.6; 2.9 | No worse | Three |
| `catalog` at 10,000/s, queries per core; p99 in ms | 4,650; 5.2 | 4,600 and 4,890; 9.6 and 5.1 | No slower | One and two |

"Off" still has the new code around it, such as the handshake, so the `catalog` row shows only the cost of trying to compress. Before other changes to storage, the disk figures were 40 and 46%.
Several of the flooded runs had writes refused, with compression and without.

`tables` was warmed up for 35 s. After only 15 s, at 8,000 queries/s, two runs had 14% fewer queries per core with compression, and a p99 of 3.9 and 5.2 ms against 2.5 and 3.2.
The cache server was dearer there too, though it did less. We suspect the compiler, and did not profile it.

Peers gain as much when their clients compress. With `tables --server-mbit 200`, in one run on a crowded machine, Valkey went from 947 queries/s to 3,380, and memcached from 1,100 to 3,850. Rangefence answered 4,660 there.

## How to keep copies

We built all three, with equal room. "Both" gave half of the room to compressed copies, and half to the most recently read of them, expanded. One run each.

| Copies | Only leased hits on policies, queries/s on two cores | `tables`: sent whole | Links as the limit: `tables`; policies, queries/s |
|---|---|---|---|
| No compression at all | 125,000 | 42% | 2,410; 354 |
| **Expanded** | 143,000 | 42% | 8,680; 1,315 |
| Compressed | 25,000 | 33% | 10,490; 1,672 |
| Both | 100,000 | 39% | 9,200; 1,505 |

Compressed copies send a fifth fewer bytes, but make a hit nearly six times dearer. Both together get a quarter to a half of that gain, for a second table and its lock. Expanded copies need no code at all, and more room for them is the cheaper way to the same gain.

A linked server is the same case, and we did not build the other two there: expanding a policy takes 8 µs, where a hit in place copies nothing.
So it expands a value once, on its way into memory. The price is that other processes fetch its values at full size.

## What went wrong

- The library takes 90 ms of CPU to load. At first that fell on whichever loop met the first value of 256 B. It now loads beside a process's start, and a node waits for it before it is ready.
- It also leaves its unpacked native code in the temporary folder until an orderly exit. A test that nodes leave no files caught that, and we now delete the file once it is mapped.
- A hand-over's budget counted written lengths, and so would have copied only a third of what fits.
- Tests that filled values with zeros to get large messages stopped sending large messages. Those of flow control now use random bytes. The simulation, the scenarios and the audit make half of their values compressible.
