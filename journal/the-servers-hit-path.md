# How near the server's hit path can come to a bare one

## The problem

[read-speed.md](read-speed.md) argued that the kernel's share forbids twice the peers' rate. A bare prototype, with no storage,
leases or moves, then reached it in the same benchmark. So we asked what each rule costs, and what else separated the two.

All figures are from an 8-core virtual machine on a busy host. The systems stayed up side by side and took turns at steps of 2 or
3 s, since like runs differ by 15%. *Flooded* means as many queries as they would answer.

## The prototype, a rule at a time

`catalog` with 100,000 objects, as queries/s per core in three rounds. The rules were added as the messages that they require, with
none of their bookkeeping, so these are ceilings.

| | Flooded | Server, µs a query | At 30,000 queries/s |
|---|---|---|---|
| memcached | 14,400; 15,800; 18,000 | 35.8 | 9,800; 11,400; 11,300 |
| Prototype | 31,800; 35,800; 33,700 (2.13x) | 15.5 | 12,800; 14,800; 13,700 (1.21x) |
| And each write goes to another process before its reply | 29,000; 33,100; 31,200 (1.97x) | 17.2 | 12,800; 14,100; 13,800 (1.22x) |
| And each recall is acknowledged | 27,800; 30,400; 30,500 (1.92x) | 17.6 | 12,900; 13,700; 13,700 (1.22x) |

Writing through alone takes the prototype below twice memcached. At a moderate load it does not reach 1.25 times even with no rule:
a query asks two servers where memcached has one, and each message costs two wake-ups.

## What we changed

Our first profile had the server at 31 µs a query. Sending and the copy of the values took 17 of them, as in the prototype. Writes took 5, the
compiler 4 (under 1 after a minute), lookups 3 and decoding under 1. On `permissions` lookups were a third, writes a third, and leases with their garbage a tenth.

| Change | Result |
|---|---|
| Lookups in groups of 32, in short loops whose loads overlap, the tenure's among them. Entries are read by address, not through an object for each segment | `permissions`: 1.9, 1.8, 1.8 µs of server a query fell to 1.7, 1.5, 1.6 |
| Read leases in flat tables, by hash. See [read-leases-at-the-owner.md](read-leases-at-the-owner.md) | 56 bytes a lease and no object, where there were 260 bytes in seven |
| A client sleeps until the rest of a large frame is there (`SO_RCVLOWAT`) | 6% more per core, flooded. Nothing at 40,000 queries/s |
| Frames of 768 KiB, not 256 | 5% more |
| The rest of a frame is read straight into its buffer | 2% more, which is within the noise |
| Codecs by hand for a read and its answers; a turn's recalls in one message; pauses counted, not listed | Each was a few percent of a profile. Not timed alone |

The three changes to the transport, switched on and off in one running cluster with 40,000 objects, six rounds, flooded:

| Frame | Sleeps | Reads in place | Per core: median (lowest to highest) | Server, µs |
|---|---|---|---|---|
| 256 KiB | no | no | 18,100 (15,500 to 18,900) | 31.2 |
| 768 KiB | yes | no | 19,900 (18,600 to 21,000) | 27.1 |
| **768 KiB** | **yes** | **yes** | **20,300 (19,200 to 21,300)** | **26.3** |
| 384 KiB | yes | yes | 19,800 (18,900 to 20,600) | 27.6 |
| 1,600 KiB | yes | yes | 19,300 (18,100 to 20,200) | 28.6 |

We had made frames small to keep them in the processor's cache. That was right only above 1 MiB, the size of that cache. What we had not seen
is that the *server* pays for waking the client: the kernel hands over a reply in pieces of 64 KiB, and woke an idle reader for each.

A low-water mark that is too high stalls a link, so it is set only from a frame's own header. Under TLS it stays 64 KiB short, for what the
engine may hold. Links with a memory budget go without, since they must notice a sender that stalls.

## Where that leaves us

Three rounds each. "Now" includes the changes to the client and to commits that were made at the same time.

| Queries/s per core | Best peer | Before | Now | Server, µs a query |
|---|---|---|---|---|
| `catalog`, 60,000 objects, flooded | 13,300; 15,500; 14,100 | 15,400; 16,700; 17,000 | 21,700; 23,000; 19,900 (1.54x) | 35.2, now 24.2 |
| The same at 25,000 queries/s | 10,100; 9,300; 9,700 | 10,500; 10,700; 10,100 | 10,900; 11,000; 10,800 (1.13x) | 47.1, now 42.7 |
| `permissions`, 500,000 objects, flooded | 230,000; 225,000; 236,000 | 181,000; 183,000; 203,000 | 237,000; 226,000; 214,000 (0.98x) | 1.84, now 1.35 |
| `tables`, 40,000 objects, flooded | 42,500; 44,500; 41,800 | | 46,900; 46,900; 43,500 (1.10x) | 11.1 |
| `crowd`, 30,000 objects, flooded | 72,000; 85,000; 80,000 | | 66,600; 75,400; 70,400 (0.88x) | 7.1 |
| `contended`, 20,000 objects, flooded | 15,100; 14,500; 13,300 | | 12,600; 11,400; 10,700 (0.79x) | 45.5 |

On `catalog` the kernel and the copy of the values are now seven tenths of the server. On `permissions` no rule explains the gap: the prototype has 2.3 times
Valkey's rate, and 2.1 times with writes through and acknowledged recalls. Its server takes 0.56 µs a query. Ours spends a third on hits, a third on writes
and a sixth on other threads, and no one method stands out. A write's claims, marks, timers and futures are the next thing to flatten.

The flood of `crowd` had 355 errors, as servers shed load. On `contended` a flood's queues let hot keys change between two owners' frames, so
snapshots take further rounds, and pauses show in the profile. The prototype runs none of the last three workloads, so we have no ceiling for them.

## What we left

| Idea | Why not |
|---|---|
| `writev` from the entries | In the prototype, 17.3 µs against 17.2, and 16.0 with frames of 1 MiB. Larger frames alone gained us as much. TLS needs the copy anyway |
| An epoll loop of our own | 17.2 µs against Netty's 18.9 in the prototype, with rounds that overlap. It would cost TLS and the client's place on an application's loops |
| Shenandoah with huge pages and compact headers, for the index's sake | 1.7, 1.5, 1.6 µs on `permissions`, exactly as with ZGC |
| Huge pages for compiled code; the serial collector with 8 MB of young space, to keep garbage in the processor's cache | 19,900 and 19,800 per core on `catalog`, against 19,900 |
| Keys as offsets in the frame, and entries stored as they are sent | Decoding all the keys was 3% of the server on `permissions`. We built it later: see [a-flat-server.md](a-flat-server.md) |
| No task for the flush after a read | TLS can pass on a message with no end of a read behind it, and its reply would then wait. The task hardly shows in a profile |
