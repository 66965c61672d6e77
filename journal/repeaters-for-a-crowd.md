# Repeaters for a crowd

Status: current. [A later entry](repeaters-on-full-cores.md) mends the loss on full cores, and shortens the onset. Evidence: real processes on one idle machine of 32 cores, the simulation of a fleet, a Spin model and seeds. It has not run on many machines.

## The problem

With 600 clients on 100 servers, the query p99 was 350 to 940 ms while a key that all of them read was being rewritten ([the runs](six-hundred-clients.md)).
A version that lasts a sixth of a second repays no lease, so the whole crowd lands on one owner. Storage's replies and the acknowledgements of recalls stand in the same queue, so writes take as long.

The floor says that no tuning of the owner can help. One sender pays two packets for each read, or four for each client and version if it leases. A small server handles 17,600 packets a second, and 16,000 reads need 32,000.
With R servers between, each pays for N/R clients, and the owner for R.

A prototype had tried the other ways: pushing values, pacing commits, having readers wait for the commit, and unsafe ceilings for reads beside a write. None gained. Servers in between that only merged questions, and held no lease, were worse than none on full cores.
With a lease they took the p99 from about 480 ms to 6. The prototype had no wall clock, count of recalls, absences, rights or eviction, hung on a silent owner, left the onset out of its figures, and ended all local reads.

## The design

The rules are R9 to R11. The word is *repeater*, since fronting has a relay. [Warranties on trial](warranties-on-trial.md) uses the name R9 for an older rule, which was removed.

### Subleases need a longer term

A quiet key must still be read locally, and its first write must not cost the owner 600 recalls. So a repeater leases onward. The trouble is that all leases of a link share one term (R1), which may already reach 450 ms ahead when a sublease is granted, and cannot be shortened.

| Option | Verdict |
|---|---|
| Leases only from the owner, while the key is quiet | The first write and every move stall on the whole crowd: 130 to 145 ms in the simulation |
| A deadline of its own for each sublease | The client needs a second kind of lease, and asks again two or three times a second, on the critical path |
| A second term for each link | One link can carry subleases of many owners, so the same trouble returns |
| **The owner gives a repeater 1 s, and that sublets only while 500 ms are left** | Chosen. The client's rules do not change at all. A dead repeater holds a write of that key for 1 s, where a dead client holds it for 500 ms |

No timer is needed for safety: the repeater looks at its own lease before each reply that extends a client's. A server that leaves on purpose gives its leases back, so a rolling restart holds no write.
While storage alone renews an owner's lease (L10), that is too short to sublet, and the crowd reads at the repeaters.

### One repeater for each loop

Each loop has its own copy and its own link to the owner, so a read changes no thread and needs no lock. The owner then has threads times servers holders, but also as many threads to recall them. 24 servers is about the root of 600.

### No clock decides when a crowd ends

The prototype's hint lapsed after 10 to 20 s. With subleases that is wrong: the hints of a quiet crowd would all have lapsed by its first write, and all would go to the owner.
So a client keeps the hint until a server takes it back. Repeaters report their reads to the owner five times a second, beside the request that renews their lease, and the owner adds the clients' samples. A stale hint costs one or two reads an extra hop.

Many reads are not enough to make a crowd: one busy client must keep its direct lease. The owner counts the links of each sought key.

The hint was first a message of its own, in the same packet as the answer. The simulation charges for each message, and a quiet onset on two servers had a p99 of 110 ms. As a field of the answer it had 35 ms, and old clients skip it.

### When a member of the crowd asks for a lease

A client asks for a lease if it reads each version four times. At 6 writes a second, a member of this crowd is just at that line. We built both, and timed them side by side, once each:

| 6 writes/s | Query p99, ms | Write p50; p99, ms | Local reads | Server; client µs a query |
|---|---|---|---|---|
| Small servers, from 4 reads | 18.7 | 17.8; 34.6 | 59% | 97; 95 |
| Small servers, from 16 reads | 14.0 | 8.1; 28.5 | 19% | 111; 114 |
| Real servers, from 4 reads | 6.0 | 11.8; 22.5 | 51% | 101; 102 |
| Real servers, from 16 reads | 4.2 | 7.1; 17.9 | 31% | 94; 95 |

16 is kept, since every write waits for the slowest of its recalls. Commit 3787f603 has the other, with the switches for all these runs.
We also tried offering unasked leases only after a whole second of calm. A key that is written once a second was then read locally in 4 to 29% of the reads of its first four seconds, against 56 to 75% with R5's own rule, which needs no new constant.

## What it gains

`bench one-key`: 600 clients, 8 servers, 16,000 queries a second, 95% of them for one key of 6 KB. Every 5 s a new key takes over, and is quiet for its first second, so the onsets count. 500 ranges move each minute.
Each run had 16 unpinned cores for 10 s, and the first two had another run beside them. Leases were asked for from 4 reads. No run had a stale or torn answer.

