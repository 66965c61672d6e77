# Second rounds and promises under stress

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: variants in turns within single runs, which differ greatly.

## The problem

When keys turn hot or are rewritten, the query p99 is 8 to 40 times memcached's, and up to a fifth of queries need a second round. A *promise* might remove those: with each hit, the owner says
that it will send no write of the key to storage for P milliseconds, and every write waits that long. We wanted to know what second rounds cost, before we built that through moves, batches, listings and linked mode.

## Method

The branch `tried-promises` has a prototype, which is not safe across moves. Its variants take turns by the wall clock in all processes of one `bench` run, and `lab.py` reads each client's log of its queries.
Those times begin at the call, so they leave out the wait of a query that the benchmark began late. *No rule* accepts the first answers unproven. It is the most that removing second rounds can give.

Turns of 1.7 s were our first try. A burst then falls on whichever variant has its turn, and promises seemed to beat even *no rule*. Turns of 10 s give each one burst.

## Results

Eight cores, and turns of 10 s. A cell has the median turn's p99 in ms, and the range.

| | As built | No rule | Promises of 3 ms |
|---|---|---|---|
| `contended --objects 10000 --rate 4500 --burst`, ten turns each | 77 (16 to 741) | 18 (6.0 to 325) | 25 (6.9 to 377) |
| Second rounds, % | 13 | 0 | 5.7 |
| Write p50 and p99 over all turns, ms | 3.9, 437 | 3.1, 103 | 6.6, 139 |
| `revoke --objects 10000 --rate 4000`, eight turns each, with storage short of CPU | 27 (2.4 to 357) | 26 (4.8 to 96) | 46 (2.7 to 694) |
| Second rounds, % | 6.8 | 0 | 8.0 |
| Write p50 and p99 over all turns, ms | 12, 476 | 17, 172 | 18, 695 |

On 32 cores, with the commands of the manual and turns of 1.7 s, some of them in the warm-up:

| The median turn's p99, ms | As built | No rule | Promises of 3 ms | Write p50 without and with promises |
|---|---|---|---|---|
| `contended --burst` | 31 | 34 | 25 | 4.6, 9.8 |
| `revoke` | 3.9 | 5.4 | 5.3 | 3.9, 6.8 |
| `flash` | 18 | 9.6 | 6.8 | 2.8, 5.7 |

Promises of 10 ms, in one run, left as many second rounds as those of 3 ms, and made the median write 15 ms.

## Why we did not build them

They probably help `contended` in bursts, by about three times, but the ranges overlap. They did not help `revoke`. They surely add 3 ms to the median write, which nearly doubles it.
In the turns of 10 s they removed under two thirds of the second rounds at best: a round trip is then longer than P, and a key that is being written gets no promise.
And with no second round at all, the tail is still tens of milliseconds. They are worth another try once the causes below are gone.

## Where the slowest queries' time goes

| Case | Cause | How we know |
|---|---|---|
| `flash` and `revoke`, with cores to spare | The server's queue. Second rounds hardly count | On 32 cores, 9 to 12% of queries were slow at a server, 2 to 3.5% waited for a write, and under 0.2% were slow for a second round |
| That queue | Crowds, and the JVM's own threads on the loops' two cores | In 15 s of `flash`, a loop ran for 2 ms or more at a stretch for 8% of the time, and the compilers and the collector for 3%. No kind of task was long: the medians of those over 0.3 ms were 0.4 to 0.6 ms |
| The same, with storage short of CPU | A read of a key that is being written waits for storage's word | With *no rule*, 99% of the slowest queries of `revoke` |
| `contended --burst` | The clients' two cores are full in a burst, and second rounds then add work | 12 to 31% of queries began late. With *no rule*, the client is to blame for about half of the slowest |

[Followers that starved](one-fetch-for-a-crowd.md#followers-that-starved) were a variant too. The old behaviour was worse in two runs of `contended --burst` and better in two, so mending it gained nothing that we can show there.

## Six hundred clients in simulation, with sizes

`FanOutTest` now has values of `catalog`'s sizes, links of 25 Gbit/s, 64,000 ranges and the sharder. The aim is a p99 of three round trips and the hot key's time on the wire, which is 21 ms for 600 copies of 80 KB.
It has 10,000 keys, since 100,000 did not fit in 16 GB. One seed, at 30,000 queries/s, in steps of 3 s:

| Messages a second that a server handles | p99 in two steps, ms | With a crowd on a new key | Second rounds, % |
|---|---|---|---|
| 17,600, as two small cores did | 173; 129 | 243 | 1.4 to 5.7 |
| 176,000 | 6.0; 5.6 | 5.3 | 0.4 to 0.6 |

So the aim is missed on small servers, and messages are the limit, not bytes. A new key becomes the most read twice a second, and one request and reply for each client are 68 ms of such a server.
Letting small answers pass a crowd's large ones could not change that, and we did not build it. It would also split a reply's hits, which then are no longer of one instant (S3).
What would help is to let other servers pass a hot key on.
