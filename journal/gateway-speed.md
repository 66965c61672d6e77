# The gateway's speed

## The problem

`catalog` through the gateway had two thirds of the best peer's rate per core. The aim was the peer's rate, with at most 1.5 times its p99. **It is not met.** A first attempt gave no gain
that we could repeat. [A second](#the-second-attempt) gave a third more. All runs were on an 8-core virtual machine whose host grew busier, so that memcached itself ranged from 8,900 to 12,500 a core.

## The ceiling

A Redis client pays the same for a reply whoever sends it: about 40 µs a query, half of memcached's total. Sending that reply is most of the other half. The gateway must do both,
and also fetch a third of the values from servers that commit writes and move ranges.

A bare C program that answered 16 readers with seven 20 KB values from memory, on two cores, shows what sending alone costs:

| µs a reply, sender + reader, flooded | TCP | Unix socket |
|---|---|---|
| Copy into one buffer, and write | 24.5 + 22.5 | 21.7 + 23.1 |
| Gathering write | 26.0 + 25.5 | 21.3 + 22.5 |
| `vmsplice`, with no copy | 20.2 + 27.1 | 11.5 + 18.0 |

Only the last cell would leave room for the extra hop. It needs copies in native pages that never change while any socket refers to them, and a mistake would send another key's bytes. We did not build it.

The gateway itself, on one unpinned thread with every value leased, no writes and no moves, answered 6,680 queries a second per core beside memcached's 10,700. So the servers are not what holds it back.
In its profile 60% is the kernel, of which wake-ups are a quarter, and 10 to 17% is its one copy of each value.

## The first attempt

Flooded, 60,000 objects, queries a second per core. Only the figures of one row were taken in turn.

| Change | With | Without | Kept |
|---|---|---|---|
| Reading in place into pooled buffers, with more room for copies; two sittings | 7,440; 5,750 | 5,000; 5,810 | Yes, since it lets [memory](gateway-memory.md) be charged as values arrive |
| Keeping leased values by reference until the send (f8342027) | 4,530; 4,000 | 4,790; 4,260 | No |
| A Unix socket | 5,130 | 4,820 | No: within the noise |
| Two threads on all four cores, against one beside the clients | 6,620 | 7,440 | No, though it carried a third more |
| Writes on pooled connections in the benchmark | 7,420 | 6,660 | Yes. On one connection, the p99 of reads is a commit's |

### The whole benchmark

`bench catalog --interface gateway --objects 100000 --duration 10s`, one run a figure:

| | Highest load per core | Cores at 8,000/s | p99 at 8,000/s, ms |
|---|---|---|---|
| memcached | 10,000 | 1.42 | 0.9 |
| Before these changes | 6,900; 5,110 | 1.91; 1.86 | 13; 11 |
| After | 4,050 | 1.98 | 30 |
| After, with 64 MiB of copies | 4,010 | 2.01 | 183 |
| After, with writes on the reads' connection | 4,440 | 1.84 | 7 |

At one load the cost is the same as before, but the highest load was lower. The runs before were pinned to other cores, and we did not separate that from the changes to the gateway and the client.

## The second attempt

### The hop alone

A bare relay in C (806b2a1d) stood before each of two Valkeys, on their cores, with the gateway's room for copies. Those answered 76% of reads. It has no leases, snapshots, moves or
durable writes, and clients reach it as they reach Valkey. `catalog`, flooded, 100,000 objects, one run of 6 s each:

| | Queries/s per core | With Reno in place of BBR |
|---|---|---|
| Valkey alone; before and after | 11,000; 10,600 | |
| Relay that copies a turn's replies into one warm buffer | 9,000 | 10,500 |
| Relay that keeps copies framed, and sends them by one gathering write | 8,700 | |
| Relay that sends them by `vmsplice`, with no copy | 7,200 | 10,900 |

So the hop alone uses up the aim: with no rule of ours, the best relay ties Valkey, and only if it has Reno and Valkey has not. It also settled the design. Copies off the heap and ready framed
would gain nothing, since somebody must make the first touch of a cold value, and it costs the kernel no less than us.

### What we changed

The variants of the reply path were switched in one running gateway, in five turns of 2 s. The others ran as two clusters side by side, in three or four turns. Medians, flooded, per core:

| Change | With | Without | Kept |
|---|---|---|---|
| A reply refers to the client's copy, and is copied into one warm buffer as it leaves | 5,300 | 4,660 | Yes. The first attempt had lost this gain in its noise |
| Reno on a loopback listener (`Pacing`) | 6,590 | 5,940 | Yes. A gateway is on loopback in production, where a peer is not. It gains nothing where the default is not BBR, and the peers keep BBR |
| Values from servers go into that buffer too, or through the heap | 4,950; 5,120 | 5,300 | No |
| Batches of 1 MiB; a window of four replies | 5,240; 4,650 | 5,300 | No |
| G1 with huge pages | 5,520 | 5,120 | No: p99 at 12,000/s rose from 11 to 21 ms |
| Four threads against two | 5,980 | 6,440 | Yes: at 18,000/s, p99 fell from 78 to 12 ms |

Threads can now be the default because they share copies. Each keeps its own client and links, so no command changes threads, and on a miss it looks in the others' tables, as any caller's thread may (`buildOnEach`).
One client for all would wake two threads for most queries. Dividing the keys among threads would leave a lone connection copies of only a part of them. The price is that one connection fills only its thread's share of the room.

The benchmark used to confine the gateway to its clients' two cores, while the servers' two were mostly idle. It may now use all four, which is what a peer and its clients get. All its CPU counts, as before.

We did not put the gateway inside a cache server. With the benchmark's two servers that would spare half of the misses their hop, but with a hundred only 1%.

### Where it stands

Before the changes, the gateway had 0.41 of memcached's flooded rate per core beside it, and fell behind at 12,000 queries a second. Now, with 60,000 objects, in three turns of 3 s on a busy host:

| | memcached | The relay, with Reno | The gateway |
|---|---|---|---|
| Flooded, queries/s per core | 9,000 (7,200 to 10,100) | 9,600 (8,900 to 9,900) | 5,600 (5,300 to 6,700) |
| Per core at 18,000/s | 6,400 | 7,000 | 5,000 |
| p99 at 18,000/s, ms | 4.0 (2.5 to 5.3) | 6.7 (5.7 to 13) | 22 (18 to 52) |
| p99 at 10,000/s, ms | 1.5 (0.8 to 1.6) | 4.5 (2.6 to 5.9) | 4.9 (4.1 to 4.9) |

That is 0.62 of memcached, and other sittings gave 0.52 to 0.66. The relay too misses the aim for p99.

One whole run with two threads (`bench catalog --interface gateway --objects 60000 --duration 8s`) gave 5,650 a core, beside Valkey's 7,470 and memcached's 9,860. It carried the common load of 18,500 a second with no error,
at a p99 of 27 ms against 3.8 and 2.8.

A flooded query costs about 44 µs in the Redis client, 68 in the gateway and 40 in the servers, two thirds of which is not the hits but writes, moves and upkeep. Of the gateway's share, half is the kernel and a sixth the one copy.
