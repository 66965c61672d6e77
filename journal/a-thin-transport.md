# A thin transport, and a loop that is a lock

Status: current. Evidence: two sittings of `bench app-server --tls` on a virtual machine of 32 cores, changed so that several variants stay up and take turns of 2 s.

## The problem

One client of 100 servers sends about 4.5 messages for each query, and one thread did all of that work. At 4,100 queries a second the thread was about 80% busy.
So each pause of the collector, each second round and each burst became a queue there. The steady p99 was twice memcached's, and in a threefold burst it was over 100 ms.

About 60% of that thread's time is system calls and the cipher, which touch none of the protocol's state.

## Options

| Option | Verdict |
|---|---|
| Several loops in one client, each with its own links | Five times the connections, and copies and leases shared between threads. Not built |
| Several readers that are always on | A prototype paid 35 µs a query for them when calm |
| A second transport with its own `epoll`, through `java.lang.foreign` | The prototype. The client runs on Java 17, and Netty's `epollWait` takes an array that only Netty can make. It also needed its own timers, and had no budgets |
| **Keep Netty's loop, and take each socket out of its pipeline after the handshake** | Chosen. Netty 4.2 lets any descriptor join its `epoll`. So there is one kind of loop and one kind of link, and shared `Loops`, the gateway and Raft get it too |
| The same on the JDK's selector and `SSLEngine` | Built and timed below. History keeps it |

BoringSSL is called through tcnative's public functions. Netty's engine keeps its BIO private, but `bioNewByteBuffer` gives the session a new one.
On Netty 4.1, without epoll, or with the JDK's TLS, the same link runs over a Netty channel or an `SSLEngine`.

## Results

Five turns each, with 100,000 objects and 4,000 ranges. CPU is in µs a query, and times in ms, with the range of the turns.
The host was busy in this sitting: our cores waited 653 s for it in nine minutes. So read its tails only beside one another.

| | Client | Servers | Messages a query | p50 | Steady p99 | Burst p99 | Spell p99 |
|---|---|---|---|---|---|---|---|
| Netty's pipeline | 238 | 366 | 4.45 | 0.69 | 4.7 (2.7 to 6.2) | 118 (36 to 128) | 19 (9 to 29) |
| Thin, one thread | 234 | 309 | 4.54 | 0.58 | 3.0 (1.9 to 4.0) | 68 (14 to 75) | 15 (5 to 52) |
| **Thin, a spare for every 6 jobs** | 280 | 294 | 4.41 | 0.46 | 1.5 (1.3 to 2.0) | 10.5 (6.7 to 11.9) | 2.9 (2.4 to 3.9) |
| A spare for every 3 | 330 | 311 | 4.55 | 0.47 | 1.8 (1.5 to 3.4) | 14.7 (5.8 to 16.6) | 4.5 (2.5 to 6.3) |
| NIO and `SSLEngine` at both ends, every 6 | 270 | 297 | 3.98 | 0.46 | 1.7 (1.3 to 3.1) | 11.5 (6.8 to 13.2) | 4.0 (2.9 to 9.5) |
| memcached | 401 | 431 | 7.63 | 0.62 | 2.8 (2.5 to 3.8) | 14.9 (5.8 to 22) | 2.8 (2.2 to 3.2) |
| Every 6, with 48 blocking callers | 316 | 307 | 4.49 | 0.54 | 2.0 (1.6 to 4.2) | 12.5 (7.0 to 15) | 4.0 (3.0 to 5.4) |
| memcached, blocking, with 173 errors | 439 | 428 | 7.61 | 0.67 | 2.7 (2.4 to 3.6) | 10.8 (5.9 to 16) | 2.6 (2.4 to 3.2) |

- **The thin path takes about 15% off the servers, and nothing off the client.** We expected 10% there, as in the prototype. Without the old servers' first turn, their gain is 11%.
- **The spare threads make the tail,** and cost the client 45 µs a query: 0.8 more wake-ups, and less work for each of them. So the rate per core rose only from 1.38 to 1.45 times memcached's. With one thread it is 1.53.
- **NIO is close.** It took as much CPU for 10% fewer messages, since its client happened to hold more copies. We ship the native form on both sides for that small margin, and because it keeps
  timers finer than a millisecond, `SO_RCVLOWAT`, and a `Loops.group()` on epoll.

