# As many loops as the load needs

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: tests and seeded simulations for the client's rules; one or two runs of each variant for the figures.

## The client

One loop was 60 to 80% busy under one large client's load, and could go no further. `buildOnEach` had more, but only for an application that runs on our loops.

| Option | Verdict |
|---|---|
| Divide the servers among the loops | No more connections, but nearly every query would cross threads twice, and a wake-up costs as much as a message |
| `buildOnEach` behind one front door | Each table has a fixed part of the room, so a client with one busy loop of eight would hold an eighth of the copies. A miss probes every table |
| **Whole clients as lanes, on one table with a lock** | Built. Readers still take no lock |

One table needed no new rule for leases. A grant and its recall come on one connection, and one loop takes both. A recall ends the lease on a hash whichever lane holds it, which is always safe.
Three things did need care:

- A loop could borrow the table's memory until it next heard from a server. With a second writer it cannot, so such a table copies small values out. A client on one given loop keeps that saving.
- Revalidation compares the order in which connections opened, so the lanes share that counter.
- One lane can learn of a new cluster while another is still taking an answer from the old one. A request now notes how often the table had been cleared, and its answer is kept only if that still holds.

Writes stay in the first lane, so their order needed nothing. A further lane takes reads only while about 1,000 are open in it, so an overload still queues in one place.
The load is judged by the loops' CPU time. A queue's length would also grow when the machine is starved or the servers are slow, where more threads only hurt.

| A client from a plain `build()` | One loop | As needed |
|---|---|---|
| 4,100 queries/s on 100 servers, two runs on a quiet machine: p99, ms | 2.8; 3.3 | 2.4; 2.4 |
| Its CPU for a query, µs | 155; 170 | 168; 179 |
| The same load on a very busy host, one run: p99, ms | 31 | 16 |
| Flooded from one thread, with TLS and two servers, two runs: queries/s | 20,600; 24,800 | 36,400; 43,200 |

In the last row the two servers' cores were full, and the client had four. Ten times one application server's rate is 41,000 queries a second, but on 100 servers a query is more messages, and we had no machine for that.

A lane that is out of use keeps its thread and its connections, and lets its leases lapse. Waiting in one lane's callback for another lane's future is not detected.

## The server

`bench roofline` had the server at 4.6 times the floor, where an earlier account had 1.6 to 1.8. Most of that was the measurement. The figure was for 100 servers in one process. A profile of its 0.87 cores showed:

| | Cores |
|---|---|
| Sleeping and waking three threads, where the floor has one | 0.14 |
| Queued tasks, mostly for writes and hand-overs, of which the floor has none | 0.12 |
| The leases and maps of 100 servers | 0.08 |
| Looking keys up in 100 cold tables | 0.04 |
| TLS handshakes for hand-overs, since a server keeps links to 16 others | 0.02 |

With no load at all it used 0.13 to 0.2 cores. `--one-server` now times one real server that 100 clients read, at 10,000 keys a second:

| One run each | µs for a key | Times the floor | p99, times the floor's |
|---|---|---|---|
| One serving thread | 44 | 1.55 | 0.8 |
| Three | 59 | 2.09 | 0.9 |
| Three, confined to one core by hand | 49 | 1.61 | 1.2 |
| Three, confined by the rule below | 55 | 1.75 | 1.6 |

So the rest is threads: waking an idle core is what costs, and not switching threads on a busy one.

| Option | Verdict |
|---|---|
| Put new links on few loops | Links last, and arrive while the server is idle. All would be on one loop when the load came |
| Move live links between loops | A session's leases, queues and timers all belong to its loop. Not built |
| Confine all loops to as few cores as the load needs | Built and measured, and not shipped |

That rule gathered the loops after 20 s of calm, on enough cores to be 65% busy. It looked every 20 ms, and freed them at the first sign of a surge or a neighbour.
It saved half of the difference, and the p99 was worse beside the floor's. Those runs are too few and too noisy to be sure of that, and we did not get a paired one.
The gain is a tenth of a core at most, and only on a server that has cores to spare. At a large fleet's 100,000 keys a second each of eight loops is half busy anyway. Where CPU and the p99 conflict we choose the p99.

## What is left of a travelling key

From a profile of the one-thread server, scaled to its 44 µs:

| | µs |
|---|---|
| TCP, `epoll` and the kernel's copies | 12 |
| Waking the client; sleeping and waking itself | 7; 5 |
| TLS, with the cipher | 6 |
| Our lookups and checks | 5 |
| Netty | 4 |
| Copying the value into its frame | 2 |
| The lease, the collector and the rest | 3 |

In the client, copies of the value are 4% of the CPU, and the benchmark's own checksum is 7%.

| Considered | Why not |
|---|---|
| Encrypt straight from the cache's memory | The engine makes a record of each buffer, so it trades a copy of 2 µs for a second record. That copy is also the first touch of cold memory, which somebody must pay |
| Decrypt straight into the caller's array | BoringSSL's binding copies through native memory for a heap array anyway |
| A thinner path than Netty's | It could take 4 µs of the 7 that the target needs, and would be [a second transport](tls-records.md) |
