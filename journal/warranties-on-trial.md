# Warranties on trial

Status: current. Evidence: real processes, with warranties on and off alternately, three times each, and the simulation of a fleet.

## The problem

[Warranties](a-stall-that-lasts.md) make a write wait for up to 100 ms. They had two uses: to spare a snapshot its further rounds (S8), and to stand in for the leases of a crowd (R9).
Both gained in simulation, but neither had beaten the noise on real processes. So we gave each the traffic that suits it best, and prepared the removal of both meanwhile.

A system property turned them off in the cache servers. Commit 5d8e6a9b has that switch and the traces, in `rig/`. Every run had two cache servers, values of 1 KB and seed 1, and none had a stale or torn answer.

## For snapshots, they stay

300 clients made 7,000 queries a second, with `--burst`, for 50 s. Each query read six quiet keys, and two of 50 keys that shared 440 writes a second.
It ran on 12 cores of a quiet machine, whose host was somewhat busy in the first run without. Other benchmarks ran on its other cores, and differed between the two columns.

| | With | Without |
|---|---|---|
| Query p99, ms | 114; 75; 30 | 206; 129; 232 |
| Query p99.9, ms | 279; 202; 79 | 346; 246; 440 |
| Queries with a second round, % | 3.2; 2.7; 2.3 | 13; 7.1; 10 |
| Write p50, ms | 3.2; 2.9; 2.8 | 3.4; 2.4; 2.6 |
| Write p99, ms | 259; 188; 90 | 287; 187; 369 |

In p99, every run with them beat every run without, and writers lost nothing that we could measure. An earlier pair on eight cores, where storage had only two, showed no gain: 209 against 208 ms.

The simulation says why. After one stall of 50 ms at 70% load, three seeds had a query p99 of 57 to 68 ms in the first second, and 5 to 15 in the next.
With warranties removed, they had about 600 and then over 800: the queue grew for as long as we watched, and `FanOutTest` failed.

We guessed that refused hedges kept that queue up, and had a client leave a backup alone for a second after a refusal. The figures did not move, so that is out.

## For a crowd, they go

600 clients made 24,000 reads a second of single keys, for 15 s. Nine in ten were of one key, which was written six times a second. It ran on eight cores of a busy machine.

| | With | Without |
|---|---|---|
| Query p99, ms | 10.5; 18; 25 | 23; 22; 16 |
| Write p50, ms | 108; 109; 111 | 36; 35; 34 |
| Write p99, ms | 127; 136; 161 | 99; 123; 54 |

Readers gained nothing beyond the noise, and the median write took three times as long.

R9 was made for separate machines, so we also tried `flash` there, with 600 clients, 100 servers and 30,000 queries a second. The switch covered both uses.
Query p99 was 185, 289 and 289 ms with them, and 224, 167 and 196 without, where bare messages had 132. Second rounds fell by a third. That run cannot tell whether either use did harm.

So R9 is removed, and a write again recalls every holder. Its three tests went with it. One was a simulated crowd whose p99 had to stay under 25 ms, which is 41 ms without warranties.

## Where the slow queries of `flash` spend their time

We logged each query of over 2.5 ms, in one profiled run with no warranties, at 4,000 queries a second with `--burst`. It had only eight cores, so its p99 of 522 ms, against memcached's 53, does not compare with other runs.

| | Rangefence | memcached |
|---|---|---|
| Queries of over 2.5 ms, of about 149,000 | 49,500 | 13,700 |
| Those that met a collection in their client | 6,000 | 570 |
| The median pause of a client process, ms | 48 | 10 |
| Client threads that waited for one of the four cores, on average | 16 | 1 |
| The clients' optimizing compilers, % of a core | 33 | 4 |

Nearly two thirds of our slow queries fell into 3.5 of the 30 s. No one cause led: 14% of all queries waited longest for their client to read a reply, 13% in a server's queue, 12% for a key that was being written, and 8% to be sent.
So in this run the client processes, with 80 clients each, ran out of CPU in each burst. We found no small fix.

We suspected that the collector was moving copies, since 500 MB outlived each collection. But 418 MB of that are the slabs, which stay in place.
About 70 MB are moved each time, and the run ends before they have grown old. Finding out what those are is the next thing to try.

## The default against no copies

On 12 cores, `flash` had a query p99 of 43 and 35 ms by default, and 227 and 301 with `--copies none`. The rates per core were 1,910 and 2,060, against 1,950 and 1,930. A third run of each ran out of time.
The runs with no copies also had no warranties, so they overstate what copies gain. [An earlier pair](a-stall-that-lasts.md#where-it-stands) that differed only in copies had 30 and 86 ms. Both had R9.
