# A stall that lasts

Status: current, but R9 was removed after [a trial on real processes](warranties-on-trial.md), which S8 passed. Evidence: traces of real processes, and the simulation of a fleet. The gains of the three rules are proven in simulation, and only partly on real processes.

## The problem

With 320 light clients on two servers, [query p99 was 4 to 190 times memcached's](many-light-clients.md). We expected the cause to be storage, where a question about a marked key waits behind its group's writes.

We logged every query of over 1 ms with its cause, on a quiet machine, beside every question, commit, recall and collection. Each workload had ten cores. The guess was wrong:

| At 5fe57bb8, in ms | p50 | p90 | p99 |
|---|---|---|---|
| A question to storage, in `hot-key`, linked | 0.23 | 0.50 | 1.4 |
| The same in `revoke` | 0.75 | 3.7 | 16 |
| A query in `revoke` | 0.37 | | 85 |

In `revoke`, 14,400 of the 15,300 queries of over 2.5 ms fell into two stretches, of 1.5 s and 0.75 s. In both, a burst met a spell of writes. The turn with no such meeting had a p99 of 1.3 ms.
Each stretch began with a queue at a cache server, and further rounds then grew to most queries. Questions were slow then too, but their answers stand in that same queue.

The simulation showed the same. `Fleet` has 300 clients and two servers, and each query reads two of 50 keys that are written eight times a second.
With the servers only half busy, **one stall of 50 ms left both with a queue that was still there a second later.** Three mechanisms added load just when a server had fallen behind.

## Hedged reads

After 20 to 40 ms, a client asks the backup too. Its budget of one key in twenty starts with 256 keys, and a light client never spends them. So in a stall, every client hedges every read.
A hedged key costs a storage read and a reply of its own. With two servers, all of that lands on the other one, whose keys are then hedged in turn.

| Option | Verdict |
|---|---|
| A smaller first budget, or one that follows the client's rate | A light client has one request in the stall, so any budget that allows one allows all |
| No hedge to a server that says it is busy | The news takes 100 ms, and a calm server is tipped over before that |
| No hedging | Best in the table below, but one slow server of a hundred would set the p99 |
| **The backup has a budget**: 1,000 keys a second for each loop | Chosen. Only the backup sees the sum. In a large fleet a stalled server's keys spread thinly, and pass |

## Further rounds

A snapshot needs a further round if a key changes during the first. With a round of 20 ms, that is about a third of these queries, and their further rounds lengthen all rounds.
We had [twice](spells-of-writes.md#not-built) [declined](reads-that-follow-writes.md#not-built) to have owners promise that a hit will last, since [a prototype with a fixed term](promises-under-stress.md) gained little, and it seemed to need a safety argument of its own.

It needs none. A *warranty* (S8) is a read lease whose holder never acknowledges, and it lives inside the lease table's `block` and `recall`, so whatever waits for a recall waits for it.
The name and the idea are from Liu et al., *Warranties for Faster Strong Consistency* (NSDI 2014). Only the client knows how long its slowest server takes, so the client picks the term.

Query p50 / p99 in ms, in the second after a stall. One seed:

| Queries a second in each client; the stall | 12; 50 ms | 16; 50 ms | 14; 100 ms |
|---|---|---|---|
| Before | 200 / 699 | 246 / 793 | |
| Warranties alone | 102 / 534 | 145 / 694 | |
| The budget alone | 3 / 52 | 134 / 556 | 160 / 551 |
| **Both** | 3 / 47 | 3 / 53 | 36 / 232 |
| No hedging, no warranties | 3 / 48 | 3 / 64 | 4 / 140 |
| No hedging, with warranties | 3 / 47 | 3 / 49 | 3 / 100 |

Writers pay. Before the stall, write p99 rose from 8.5 to 13 ms in the first column, and from 13 to 23 in the second. Terms of three rounds in place of two cost another 4 to 6 ms, and gained nothing.
With no budget, terms of four rounds up to 400 ms and longer rests between commits still left a p50 of 29 to 39 ms.

At first every request got the warranty that it asked for. `SnapshotsIT` then failed: six readers that were 20 ms away slowed a lone writer so much that its control, two plain gets, never saw a tear.
The further rounds of a few readers harm nobody else. So a server now gives these warranties only while over 1,000 requests a second ask for them. The tables of this entry are from before that rule.

## Recalls from a crowd

On separate machines, 600 clients read a key that was written six times a second, and their p99 was 100 to 180 ms. A write waits for the slowest of 600 acknowledgements, and meanwhile nobody gets a lease.

So a young value now has 32 holders that can be recalled, and further clients use a warranty as their lease (R9). It ends for all at once, with no message.
With 300 clients and an owner of 22,000 messages a second, as query p99 / write p99 in ms:

| Reads a second in each client; mean ms between writes | Before | **Four times the age, to 100 ms** | 16 times, to 300 ms |
|---|---|---|---|
| 38; 166, two seeds | 52 / 93; 54 / 94 | 8 / 102; 8 / 108 | 16 / 292; 10 / 301 |
| 24; 50 | 9 / 28 | 5 / 102 | 5 / 293 |

These are of a prototype, which also gave a full term where a lease was refused. The second row is a real trade: the readers gain 4 ms, and the writer loses 74.

**The test with an owner of 8,800 messages a second still fails,** at about 210 ms against 100. After the write, each client needs one exchange, which is 68 ms of that owner's time, and a receipt adds half again.
With no receipts, two seeds had 102 and 174 ms. Granting warranties during the rest between commits changed nothing, and is out.
**On separate machines, the three rules did not meet the target.** Two runs had a p99 of 153 and 266 ms, after 149 and 379, where bare messages with the same hot keys had 80 and 78.
Rewritten keys still made the tail, and we have not traced why. A key that had been quiet is still recalled from everybody at its first write.

R9 applies only where a key travels alone, since a frame has one warranty. That is nearly always so with a hundred servers, and seldom with two.

## What starts a stall

In a profile of `flash` on a crowded machine, over half of the slow queries overlapped a collection in a cache server, and collections covered about a third of the time. ZGC hardly pauses, but after each phase the serving thread pays to re-enter every compiled method, about 5 ms a cycle.
A small server with 32,000 ranges had about 30 MB left for garbage, and collected every second. Half of its garbage came from the audit of its guards.
The heap now grows with the ranges, and the audit lists only those that it asks about. In `revoke`, two servers then collected 16 times in 120 s, though with more memory than in that first run.

Finding a key's tenure took 5.9% of a server in `revoke`. With one flat array for each slice, it took 1.2% in `flash`.

## On real processes

One run on a quiet machine, with 15 cores for each workload, at 4,000 queries a second with `--burst`. It had the changes of the last section, and not R9.
The variants took turns on the same 10 s of traffic, four times, after three such turns that we left out as warm-up. Query p99 in ms:

| | `flash` | `revoke` |
|---|---|---|
| Neither the budget nor warranties | 24; 12; 66; 2.7 | 1.6; 2.1; 1.4; 1.1 |
| The budget | 12; 18; 46; 3.2 | 1.6; 2.3; 1.6; 1.4 |
| Both | 5.5; 18; 35; 4.1 | 0.97; 126; 1.5; 2.1 |
| memcached | 2.0; 2.5; 2.9; 1.1 | 0.62; 0.67; 0.59; 0.61 |

So the p99s do not tell the variants apart. In `flash`, the turns with both had a third fewer queries of over 2.5 ms, and a fifth as many slow further rounds.
The turn of 126 ms was the first of its three, and began in a server's collection: these rules do not end every queue.

## Where it stands

e9763d41, with `--against memcached-alike --rate 4000 --turns 3 --duration 30s --burst --seed 1`. One run each on 16 cores, with its turns in brackets. The host was somewhat busy during the first two.
The runs at the top of this entry had ten cores, so the two do not compare.

| | Query p99, ms | memcached's | Write p99 | Rate per core, to memcached's |
|---|---|---|---|---|
| `flash` | 30 (45, 25, 9.7) | 1.8 | 57 | 0.75 |
| `revoke` | 4.9 (14, 1.2, 1.2) | 0.70 | 13 | 0.67 |
| `flash --copies none` | 86 (112, 80, 9.3) | 4.0 | 160 | 0.69 |
| `crowd` | 2.0 (4.5, 0.95, 0.88) | 0.52 | 7.6 | 0.71 |

No answer was stale or torn. Only `crowd` is within 2 ms of memcached, and none reaches 0.9 of its rate. The first turn is always the worst, and in our traces the clients were still compiling then.
In `flash`, the hot key's owner still falls behind in bursts. By arithmetic, its writes account for most of what it spends beyond memcached.

## Errors in loading

Nearly all errors before the timed steps are writes of the data that a cold cluster refuses for overload: 11 to 13% of them on a crowded machine. A later pass writes them.
A window of half a second of the loader's own commits changed nothing, and is out. We suspected that one of the 320 clients takes most of the shared window, and that the server's fair queue then starves it.
That guess was wrong. Commit 1b375cea holds each client to its share. In three alternating loads of 20,000 objects on eight cores, the first pass had 19, 21 and 21% of its writes refused with it, and 24, 21 and 19% on c0aa02b8 alone.
The cause is still unknown.
