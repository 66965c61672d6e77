# A client warms up in `ready()`

Status: current.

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

## What it costs

- `ready()` takes about 2 s longer, and 3 s at most. Only a JVM's first client rehearses. Later ones only open their links.
- Up to eight servers send 350 MB in all, which is what such a client reads in a second. At most eight calls are open, so a busy server slows the rehearsal, and not the reverse.
- Servers of 0.3.2 have no stand-in. The rehearsal then ends after a second.
- Commands never call `ready()`, and the fault tests turn the warm-up off, so it costs CI next to nothing.

## Left

Gateways and linked servers bring their own network, and do not rehearse. Blocking calls, listings and reads in steps are not rehearsed.
