# A room that grows sooner, and values that are copied before the lock

Status: both changes shipped, and **the aims for one busy client are still missed.** Commit 4bb1cce0 has the variants, the replay and the profile's scripts.
Evidence: replays, and two runs of `bench app-server --against memcached --tls` on a quiet virtual machine of 32 cores. The old and new builds were not alternated.

## The problem

The aim is 1.7 times memcached's queries per core, with half its p99 when steady and no more than its p99 in a spell or a burst. Nobody had timed that since memcached lost its maintenance thread.
At 7aca86e3, five turns had **1.30 times**: 272 + 343 µs a query in client and servers, against 403 + 394. The median turn's steady p99 was 1.5 ms against 2.5. A sixth turn was profiled:

| Share of the CPU, % | Client | Servers |
|---|---|---|
| `send`, which also delivers the packet and wakes the peer | 30 | 24 |
| `epoll` and `recv` | 8 | 20 |
| BoringSSL | 15 | 13 |
| The benchmark's sleeping callers, and its checksums | 13 | |
| Waiting for the client's lock, and waking and parking spare threads | 9 | |
| The upkeep of 100 leases and maps, some of which is in the rows above | | 14 |
| A request's logic, with its copy of the value | | 20 |
| The largest method of ours that does not wait | 2, copying values | 2, copying values |

We had meant to trim the client, since it takes three times the floor. But all that we could name there came to a few percent, [as before](a-cold-path-has-no-hot-spot.md). The aim needs a quarter, so we turned to the number of messages.

## Why so many keys travelled

Of a query's eight keys, 4.3 travelled, where [a full room](room-for-copies.md#when-to-grow) leaves 3.6. The room took twenty minutes to fill, and a run is over after three. So is the worst of each deploy of an application.

The room grows for keys that recur. But the sketch that counts reads forgot at a pace that suited the room's *present* size: at 64 MiB, its half-life was under 2 s. The keys that would fill 1 GiB recur every 10 to 30 s, so it could not see them.

The replay sends 33,000 reads a second through the real table, with a heap of 4 GiB, values of 20 KB on average, and no writes. A copy saves messages only from its second answer on, which brings the lease.

| | Zipf 0.99 over 300 million keys: keys that travel after 1 and 2 minutes | MiB after 5 minutes, if no key recurs | The same for 10 million even keys, where room gains nothing |
|---|---|---|---|
| As it was | 4.61; 4.45 | 63 | 63 |
| A half-life that suits the largest room | 4.30; 4.04 | 64 | 308 |
| That, and growth does not wait for copies to pay | 4.14; 3.91 | 636 | 985 |
| That, with fingerprints in place of the sketch, from two earlier reads | 4.09; 3.88 | 64 | 836 |
| The same from one earlier read | 4.01; 3.90 | | |
| The same, with a request priced at 32 KB | 4.00; 3.87 | | |
| The third row with a sketch four times as large | 4.14; 3.90 | | 695 after 3 |
| Half of that half-life, and a sketch twice as large | 4.20; 3.98 | | 355 after 3 |
| **That, and only while recurring keys cause 0.7% of the misses** | **4.19; 3.96** | 63 | 63 |

Our wrong guess was that collisions in the sketch were what filled the room for nothing. With fingerprints it filled too: some key always recurs by chance, so any test of a single key lets a trickle through. The share of such keys tells the two cases apart.
We kept the sketch, and so a client with under 60 MiB of copies counts exactly as before. A share of 1% gave the same row, but grew a third less at Zipf 0.8.

With another seed, before and after:

| Keys that travel | 2 minutes | 5 | 10 | 20 |
|---|---|---|---|---|
| Zipf 0.99 | 4.44; 3.96 | 4.20; 3.77 | 3.97; 3.69 | 3.70; 3.64 |
| Zipf 0.8 | 7.35; 7.07 | 7.35; 6.92 | 7.35; 6.85 | |
| Zipf 1.2 | 1.08; 0.90 | 0.93; 0.77 | 0.82; 0.73 | |
| Values of 2 KB | 4.10; 3.81 | 3.91; 3.52 | | |
| Values of 200 B | 3.84; 3.73 | 3.60; 3.47 | | |