| | Query p99 without, ms | With | Write p99 without, ms | With | Server µs a query without | With |
|---|---|---|---|---|---|---|
| Small servers, 6 writes/s | 424 | 15.0; 18.7; 13.8 | 618 | 38; 35; 30 | 101 | 109; 97; 84 |
| Small servers, 400 writes/s | 506 | 40.2; 11.7; 15.6 | 635 | 19; 19; 21 | 74 | 156; 162; 160 |
| Real servers, 6 writes/s | 13.0 | 6.0; 6.0; 4.5 | 54 | 25; 23; 17 | 61 | 94; 101; 85 |
| Real servers, 400 writes/s | 39.4, and 909 errors | 6.6; 4.9; 4.0 | 104 | 20; 17; 16 | 91 | 169; 167; 155 |

The runs without are single ones. The aim was a query p99 within twice memcached's plus a round trip to storage, which is about 2 ms on real servers by an earlier run of memcached. **That is missed.**
Servers spend up to twice the CPU, probably because eight of them wake for what one had read in batches.

In the simulation, 600 clients on 8 servers of 17,600 messages a second, with leases from 4 reads:

| The key is written | Query p99 without, ms | With: the first 2 s; later | Write p99 without, ms | With, later |
|---|---|---|---|---|
| Every 2 s | 92 to 145 | 34; 4 | 185 | 20 to 24 |
| 6 times a second | 358 to 473 | 35; 7 | 361 to 492 | 17 to 22 |
| 333 times a second | 458 to 577 | 72; 7 to 8 | 489 to 686 | 18 to 20 |

## On full cores it lost

The aim was to be no worse there. We ran 300 clients and 4 servers with storage and the controllers, all on four cores, with and without repeaters side by side. Leases were asked for from 16 reads. No answer was stale or torn, and nearly all runs had errors.

| Writes; queries a second | Query p50 without, ms | With | Query p99 without, ms | With |
|---|---|---|---|---|
| 6; 12,000 | 1.3; 0.5; 1.1 | 42; 9.1; 6.3 | 148; 243; 291 | 537; 240; 152 |
| 6; 24,000 | 9.1; 5.9; 3.7 | 123; 39; 23 | 424; 451; 350 | 881; 614; 426 |
| 400; 12,000 | 108; 49; 64 | 153; 90; 108 | 795; 430; 457 | 758; 803; 479 |
| 400; 24,000 | cut short; 122; 72 | 117; 745; 150 | cut short; 1,240; 412 | 1,110; 3,030; 2,620 |

Repeaters add work in order to spread it, and here there is nowhere to spread it to. At 6 writes a second they also give up local reads: 11 to 31% of all, against 52 to 58%.

## The independent test

For half an hour it ran a crowd of 130 links on real processes, under kills, freezes, cuts and moves, also with TLS, a linked cache, fronted rows and withdrawn rights. Over 900,000 reads had no stale or torn answer, and no write was lost.
It did not try a rolling upgrade, or judge the bound of 1 s for a dead repeater.

It found the loss on full cores first: after all servers had been killed, 1,473 reads failed against 374, in one pair of runs. With an owner that was far from busy, on shared cores, the p99 was 9.4 ms against 4.4, and the servers took half as much CPU again.
It suggested calling a key crowded only while its owner's loop is behind.

## What is left

- **The onset.** Each client learns of the crowd from one read at the owner, which is 600 reads in a few tens of milliseconds. On small servers that is the p99 above.
  We did not build hints that other servers push. By the timeline of the simulation, a repeater hears of the crowd when over half of the clients have already asked. An owner that told the repeaters itself might halve the onset, at the price of a message to every client for every crowd.
- **Two servers** cannot share a crowd that is over three times what one can answer. `FanOutTest` keeps that case as expected to fail.
- **Values of 1 MiB or more** are not repeated, since they take turns on the link to their owner.

## What it replaces

Nothing could be deleted. R5 still serves a few busy clients, and is the repeater's own rule. The tables for many holders of one key, and the bar on slow holders, now work at the repeaters.

Rests (C5) stay. At 400 writes a second, in one run each, the query p99 was 11.7 ms with them and 17.4 without on small servers, and 4.9 and 5.6 on real ones. They cost writes 3 to 5 ms of p99.

## Checks

`model/repeaters.pml` holds in 1.3 million states, and catches its eight planted bugs. Seeds from 5,000,000 make keys crowded under all the usual faults.
They caught four bugs planted in the code. Three of those took minutes of seeds, so stories catch them in `RepeaterBugsTest`.

The first 120 such seeds found a torn read, which turned out to be [older than repeaters](bugs/a-suspension-tears-two-steps.md).
