# A client warms up in `ready()`

Status: current. By default `ready()` opens the links and rehearses 6,000 calls.

## The problem

A new process that got the full load of `bench app-server` had a query p99 of 975 to 1,860 ms in its first 2 s, with failures. memcached's minimal client had 15 to 37.
`ready()` waited only for the map. The first queries then opened 100 links with TLS, and ran in the interpreter, on a loop that has little time to spare even when it is compiled.

## Options

| | Judgement |
|---|---|
| The JDK's ahead-of-time cache | The application owns its JVM's flags, the client must run on Java 17, and that cache holds no compiled code. |
| Read made-up keys from the real cluster | It would fill caches, ask storage, show in the metrics, and fail for a user who is confined to a prefix. |
| A made-up server inside the client | In memory it leaves the transport and the cipher cold. On a socket, a library would listen on a port, and need a certificate. |
| **A stand-in in each cache server** | A scratch client has real links, under another protocol's name. `StandIn` makes the answers up, and has no reference to the cache. |

The stand-in now and then changes a version, recalls a lease and moves a range, so that those branches are compiled too.

## Measurements

One cluster of 40 servers, and a new process on four cores for each figure, at 4,100 queries a second, before the thin transport:

| | Query p99 in the first 2 s, ms | The client's cores meanwhile |
|---|---|---|
| As it was | 549 | 3.3 |
| All links open | 276 | 3.1 |
| And 1 s of rehearsal, which was 7,500 calls | 69 | 2.9 |
| And 20,000 calls, which took 1.5 to 1.7 s | 32; 19; 27 | 1.9 |

A warm client needs 0.8 cores, so compilers are still at work. The application's own code is cold too, as is the benchmark's, which is why memcached's client misses the aim of 10 ms as well.

## Why the rehearsal was off for a while

**Outdated** by the next section.

On a quiet machine of 32 cores, with the thin transport, we alternated two builds on `bench app-server --tls --quick` with 30,000 objects and 33 s of warm-up.
They also differed in [the two changes for spells](spells-of-writes.md), which should not touch these phases. Times are in ms.

| | No warm-up | Links and a rehearsal |
|---|---|---|
| First 2 s: p99 | 627; 676; 725 | 224; 100; 89 |
| First 2 s: p50 | 119; 35; 112 | 0.67; 0.71; 0.75 |
| Steady p99, the median of five turns of 0.5 s | 1.5; 1.3; 1.6 | 1.7; 3.8; 2.4 |
| In further runs, with 10 s of steady load: p99 | 1.45; 1.51; and 9.2 on a stalled host | 1.58; 1.62; 1.49 |
| Queries/s per core | 1,695; 1,712 | 1,641; 1,657; 1,683 |
| Each burst's p99 | 5.7 to 16 | 12 to 85 |

No operation failed in either. The rehearsed client uses about 6% more CPU most of a minute later. We guess that its code was compiled for the rehearsal's profile, and did not trace it.
A lasting cost to the main job outweighs two seconds, so we took back the default that we had first chosen. Links alone were timed only in the single run above.

## A second look

Our guess of a spoiled profile did not hold. We ran 12 turns of a client that had rehearsed 20,000 calls, on a quiet host, with the collector's log. Its steady p99 was 1.2 to 1.8 ms after a first turn of 2.6,
and it took 267 µs a query. A client with no rehearsal took 262 just before, on a busier host.

Its bursts had p99s of 19, 14, 8.3, 14, 10, 11, 14, 9.2, 7.4, 10, 9.2 and 8.2 ms, nothing like the 85 above. A burst allocates about half of the young generation, so whether a pause falls into it decides much of its p99.
The first 16 pauses took 7 to 12 ms, and later ones 2 to 5, with or without a rehearsal: G1 moves the 20 MB that a process makes at its start fifteen times. The earlier runs had a few bursts each, probably among those pauses.
We did not reproduce their 85 ms, so this explains the spread, and not that figure.

The same sitting had three cold starts for each length, in turns. Its host was busy.

| Calls rehearsed | Building and `ready()`, s | p99 of the first 2 s, ms |
|---|---|---|
| None | 1.0 to 1.1 | 299; 356; 276 |
| 2,000 | 1.4 to 1.5 | 154; 69; 160 |
| **6,000** | 1.7 to 2.0 | 41; 102; 95 |
| 20,000 | 2.8 to 2.9 | 57; 101; 228 |
| memcached | 1.9 to 2.2 | 32; 27; 32 |

So the aim of 10 ms is missed by four to ten times, and memcached's client misses it too. On [a much slower host](a-thin-transport.md#with-the-full-data-on-a-slow-host), six starts had 162 to 659 ms, and no failure. In one profile of the first 300 ms after a short rehearsal, compilers had 59% of the process's CPU, and the loop's lock was held for four fifths of the time.
The client has no copies yet, so all eight keys of a query travel, and many are stored. Netty's pool also takes its first chunks from the kernel, and branches that the rehearsal never took throw compiled code away.

## What it costs

- With a rehearsal, `ready()` takes about 0.7 s longer, and 3 s at most. Only a JVM's first client rehearses. Later ones only open their links.
- Up to eight servers send about 100 MB in all, which such a client reads in a third of a second. At most eight calls are open, so a busy server slows the rehearsal, and not the reverse.
- Servers of 0.3.2 have no stand-in. The rehearsal then ends after a second.
- Commands never call `ready()`, and the fault tests turn the warm-up off, so it costs CI next to nothing.

## Left

Gateways and linked servers bring their own network, and do not rehearse. Blocking calls, listings and reads in steps are not rehearsed.

We did not try the ahead-of-time cache for servers again, since it [gains nothing with ZGC](a-cold-cluster.md).
