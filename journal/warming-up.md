# A server warms up before it takes ranges

## The problem

A server that joined was given its share of the ranges within a second, and served them from the interpreter. On
`permissions`, 12 s with one join in them had a query p99 of 8 to 14 ms, against 0.3 ms without.

## Options

| | Judgement |
|---|---|
| The JVM's ahead-of-time cache | It had helped only the first 2 s of a process. It holds no compiled code. |
| Give ranges slowly, and let real traffic do it | No extra code, but the first ranges' readers pay, and a hot range may come first. Not built. |
| Rehearse before asking for a lease | Every start of a whole cluster would take longer, when nobody is served meanwhile. Not built. |
| **Join, say "warming", and rehearse** | The controllers can still use the server when they have no other. |

The rehearsal runs the shipped classes, since code that was compiled for stand-ins is thrown away when the real ones
arrive. Only storage, the controller and the clients are made up. Its links go through the server's own port, so the
transport and TLS are compiled too. In 3 s it made 67,000 to 80,000 requests and over 800 moves. Each loop also opens its
links to storage.

## Measurements

`permissions` with 1,000,000 records at 8,000 queries a second, on an 8-core virtual machine. A third server joins in a step of
12 s. Two joins each. The later build also has the cheaper hand-over, and we did not separate the two.

| | Query p99, ms | p99.9, ms |
|---|---|---|
| Before | 13.9; 8.0 | 112; 51 |
| After | 3.6; 3.0 | 24; 18 |

A join still shows. The rehearsal does not reach the client of storage or listings, and a third of all ranges then move
within a second. The first servers of a cluster [rehearse too](a-cold-cluster.md#warming-the-first-servers-up), since 0.5.0.

## A first spell of writes

The rehearsal's commits took no time and its keys were equally popular, so no reader met a mark, and nobody asked for a pause. It now has two hot keys, commits that take time, conditions and pauses.

Two servers ran 30 s of steady load, and then eight spells of 1.5 s. Each row is one run on a crowded machine, so trust the counts more than the times.

| In the first spell | Deoptimizations | Classes loaded | CPU, to that of the last three | Query p99, ms; and in the last three |
|---|---|---|---|---|
| No rehearsal | 58 | 50 | 1.38 | 60; 20 to 22 |
| The rehearsal | 17 | 21 | 1.26 | 35; 13 to 20 |
| No rehearsal, and `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 3 | 38 | 1.20 | 23; 19 to 21 |

The target of 1.5 times a later spell's p99 is not shown to be met. Spells in the middle of each run reached 31 to 59 ms.
Those flags make the compiler keep branches that were never taken, and would help a cluster's first servers too. We did not ship them: in another pair of runs, with storage under them as well, later spells had 64 to 102 ms against 19 to 37.
That may have been the host, so they deserve a quiet machine. Storage nodes and the client of storage still meet their first spell cold. [Clients rehearse too](warming-a-client-up.md).
