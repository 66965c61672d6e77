# A burst waits for the client's lock

Status: the cause is known, and only variant C [has shipped since](a-room-that-grows-sooner.md#copying-before-the-lock). Commit 50cefc01 has the variants and their rig. Commit 4beb5253 has the first two in a form fit to review.

## The problem

Three pairs of `bench app-server --against memcached --tls --quick --objects 300000` alternated 5fe57bb8 and c0aa02b8 on a virtual machine of 32 cores. Times are in ms, and memcached's figure from the same run is in brackets.

| | 5fe57bb8 | c0aa02b8 |
|---|---|---|
| Our cores' wait for the host, s | 8; 5; 3 | 119; 1; 34 |
| Queries/s per core | 1,359 (1,139); 1,780 (1,299); 1,457 (1,112) | 1,449 (1,021); 1,739 (1,248); 1,527 (1,090) |
| The same with storage and controllers | 837; 1,044; 826 | 795; 993; 795 |
| Steady p99 | 2.08 (3.39); 1.25 (2.35); 2.66 (3.12) | 2.51 (2.98); 1.58 (2.48); 2.43 (3.31) |
| Steady p99.9 | 6.1 (9.1); 2.3 (5.6); 5.3 (8.1) | 6.2 (11.9); 2.4 (7.4); 6.9 (12.5) |
| Spell p99 | 6.9 (2.7); 4.0 (2.3); 7.8 (3.0) | 12.4 (3.5); 4.1 (2.6); 8.1 (3.6) |
| Burst p99 | 13.6 (12.9); 5.1 (6.1); 140 (10.7) | 35.6 (28.0); 24.7 (7.3); 165 (45.8) |
| First 2 s, p99 | 545 (40); 309 (25); 375 (71) | 108 (57); 84 (22); 293 (57) |

Nothing failed or was stale. Rangefence tore no query, and memcached up to 15 a run.
The burst was worse in every pair, and far from its target of half memcached's p99. The rate per core was 1.39 to 1.42 times memcached's, where the target is 1.5.

## Where the slow queries lie

We noted the slowest query of each 50 ms of eight bursts of c0aa02b8, on 12 cores of a crowded machine, under a profiler. One had:

    21 23 33 26 27 23 28 24 30 46 34 30 43 34 28 35 24 23 15 21

All eight were slow from end to end, with medians of 4 to 25 ms. Four had no pause of the client's collector, and in one of those its compilers ran for 1 ms.
So our guesses of a pause or of discarded code at the burst's start were wrong. The client put 83 to 93% of the first three bursts' slow queries down to its own queues or the way back, and few to second rounds.

The client had a standing queue while it used only 2.5 cores. A quarter of its CPU ran under [the loop's lock](a-thin-transport.md), which was therefore held for about 60% of the time:

| Under the lock | Share |
|---|---|
| The application's callback, here a checksum of each value | 30% |
| Copying values to the heap | 20% |
| Starting and routing queries | 15% |
| The rest of the protocol, and timers | 35% |

Another 7% went on sleeping for the lock and waking its sleepers. The profile gave 7% more to `InternalThreadLocalMap.get`, which we take for the spin before that sleep, misattributed.
So three times the load is close to what one client can do with a request for each key. Past that, its queue grows until enough keys share a request, and a small change in the host's speed moves the p99 severalfold.

## Options

Variants took turns in one process, in a fixed order: six runs with two turns each, on 32 cores, with 60,000 objects and 60 MiB of copies, so that 4.4 messages left for each query.
Five runs waited about 1 s for their host, and one 55 s. Ranges of CPU and medians are over the runs.

| | Client's steady CPU, µs a query | Burst p50, ms | Burst p99, ms: the median of 12, and their range |
|---|---|---|---|
| **As shipped** | 241 to 262 | 1.3 to 2.1 | 9.3 (5.6 to 19) |
| As in 5fe57bb8: a spare for every six jobs, and no caller sends | 268 to 298 | 1.2 to 1.6 | 8.8 (5.1 to 16) |
| A: waiters spin ten times as long, and claim the lock before they enter its monitor | 250 to 284 | 0.91 to 1.1 | 8.4 (3.3 to 12) |
| B: A, a further spare for every four jobs, and spares that wait 100 µs for more | 275 to 310 | 0.53 to 0.66 | 5.8 (2.7 to 47) |
| C: the reader decodes frames and copies their values before it takes the lock | 252 to 262 | 0.94 to 1.05 | 6.7 (4.6 to 14) |
| B and C | 266 to 290 | 0.48 to 0.59 | 3.7 (1.9 to 33) |
| memcached | 372 to 384 | 0.85 to 0.98 | 8.6 (3.8 to 15) |

- **We found no regression.** Going back to 5fe57bb8's threshold and callers left the p99 where it was. We did not switch the rehearsal, the sampling of hot keys or warranties, so those are not cleared. None shows in the profile.
- Each of A, B and C lowers the burst's median in every run. The ranges of all p99s overlap.
- B and C together reach 0.43 of memcached's p99 in the median burst, for 11% more client CPU when calm. Their worst burst is worse than any of the shipped form, and we did not trace it.
- C costs nothing when calm, and is the one to build first. The trial's form copies values that `readInPlace` would only have borrowed, and has no answer to a full heap (R6).
- A spins for hundreds of microseconds. We did not measure what that does where cores are short and the holder is descheduled.

None beat the noise on the p99, which is the target, so none ships.

Two more were tried only on the crowded machine, in six or seven bursts each:

| | Burst p50, ms | Verdict |
|---|---|---|
| Netty's thread takes at most two jobs a turn, so that sends and reads mix | 158, against 25 | Much worse |
| B and C, and the callback runs outside the lock. Both had that limit of two jobs | 12, against 8 | No gain that this machine could show. It would also break the promise that futures complete one at a time |

## The rate per core

The same profile, in the steady phase, shows no single place for the missing 7%. Client and servers take about half of the CPU each.

| | Share of that process |
|---|---|
| Client: spinning and sleeping for the lock, and waking and parking spares | 8% |
| Servers: the upkeep of 100 leases and maps | 9% |
| Servers: the collector | 9% |
| Servers: TLS handshakes, probably of the links over which moved ranges are copied | 2% |

The servers' collector runs seldom, and then takes about 2 s of CPU. One turn of the eight took 595 µs a query in the servers, and the others 290 to 353.
So whether a collection falls into a timed turn moves a short run's rate by about as much as the target is missed by.
