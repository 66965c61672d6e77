# The floor, and what was tried to reach it

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: bare programs in turns with 7c8a25b4, over loopback on one virtual machine. The read ratios are from two sittings, and most trials from one.

## Why a floor

Our aim was twice the peers' rate at half their p99, and we kept missing it without knowing whether it could be met. So we wrote the least program that
sends the same messages: a thread at each end, `epoll`, a cipher, and no cache. Without TLS, memcached and Valkey cost only 1.1 to 1.4 times as much as
that program, and Valkey with TLS about 1.6. No tuning can double their rate. Only sending fewer messages can.

Two ends together pay 27 µs for an encrypted key, and 0.43 µs for each KB of its value. Waking a thread takes 22 to 58 µs of CPU here, a timer 28 to 30, and a system call 0.2.
A cold copy runs at 13 GB/s on one core, and AES-GCM at 5 GB/s cold and 10 to 14 hot. A miss to DRAM takes 205 to 290 ns with huge pages, and 450 to 490 without.

| 7c8a25b4 | Floor | Ours | Ratio |
|---|---|---|---|
| Client CPU for a key that travels, with TLS, µs | 24 to 27 | 44 to 48 | 1.5 to 1.8 |
| Server CPU for it, on two threads against one, µs | 24 to 25 | 39 to 45 | 1.6 to 1.8 |
| Query p99 of one client at 33,000 keys/s, ms | 0.55 to 0.67 | 2.3 to 3.9 | 4 to 6 |
| Storage CPU for a write of 20 KB on three nodes, at 500/s, ms | 0.49 to 0.52 | 1.9 to 2.9 | 4.6 |
| At 3,000/s | 0.24 to 0.26 | 1.1 to 1.8 | 5 to 7 |
| At 10,000/s | 0.08 | 0.60 to 0.67 | 8 |
| Write p99 at 3,000/s, ms | 1.2 to 3.0 | 4 to 20 | 4 to 8 |
| KB to disk for a write | 61 | 140 to 230 | 2.3 to 3.8 |

A third sitting, with no floor beside it, had a query p99 of 1.3 to 2.1 ms. That spread is why the floor now runs in turns with us, as `bench roofline`.

## Where a read's time goes

| µs for a key that travels, on a busier host | Client | Server |
|---|---|---|
| The kernel's sleeping and waking | 6.8 | 11.3 |
| The kernel's TCP, `epoll` and copies | 13.9 | 12.2 |
| BoringSSL, of which the cipher is about 3 | 6.6 | 5.7 |
| Netty and JNI | 5.7 | 6.9 |
| Our own code | 7.1 | 3.7 |
| Copies of the value, and its check | 1.6 | 1.3 |
| Sum | 41.7 | 41.1 |
| Valkey with TLS | 36.4 | 41.9 |

Half is the kernel's, and a seventh ours. A local hit takes 0.5 µs. The steady tail had two causes: that load kept the client's only loop 60 to 80% busy,
and collector pauses made a third of the slowest 1%. The client allocates 84 KB a query, and 78 of those are the values themselves.

## Trials on reads

| Trial | Outcome |
|---|---|
| Two clients, with a loop each, in place of one | p99 fell from 2.3 to 3.9 ms to 1.2 to 1.8, for a fifth more CPU |
| 2 GB of copies in place of 64 MB, on 6 GB of data | p99 0.72 to 1.0 ms against 1.3 to 1.4, with 22 to 40% less CPU. p99.9 was no better: 1.4 to 3.5 against 1.9 to 2.3. More data will gain less |
| Two keys in one message; eight | A key costs 32% less; 44 to 58% less |
| One serving thread in place of two, at 15,000 keys/s | The server saves 16%, and p99 rises from 0.50 ms to 0.60 |
| TLS in the loop's own buffers | 5% off the client, 6% off the server |
| On top of that: direct writes, no flush task, quicker range tables | 1 to 6 points, near the noise |
| The floor rewritten on bare Netty with TLS | 1.35 times the C program |
| The floor in Java that calls the kernel and BoringSSL itself | 1.1 times, with half of Netty's p99 at 30,000 keys/s. So the language costs nothing, and the framework does |
| G1 on the server | 8% less CPU, but pauses of 2.5 ms |

These gained nothing:

| Trial | Outcome |
|---|---|
| ZGC in the client | 5% more CPU, and the same p99 |
| io_uring | Level in C and in bare Netty, and 6 to 8% worse in the product. The cost is in waking, not in system calls |
| UDP for short messages | 7% less, within the noise |
| Spinning for 50 µs before a sleep; never sleeping | 15 to 20% more CPU; 2 to 5 times the CPU. At best a third came off p99 |
| Naps of 50 to 200 µs, to gather messages | Mostly worse, since a timer is as dear as the wake-up that it saves |
| Another congestion control, shorter headers, huge pages on the server | No change |
| Pricing a request at 60 KB in the copy policy, in place of 2 | In a model, 0.57 exchanges a read against 0.59 |

