# A caller that finds the client idle sends its own request

Status: current. Evidence: one sitting on a virtual machine of 32 cores, with both forms in one process, switched from turn to turn.

## The problem

On the scoreboard, 16 clients make 250 queries a second each. Every interface took 1.3 to 2 times memcached's CPU there.
Such a client's loop is asleep at nearly every call, and waking a thread costs 20 to 50 µs on these machines. So we counted wake-ups.
A blocking call woke the loop to send, woke it again for each reply, and then woke the caller: 4.5 wake-ups a query, with the one of the benchmark's own timer. memcached's blocking client has 2.5.

## Options

| Option | Verdict |
|---|---|
| Every caller sends on its own thread | A busy client took 269 µs a query against 243. Its loop no longer gathers the keys of several queries, and is woken for the replies anyway |
| **Only a caller whose call is the client's only open one** | Chosen. That also means that it cannot run another call's callback while it holds the application's locks |
| A blocking caller also reads its reply | It would save the last wake-up. But the loop's `epoll` would report the socket too, and Netty has no public way to wait on one descriptor. A prototype with its own `epoll` cost a busy client 18% more. Not built |
| The loop or the caller spins | Earlier trials took 15 to 20% more CPU |

The client's loop [was already a lock](a-thin-transport.md), so the caller takes that, and runs the same code as the loop would. `Visit` has the rules.

## Results

`bench scoreboard catalog --value-bytes 200`, eight turns of 1.5 s for each row, on a quiet host. CPU is the clients', in µs a query, and times are in ms.

| | Wake-ups | CPU, and its range | p50 | Median p99, and its range |
|---|---|---|---|---|
| Blocking, before | 4.53 | 183 (164 to 224) | 0.26 | 0.85 (0.58 to 1.4) |
| **Blocking, now** | 3.69 | 165 (152 to 178) | 0.25 | 0.72 (0.62 to 1.7) |
| memcached, blocking | 2.45 | 122 (105 to 147) | 0.20 | 0.45 (0.39 to 1.2) |
| Futures, before | 3.48 | 169 (137 to 262) | 0.26 | 0.85 (0.72 to 3.8) |
| **Futures, now** | 2.62 | 143 (121 to 177) | 0.24 | 0.92 (0.50 to 1.1) |
| memcached, futures | 3.37 | 135 (116 to 153) | 0.22 | 0.51 (0.39 to 2.5) |

The new form took less CPU in 15 of 16 pairs of turns, by 9% in the median pair. It always came second in a pair, and the compilers were still finishing, which flatters it in the first pairs. The p99 did not move beyond the noise.
One busy client of 100 servers is seldom idle, and neither gained nor lost (262 and 265 µs).

## What is left of the gap

With the servers, we still take 1.30 times memcached's CPU when blocking, and 1.18 times with futures, at 1.6 to 1.8 times its p99.

- A blocking call has one wake-up more, for the reason above.
- A lightly loaded cache server takes 131 to 147 µs a query where memcached takes 106 to 111. That includes the commits of the workload's writes, its moves, and its lease.
- The scoreboard had shown 4 to 5 times memcached's p99 for blocking calls, and we looked for a cause in them. There is none that we could find: over 12 s, the old form had 1.9 times, and futures 1.7.
  A row of the scoreboard is 2 s, and single turns here differ by up to five times. In a run on a crowded machine, the client's JVM still optimized up to ten methods a second in the timed turns, on the four cores that its 16 loops share.
- The gateway is one more process on the way, so a query that travels pays for two round trips. In one profile at this load, 57% of its CPU was system calls and waking, 8% the compiler, and no part of our logic over 5%. We left it as it is.

## What could go wrong

| Danger | Guard | Test |
|---|---|---|
| A caller waits behind a callback that blocks | It only tries the lock | `VisitTest` |
| Its tasks pass ones that are queued | It gives way if any is | `VisitTest` |
| Netty wakes its thread for each timer that another thread sets, which would undo the gain for a client that seldom calls | The timer is set once the reply has woken the loop | |
| No reply comes, so that timer is never set | The watchdog wakes the loop within 50 ms. So an idle client notices a silent server up to 40 ms later than before | `VisitingCallerTest` |
| Messages beyond the third stay behind | The caller wakes the loop | `VisitTest` |
| The caller's stack overflows inside the protocol's code | It first proves that 20 KiB are free, and hands over otherwise | `IdleClientTest` |

We planted a bug for the second, fourth and fifth rows, and their tests failed. At first two of them passed: a Netty loop with no timer wakes each second, and the client refreshes its map every few seconds.
`IdleClientTest` hangs with no probe of the stack, but passes with the former one of 4 KiB. So 20 KiB is an estimate for paths that load a class, and no test proves it.