The first sitting had a quiet host (6 s of waiting), 60,000 objects and four turns. A fault in its script lost all but the bursts' p99s:

| Netty's pipeline | One thread | Every 10 | Every 10, `SSLEngine` in the client | Every 10, NIO | Every 6 | memcached |
|---|---|---|---|---|---|---|
| 166, 71, 87, 131 | 326, 105, 109, 32 | 20, 16, 18, 16 | 15, 13, 12, 14 | 17, 25, 18, 16 | 191, 11, 7.7, 8.8 | 28, 20, 100, 15 |

Its profile had 7% of the client's time in a burst waiting for a link's monitor, which then also guarded the batch. A thread could hold the loop's lock while it waited for another's `recv`. Hence `Outbox`.

A third sitting, on 12 cores of a busy machine, woke the first spare at 6, 10 and 14 jobs. The client took 234, 226 and 216 µs a query, but the turns of each ranged over 35 µs or more, and the tails were noise. So it stays at 6.
A quiet machine may yet show that 10 is better. (It did: see the next section.)

## When to wake the first spare

A later profile showed where the spares' 45 µs go. Of the client's CPU, 6% was spinning for the loop's lock, 5% waking and parking spares, and 4% sleeping on that lock or on the queue's.
A third of the queries send six messages, and so woke a spare by themselves. It arrived in time for two of them.

One client switched its thresholds from turn to turn, with 60,000 objects and 100 MiB of copies. The host was busy for the first three of five rounds.

| First spare; each next | Turns | Client's CPU, µs | Wake-ups | p50, ms | Steady p99 in the last two rounds | Burst p99 in those |
|---|---|---|---|---|---|---|
| 6; 6 | 10 | 264 (241 to 288) | 2.16 | 0.58 | 2.0 to 2.6 | 5.8 to 13 |
| **10; 8** | 10 | 242 (225 to 273) | 1.79 | 0.64 | 2.2 to 2.3 | 5.3 to 12 |
| 16; 8 | 5 | 233 (211 to 248) | 1.63 | 0.70 | 2.1; 2.2 | 8.6; 7.5 |
| memcached | 5 | 397 (376 to 439) | 2.22 | 0.62 | 2.6; 2.5 | 12; 8.1 |

Ten took less CPU than six in nine of ten pairs, and costs a tenth on the median. Sixteen gains little more, and costs another tenth.

## Where the rest goes

Shares of each process's CPU in the steady phase, by async-profiler:

| | Client | Servers |
|---|---|---|
| `send`, which over loopback also receives the packet and wakes the peer | 30% | 29% |
| `recv` and `epoll` | 10% | 25% |
| BoringSSL | 10% | 14% |
| The benchmark's callers asleep and awake, and its check of each answer | 17% | |
| The upkeep of 100 leases and maps | | 11% |
| All else, our logic and the spares' wake-ups included | 33% | 21% |

The largest single parts of our logic are the servers' lookup, at 5%, and the client's copying of values, at 7%. So we stopped here. Twice memcached's rate needs fewer messages, not cheaper ones. Two suspects were cleared:

- `StackRoom` is 0.1% of the client.
- Copying received values onto the heap was about 3% in the first sitting, or an eighth of the time under the lock. We did not move it outside. The benchmark's own callback holds the lock for twice as long.