## Trials on writes

At 3,000 writes/s, storage's CPU went to flushes and compaction (21%, and 40% at 10,000/s), sleeping and waking (16%), the log's syncs (14%), our Java (13%),
RocksDB's puts and gets (8%), sockets (6%) and JRaft (5%). One write woke 15 to 19 threads, and nine idle nodes burned half a core.
A synced append of 20 KB takes 384 µs to a growing file, 195 to space that was written before, and 161 there with `O_DIRECT` and `O_DSYNC`. One byte takes as long.

| Trial, at 3,000/s | Outcome |
|---|---|
| CRC32C in hardware: rocksdbjni 11.8.1 takes 17 µs for 20 KB, where 2 would do | 10% less CPU, and 19% at 10,000/s |
| Direct I/O for the log | 7% less |
| One entry in flight | 12% less |
| Lingering for 1 ms; for 2 ms | Nothing; 13% less |
| Followers that apply every 100 ms, or G1 with huge pages | Within the noise |
| Direct I/O in RocksDB | A far worse tail |
| The best of those together | From 5.3 times the floor to 4.0, with a worse p99 |
| That with a single group and one entry in flight | 2.8 times, but it collapsed at 10,000/s |
| A prototype with one thread a node, MicroRaft, and values that live only in the log | 1.6 to 2.2 times, 2.6 to 2.9 at 10,000/s, and 103 KB to disk |

So small changes cannot reach 2.5 times the floor, and a redesign might. The prototype had no restart, guards, snapshots or TLS, and its three nodes shared a disk.
Its p99 was 2.0 to 3.3 ms until its cleaner ran, and then 10 to 13, or 6 to 9 when the cleaner was paced. The cleaner read 100 KB for each write. Paced, the prototype
took only 7,000 to 9,300 of 10,000 writes a second. We did not try one sync for all groups, or JRaft without its own threads.

## A fleet runs out of bytes first

This is arithmetic, not measurement: 600 clients, 20 M reads a second over 300 M keys of 20 KB by Zipf 0.99, and clients that hold the best possible copies.
A machine has 32 cores, 128 GB and 25 Gbit/s, and is 60% used.

| A client's copies | Exchanges a read | Machines for the network | For memory | For CPU |
|---|---|---|---|---|
| 64 MiB | 0.57 | 129 | 78 | 25 |
| 1 GiB | 0.44 | 99 | 78 | 19 |
| 8 GiB | 0.35 | 77 | 78 | 15 |
| 1 GiB, with values compressed to a third | 0.39 | 29 | 26 | 17 |
| Any, if the most read keys are also the most written | 0.96 | 180 to 188 | 78 | 42 |

The CPU column prices an exchange at 42 µs, which leaves out the network card. Small machines that tunnel their network in software gave 145, and the truth lies between.

This shows a wrong guess of ours. [We left compression out](compressing-values.md) because it saved no CPU over loopback, and CPU is not what runs out.
LZ4 shrank real access policies 2.5 times at 2 KB and 3.3 at 28 KB, and Iceberg's table metadata 2.0 times at 2 KB and 2.9 at 5 KB. It packs 0.6 GB/s, and unpacks 3.2.

## The floor as part of the benchmark

- **C, built when it is run.** A floor in Java would need no compiler, but it costs 1.1 times as much and has a collector, so it would hide a part of what we want to see.
- **OpenSSL 3.5 or later, or it does not build.** 3.0.19 sealed 3.3 GB/s and 3.6.5 sealed 12.2, as BoringSSL does. The slow one adds 4 µs for each value at each end, and would flatter us unnoticed.
- **It copies our traffic.** It takes the share of keys that travel, and the values' mean size, from our turns. So its ratio judges the cost of a message. Sending fewer shows in the row of keys that travel.
- **The kernel counts** messages, bytes and wake-ups, so no client library is trusted to count its own.

Our first runs of it never ended. The sharder spent minutes on evening out 100 servers that share three threads, and one client with 32 writes in flight loaded only 600 objects a second. The sharder is now off there, and loading keeps 256 in flight.

The first full run had 2.1 times the floor's CPU in the client, and 4.6 on the servers, which [a later entry](as-many-loops-as-needed.md) explains. Those ratios are worse than the ones above. It is not the same measurement: only 2.1 keys of a query travelled, against about 4, and the cost of the local hits, the writes,
the moves and the checks is all charged to them. The servers' figure also has the upkeep of 100 leases and maps. We have not yet run 7c8a25b4 through it, so it says nothing about a change.
