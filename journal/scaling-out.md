# What broke between 12 and 129 machines

## The problem

Nothing in the design grows with servers times ranges, and a thousand servers had run on one machine. But
one machine has no slow member and no narrow link. So we ran equal numbers of storage nodes, cache servers
and load generators on separate two-core machines; [scale.md](../docs/performance.md#on-separate-machines) has the method.

## First attempt

| Per machine | N = 3 | N = 10 | N = 42 |
|---|---|---|---|
| Reads/s | 22,600 | 25,800 | 13,500, on incomplete data |
| Writes/s, with at most 1,000 offered | 950 | 850 | 660 |
| Failed writes in that flood | 0 | 47 | 11,400 |

At 42 the data could not even be loaded. The load reached 97%, and the rest timed out for 40 s more.

We first suspected the storm of TLS handshakes as 336 clients met 42 servers, but the logs showed a fast
start and a slow end. With a fixed number of writes open, all of them end up queued at the slowest group.
There they outlasted the call's timeout, became doubtful, and were resent behind their own first copies.
The bound on the leader's queue never acted, because the queue was in the sockets. The fix is a window of
write bytes at the sender ([write-path-in-storage.md](write-path-in-storage.md)).

## Second attempt

The load finished in 34 s, and writes at N = 42 went from 27,800 to 44,600 a second. Twice as many were
offered, so not all of that is the window's doing; the failures, 763, are the cleaner evidence. At N = 10
failures rose to 1,380 under the doubled offer.

Reads did not move: 12,600 per machine against 23,800. The bytes per read are the same at both sizes, and
the controller used a quarter of a core. What changes is the number of values in a message. On loopback we
had measured 20 µs for a value sent alone against 8 µs in a batch of 16
([one-transport.md](one-transport.md)), and a tunnel makes each packet dearer still. That ratio is close to
the loss that we see, but we have not proved that it is the whole cause.

One client per generator in place of eight halved the generators' CPU at a fixed load (21.7 to 10.7 cores
in all, with a longer warm-up too) and took the median from 8.0 to 3.1 ms. It did not help the p99.

## Third attempt

If the loss came from lone keys, then fuller messages should undo it. By now clients held reads back behind a queue
([a-window-for-reads.md](a-window-for-reads.md)), both ends had a native TLS library, and idle leases cost fewer pings. But the
flood itself stood in the way: it kept 32 queries open in each client, which is 2.7 remote keys for each of 42 servers whatever the
client does. So we varied that too. Reads/s per cache machine, at 6520e92:

| Clients on each generator, and queries open in each | N = 3 | N = 10 | N = 42 |
|---|---|---|---|
| 8 and 32, in the second attempt | 23,800 | 20,400 | 12,600 |
| 8 and 32 | 39,700 | 41,300 | 25,700 |
| 1 and 512 | 24,000; 23,200 | 47,100; 46,300 | 41,200; 48,600 |
| 1 and 2,048 | | | 46,700 |

The code doubled the rate at every size, probably by its TLS, and left the slope much as it was. **The slope went with the depth of
the flood.** That settles the cause, and it is not a cure: the deep flood's median query waited 55 ms. An application that keeps a short
queue and spreads its keys over hundreds of servers will send them one by one, so [sizing.md](../docs/sizing.md) plans with the lower row.
We did not run the old code under the deep flood, so we cannot say how much of its result is the window's.

At N = 3 one client was slower than eight, with the servers 40% busy. Three connections each way is all that it has, and the
tunnel carries about 0.5 Gbit/s on each. A ratio against that cell would flatter us.

## The tail

The second attempt's p99 of 225 ms looked like TCP's least timeout, and BBR's pacing was another suspect. The kernel's counters
cleared the first: at the light load there were at most 40 timeouts among 35 million segments. CUBIC in place of BBR changed nothing at
N = 10 (12.9 ms both times). With warm caches the p99 at N = 42 was 10 to 12 ms, as at the other sizes. We cannot say which change
removed the rest. Hosts took up to 45% of some machine's CPU time during a step, and the one run of 39 ms had a generator that lost 37%.

Move p99 was about 400 ms in nearly every run with many generators, which is the rest of a read lease's term. Generators end at slightly
different times, and a closed link was waited out, since its client might not know. An application that is redeployed would do the same
to its keys' writes. A closing client now says that it has dropped its leases (2abb519). We have not run the large clusters since.

## Not tried

- Holding a request on an idle link, to fill it. It trades latency for packets.
- Sending a second read to the backup when an owner is slow rather than silent, to cut the tail.
- A sharder that weighs a server's speed as well as its load.

## A trap in the test bed

Two long fault runs died with "address in use" as a node restarted. Those machines hand out ports for
outgoing connections from 16384, where we had assumed 32768, and a peer's retry had taken the dead node's
port. Local clusters now ask the kernel.
