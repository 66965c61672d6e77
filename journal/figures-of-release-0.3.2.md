# Release 0.3.2 under the new benchmarks

Status: current. These figures are the starting point for all work on speed after 0.3.2.

The shipped code is that of 780bd9c6. Only the package `dev.rangefence.bench` and `BundledServer` were put on it, from the commit "Benchmark one busy client, many light ones, and every interface". That tree is kept in history as 23444632.
The machine was a virtual one with 32 AMD EPYC cores that ran nothing else. The peers were memcached 1.6.18 and Valkey from conda-forge, both with OpenSSL 3.6.5.
[Benchmarking one busy client](benchmarking-one-busy-client.md) explains the method.

## One busy client

    bin/rangefence bench app-server --against memcached,valkey --tls --json

Each cell has the three runs in order, with the seeds 220263, 632010 and 424568. They took 474, 437 and 436 s, in which the cores waited for the host for 24, 16 and 2 s in all. Steal read 0.02% or less.

| | Rangefence | memcached | Valkey | Valkey with its client-side cache |
|---|---|---|---|---|
| Client CPU, µs a query | 236; 235; 231 | 381; 404; 387 | 394; 413; 391 | 333; 344; 323 |
| Servers' CPU, µs a query | 428; 358; 341 | 402; 424; 402 | 459; 474; 461 | 357; 358; 342 |
| Queries/s per core | 1,508; 1,687; 1,748 | 1,276; 1,208; 1,267 | 1,172; 1,127; 1,174 | 1,451; 1,426; 1,502 |
| That with storage and controllers | 870; 921; 939 | | | |
| Keys that travel, of 8 | 4.75; 4.75; 4.74 | 8 | 8 | 5.02; 5.03; 5.01 |
| Steady p50, ms | 0.78; 0.71; 0.66 | 0.59; 0.62; 0.59 | 0.64; 0.66; 0.63 | 0.52; 0.54; 0.50 |
| Steady p99 | 5.8; 4.5; 4.3 | 2.5; 2.5; 2.4 | 2.5; 2.6; 2.5 | 2.4; 1.9; 1.7 |
| Steady p99.9 | 19; 9.3; 12 | 5.0; 4.6; 6.5 | 5.9; 6.8; 5.4 | 8.8; 4.1; 4.4 |
| The worst second's p99 | 28; 9.3; 9.5 | 5.2; 3.4; 5.3 | 4.7; 5.5; 6.4 | 8.8; 6.8; 3.8 |
| Write p99 | 9.1; 7.3; 7.3 | 1.8; 2.0; 2.1 | 2.1; 2.1; 1.9 | 2.3; 1.7; 1.5 |
| p99 in the spell | 25; 28; 23 | 2.5; 2.7; 2.6 | 3.3; 2.8; 2.7 | 2.9; 2.1; 2.0 |
| p99 in the burst | 196; 167; 206 | 6.3; 8.5; 7.6 | 28; 141; 172 | 11; 5.6; 5.6 |
| A new client's first 2 s: p50 | 766; 324; 328 | 0.65; 0.71; 0.70 | 0.69; 0.71; 0.76 | 0.66; 0.63; 0.64 |
| Their p99 | 1,860; 975; 1,409 | 15; 37; 25 | 15; 21; 22 | 46; 20; 27 |
| That client is ready after, ms | 803; 808; 774 | 1,838; 1,816; 1,951 | 2,182; 2,066; 2,125 | 2,362; 2,138; 2,377 |
| Stale reads | 0 | 0 | 0 | 409; 388; 391 |
| Torn queries | 0 | 19; 2; 3 | 4; 2; 3 | 3; 1; 5 |

No operation failed, in any phase. The floor had a p99 of 1.3, 0.85 and 0.84 ms, and Rangefence used 3.1, 2.8 and 2.7 times its CPU. In the spell, 19 to 20% of Rangefence's queries needed a second round.

| Rangefence, as a multiple of memcached | These runs | The earlier rig, in one run |
|---|---|---|
| Rate per core | 1.18; 1.40; 1.38 | 1.13 |
| Steady p99 | 2.4; 1.8; 1.8 | 2.2 |
| p99 in the spell | 10; 11; 8.9 | 3.5 |
| p99 in the burst | 31; 20; 27 | 5.9 |
| Failures in a new client's first 2 s | 0 | 823 |

The two do not share a scale, so judge later commits by the first column:

- The rate per core is kinder to us here, since memcached's threads sleep more often on more cores.
- The burst is harder on us, since memcached has enough threads for it and our client has one loop. Valkey's burst varies widely, and we did not find out why.
- The spell is worse here. It has real disks and is open loop, but we did not separate those causes.
- A new client fails nothing because a query may take 5 s. Its queries still wait for a second or more. The peers' minimal client opens 500 links one by one before it is ready, which also warms its TLS code.

## The scoreboard: no starting point yet

There was time for one run, split into four parts that ran side by side, with six cores each and eight more for all storage. **It is void:** the cores waited for the host for 3,227 s in 575 s, and steal reached 39%.
Run `bench scoreboard` on this same code before judging a change by it.

- The `async` and `blocking` parts finished their 16 cases in 543 and 575 s, with no stale or torn answer. 782 operations failed, all in loading and warm-up. So a whole run may come close to 30 minutes.
- The other two parts, for the gateway and linked mode, did not finish. In one, storage elected no leader within 30 s. In the other, a load generator ended in `crowd`.
  That was a fault of the benchmark. Run again with 200 B values, a generator ran out of heap while loading. The likely cause is that 600 clients of the gateway each open up to nine connections with 256 KB of buffers.
  With 4 MiB more for each client (e894629f, kept in history and not shipped) the heap held, but the gateway's port refused connections before loading ended. We do not know whether the gateway died or our time limit ended it.
  A process's clients now share one pool of 128 writers, and `crowd` and `flash` then finish with 200 B values, with no error.
- Only the order of the rows is worth keeping, as a hint. `crowd`, `contended` and `revoke` were furthest behind, through both interfaces. Rangefence used 1.1 to 3.7 times the CPU of the cheaper peer in every row.

An earlier form of the scoreboard ran `flash` with 20 KB values on a quiet host, in four client processes that were still compiling. Our p99 was 56 ms against memcached's 3.0 through `async`, 17 against 2.0 through `blocking`,
17 against 2.8 through the gateway, and 3.8 against 2.8 in linked mode. `bench flash` and `bench revoke` themselves have not been run at full size.