At Zipf 0.99, a client that has run for an hour gains next to nothing. At Zipf 0.8 the old room never grew, and the new one takes 916 MiB for 7% fewer messages.
If all hot keys change after five minutes, the next minute has 4.29 where it had 4.14, since the room is then full and must evict.

## The benchmark would have flattered it

`app-server` folds all late ranks into a pool, whose keys recur as the fleet's do not. After two minutes, the replay of that traffic had 3.46 keys travel with 300,000 objects and 3.82 with 500,000, against the true 3.96.
With 600,000, an earlier variant had 3.87 against 3.91. So that is now the default. The real run then had 3.77 over its minutes two to six, as the true replay has at five.

## Copying before the lock

[An earlier trial](a-burst-waits-for-the-lock.md) copied values to the heap before taking the client's lock, and left two questions.
A link now does so only if its latest read wants all values on the heap, so `readInPlace` still borrows. And if the heap is full, the frame is simply decoded again inside the loop.

Variants took five turns each in one process. Times are in ms, as the median turn and the range.

| | Client's steady CPU, µs | Steady p99 | Burst p50 | Burst p99 |
|---|---|---|---|---|
| Copying under the lock | 246 (237 to 256) | 2.2 (1.4 to 3.4) | 1.7 (1.3 to 2.0) | 9.9 (6.5 to 16) |
| **Before the lock** | 246 (237 to 266) | 1.8 (1.5 to 2.0) | 1.4 (0.95 to 1.6) | 6.6 (4.3 to 11) |
| That, waiters claim the lock, and spares spin for 50 µs while two are awake | 251 (244 to 300) | 1.6 (1.5 to 3.5) | 0.75 (0.72 to 0.92) | 6.3 (3.7 to 11) |
| That, with a spare for every four jobs | 261 (234 to 271) | 1.8 (1.6 to 2.1) | 0.82 (0.58 to 0.88) | 9.3 (4.7 to 20) |
| memcached, 20 turns | 398 | 2.6 (2.1 to 4.6) | 1.0 (0.78 to 1.4) | 6.4 (3.8 to 37) |

The second row had a lower burst p99 than the first in all five pairs of neighbouring turns, though the ranges overlap. The third halves a burst's median and leaves its p99. It spins, which we did not try where cores are short, so it does not ship.

## Where that leaves us

| | 7aca86e3, 300,000 objects, five turns | 4bb1cce0, 600,000 objects, all 20 turns | Aim |
|---|---|---|---|
| Messages a query | 4.24 | 3.73 | |
| CPU of client and servers, µs | 272 + 343 | 253 + 352 | |
| Rate per core, to memcached's | 1.30 | 1.28 | 1.7 |
| Median turn's p99, to memcached's: steady; spell; burst | 0.6; 2.4; 1.7 | 0.7; 1.8; 1.0 in the shipped form's turns | 0.5; 1; 1 |

**The rate per core did not rise.** The servers had an eighth fewer requests and twice the data, and took as much CPU.
Their cost also fell in one step, from 385 µs in the first twelve turns to 303 in the last eight, which makes 1.24 and 1.38 times memcached's rate. We did not trace that.
By the end their heap had reached its limit of 31 GB. The process of 100 servers sets no soft limit, as a real server does, so until then it allocates on pages that it has never touched.

We tried that later, with 20 servers and 1,000 queries a second on a crowded machine, in one run each. The heap grew by 18 to 28 MB a second, with about 6,000 page faults. With `--jvm cache=-XX:SoftMaxHeapSize=512m` it stood still.
A program that only makes 3 GB of garbage took 1.7 to 2.0 s of kernel time without a limit and 0.2 s with one, in three alternating pairs. At that price the growth costs about 13 µs a query.
So the benchmark does charge us for something that a real server stops paying, but on that machine it is a sixth of the step. Without the whole step, the rate is still 1.38 times memcached's. We left the benchmark as it is, since we could not time the change at full size.

## Light clients

A profile of a server under `catalog` with 300 clients, on a busy machine, had no hot spot either. After 40 s of warm-up, the second compiler still took 15% of the server and 22% of a client process. We changed nothing there.
