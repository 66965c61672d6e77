# Benchmarking one busy client

Status: current. Evidence: single runs on a virtual machine of 32 cores, unless a table says otherwise.

## The problem

The headline benchmark had two servers and 16 clients, and read through `readEach`, which no application calls. With two servers a query's keys share two messages,
so the benchmark never showed what a fleet's client pays: about five messages for each query, all through one loop. A rig with one client and 100 servers showed that loop 70% busy,
and [twenty changes for speed](starting-from-the-release.md) had come out no faster under the old benchmark. But the rig needed a patched client, Python, and `perf_event_open`.

`bench app-server` is that rig inside the product's own tools. `flash`, `revoke`, bursts, turns, the shared ledger and both floors are ported from commit 03daedd8.

## The share of keys that travel, with no hook

At Zipf 0.99 over 300 million keys, a client with 64 MiB of copies must fetch about 4.7 of a query's 8 keys. A machine holds a thousandth of those keys.

| Option | Result |
|---|---|
| Zipf over the keys that fit | By arithmetic 2.9 keys travel, which flatters every system that has copies |
| 60,000 true ranks and a pool of 20,000 that a patched client never keeps (the rig) | 4.8 keys, but it needs a hook in shipped code |
| The same without the hook | By arithmetic each key of the pool is as popular as rank 2,200, so the pool competes for the copies |
| **300,000 objects, with the head ending where a rank is as popular as a key of the pool** | **4.78 keys, measured.** Popularity never rises with rank, so the best copies are the true ones |

The price is 6 GB to load, which takes 53 s. Absent keys are folded in the same way, and are read once before the warm-up. Otherwise 1,500 of them a second would go to storage for minutes, which no peer pays.

## The peers must not be the bottleneck

The rig had three serving threads and three I/O threads in a peer's client, because it had 12 cores. We copied that, and it was unfair on a host that was a third slower (the floor cost 227 µs a query, against the rig's 165).

| Serving threads | Peer's I/O threads | memcached's CPU, client + server, µs | Its steady p99, ms | Its p99 in the burst | Rangefence's in that burst |
|---|---|---|---|---|---|
| 3 | 3 | 345 + 356 | 2.5 | 819 | 266 |
| 6 | 3 | 428 + 457 | 4.9 | 381 | 522 |
| **6** | **5** | 417 + 423 | 2.9 | **12** | 172 |

The last two rows had 50,000 objects and 2,000 ranges. With the first, Rangefence seemed three times better than memcached in a burst, only because three threads stood for 100 machines, and memcached sends them more keys.
So the servers get six threads, and a peer's client five. More threads sleep more often, which costs memcached a fifth more CPU. A fleet's servers are woken for nearly every key too, so we accept that,
but it makes the ratio of CPU kinder to us than the rig's. `--server-cores 3 --client-cores 5 --peer-loops 3` gives the rig's shape.

Until later, [a fault](spells-of-writes.md#where-the-time-goes) left three of our six serving threads idle.

The peers' servers load the OpenSSL that comes with Valkey, since the system's 3.0 would slow them. memcached now has a TLS write buffer of 256 KB, as in the rig.

## Other differences from the rig

- Storage is three nodes with fsync, where the rig had one in memory and added 2 ms. Leases have their default term.
- The spell is open loop, at 1,200 writes a second. The rig offered 2,000 with one in flight for each key, so a system with slower writes got fewer. At 3 ms a commit, that is about 1,150.
- The writes of the rest of the fleet come from another process, which shares the ledger. The rig left that thread's CPU out by its name. Here nothing is left out by name, so the upkeep of 100 leases and maps counts against us.
- No query is left out for a stall of the host. Steal is reported. On these machines it read under 0.1% even while the host's own count showed the cores waiting, so a low figure proves little.
- The check for torn queries uses the ledger: a value was replaced by a write that ended before another value's write began. Without it, dropping the snapshot rule would look like a gain. It fires on memcached and Valkey in every full run, and `PacerTest` plants a tear for it.

## Which interface is the default

Reading through `readEach` is gone. The six older workloads call `getAllAsync` on the client's loop, since their peers' best forms change no threads either. `flash`, `revoke`, `app-server` and the scoreboard use a plain `build()` and
the application's own threads, and their peers get the same callers. Rangefence's clients lost `-XX:MaxTenuringThreshold=1`, which applications do not set.

## The scoreboard in half an hour

Its 64 cases need 160 timed runs. Starting each afresh would take over an hour, and would time the compilers.

| Form | Result |
|---|---|
| Servers and processes stay up, and are warmed one after another | 73 s for each workload and size, and 110 s for each set of processes: 38 minutes by arithmetic |
| All are warmed at once, with crowds in four processes and on 64,000 ranges | Twelve JVMs compiled on four cores. Our clients still used 4.1 cores while timed, and 22,000 to 40,000 operations failed, as far as the log shows in loading and warm-up |
| **One process for each system's clients, 1,024 ranges, and crowds last** | Chosen. The crowds meet compiled code |

The load is fixed, where 03daedd8 searched for Valkey's highest. A search takes time, and gives two commits different loads.

## Not ported

Compressing peers, limited links and `bench groups` need features that are not in the product. `bench roofline` became the floor of `app-server`, without its form for one server.

## The quick form had too little data

`--quick` had 100,000 objects, so its pool's keys recurred three times as often. Once the room for copies grew with use, the client kept many of them, and the rate per core read 2.0 times memcached's where the full form had about 1.4.
A fixed room would have hidden any change to the room's growth. So `--quick` now has all 300,000 objects, and takes about 35 s longer. In three runs, 4.4 to 4.5 of 8 keys then travelled.