The burst's p99 is about the same for both systems. We guess that it is a pause of the client's collector, which gets 2 GB of values a second, but did not trace it. ([In part](warming-a-client-up.md#a-second-look): once the pauses were down to 4 ms, bursts still had 7 to 10.)

## What could go wrong, and what guards it

| Danger | Guard | Test |
|---|---|---|
| A spare thread writes to a descriptor that Netty has closed and the kernel has reused. The prototype once sent garbled bytes, probably so | Only closing the channel closes the socket, and that first takes the wire's monitor | `WireRacesTest`, `LoopKindsTest` |
| A frame follows one that a full heap has lost (R6) | A flag is set before each send, and cleared only after it | `WireRacesTest`, `OutOfMemoryTest` |
| An edge comes while its socket is being read | A job that is added while it runs, runs again | `JobsRacesTest` |
| Bytes arrive in the same read as the welcome | The handshake reads one frame, and passes on the rest | `LoopKindsTest` |
| The peer closes its session right behind its hello, and Netty frees it. We missed this, and a recorded fault run logged a `NullPointerException` | The hand-over looks first | `HandOverTest` |
| A record is cut anywhere, damaged, or changes the keys | | `FramingFuzzTest`, with each pair of ciphers |
| A spare thread cancels a timer that Netty has already begun | The timer looks again under the lock | `LoopKindsTest` |

We planted five bugs, and the test for each failed: a close without the monitor, no flag around a send, a job that forgets an edge, a timer that does not look again, and too little room for a record.
Lincheck cannot restore Netty's pool between its runs, so a wire takes its buffers through an interface.

## With the full data, on a slow host

Three runs of `bench app-server --tls --quick --against memcached` had 300,000 objects, of which 4.4 keys in 8 travelled, and three turns of 2 s for each variant.
Our cores waited 358, 285 and 89 s for the host in runs of about 260 s, and memcached took a quarter more CPU than usual. So **these runs say little about tails**, and no quiet run of this build exists.

| | Rangefence, as shipped | memcached |
|---|---|---|
| CPU of client and servers, µs a query | 403 + 444; 347 + 383; 336 + 379 | 566 + 539; 489 + 488; 501 + 494 |
| Rate per core, to memcached's | 1.30; 1.34; 1.39 | |
| Steady p99 of the median turn, ms | 16; 2.6; 2.2 | 8; 3.5; 4.4 |
| The same in a burst | 323; 51; 50 | 23; 17; 40 |
| The same in a spell | 44; 8.5; 9.6 | 4.2; 3.5; 3.8 |
| First 2 s, p99 | 162 to 659 | 45 to 100 |

**The target of 1.5 times is missed by a tenth.** With the first spare at six jobs, the same runs had 1.28, 1.34 and 1.34, at a steady p99 of 8.4, 2.6 and 2.5 ms.
The rest is where the table above has it: half of the client and two thirds of the servers are the kernel and the cipher, so only fewer messages can gain much.

**The burst's target of half memcached's p99 is missed too.** Three times the load is about all that one client can do on such a host. Its median rose to 18 ms or more, and it fell back on sharing requests.
About 50 µs of a query run under the loop's lock on a quicker machine, which is 60% of the time in a burst. Of that, the benchmark's callback is a quarter, and copying values to the heap a fifth.

We tried other ways to wait for that lock. None is proven, so none ships. Commit 3a29c3e3 has them, and the rig that switches between them. [They were timed later](a-burst-waits-for-the-lock.md), on a quiet host.

| Variant | Evidence |
|---|---|
| Spin ten times as long, let spares wait 60 µs for more jobs, and wake one for every four further jobs | In the runs above, burst p99s of 135, 28 and 24 ms, for 3% more steady client CPU. At 10,000 queries a second on 12 cores of a crowded machine, no better than what ships |
| The longer spin alone, or with the wait | No better on that machine |
| A longer spin that claims the lock, so that two spinners never race for its monitor | There, a lower median in six of seven pairs of turns: 1.1 ms against 1.5, for 5% more CPU. Time this one first on a quiet machine |

## Cold clusters on four cores

`verify snapshots --short --seed 438896` had lost reads in its first seconds on four cores, where f7df50ab, from before this transport, had passed. We suspected the transport.
We then alternated f7df50ab and 5fe57bb8 three times, on four cores of a crowded machine. Both failed each time, from 6 to 8 s on: the old build lost 19,691, 1,044 and 16,748 keys, and the new one 11,172, 39,381 and 9,481.
So the failure is older than the transport, and these runs are too scattered to show a smaller difference. A dozen new JVMs under load [need more than four cores](a-starved-machine.md).

## One watchdog thread

A client that seldom calls woke a watchdog thread for each call, which woke again 50 ms later. That was 10% of such clients' CPU in a profile of `bench revoke`.
One thread now makes the rounds of all clients of a process. With 150 clients that each read one key 12 times a second, under the first compiler only, three alternating pairs of runs
took 216, 216 and 258 µs of client CPU a query before, and 187, 180 and 177 after.
