# Where a surplus waits

**Partly outdated:** reads are now [admitted whole](admitting-whole-reads.md), and writers [take turns](turns-for-writers.md).

## The problem

Every queue had a bound, and a client that met one tried again until its time was up. So under a lasting overload each operation was
sent many times, and for the last time with almost nothing left. A write that is out when its time ends has an unknown outcome. A read of
eight keys got some from storage and then failed for want of the others. `verify surplus` shows both. All figures are from one 8-core virtual
machine, with the crowd on cores of its own, and from single runs unless a range is given.

## Writes

| At 4 times capacity | Before | A window in the client (90d73a9) | And a gate that follows storage's pace (kept) |
|---|---|---|---|
| Unknown outcomes | 13,816 | 0 | 0 |
| Hits beside them, p50 ms (0.11 to 0.15 alone) | 195 * | 19 *; 0.12 | 0.11; 0.19 |
| A light client's writes | | Keys were out for 22 s | p50 97 to 113 ms, and none failed |

\* The cache servers shared their cores with storage. Their loops were then idle, and waited for the kernel to run them. That cost remains.

The window does nothing until a server refuses a write. One that went by delay, as the store's does, would close for a dead storage group or a hot key,
and hold up every other write to that server. We made that very mistake in the gate, and now it heeds only the time at storage.
A hot tag in `tables` showed one more source of unknown outcomes: its writes were kept a second, refused, and sent again until the end.

A bulk load from 600 clients went from 7,488 unknown outcomes to 0 in most runs, and 1 and 3 in two. It is the weakest case. Each client may have one write
out, which together is a queue of 400 ms, and cold servers that share two cores answer hits in 3 to 30 ms meanwhile, with a p99 of 0.4 to 0.8 s.
Some keys of the ordinary load had slow or refused writes for as long as it lasted.

## Reads

| Option | |
|---|---|
| Refuse sooner at the server | Not built. It refuses keys at random, so a read of many keys seldom gets all, and a mere burst fails too. |
| Limit a client's open reads | Not built. Its hits would be refused as often as its misses. |
| The server refuses every new miss, and the client chooses whole reads to send again (90d73a9) | Kept. Hits pass, and storage works only for reads that succeed. |
| The same, but send no surplus at all while next to no read is a hit (1f3bd25) | Kept. A refusal costs about what a hit does, and three of them for each miss took over half of the cache servers' time. |

| Reads of 8 keys at 4 times capacity | Answered, of capacity | Refused after, p50 and p99 | Timeouts |
|---|---|---|---|
| Before | 48% | 5.1 s, 5.3 s | 8,457 |
| Windows only, with the cache servers' CPU the limit | 38%; 47% | 6 to 51 ms, 0.2 to 1.1 s | 0 |
| Kept, in the same case | 62%; 71% | 40 to 54 ms, 140 to 180 ms | 0 |
| Kept, with storage the limit | 72%; 118%; 125% | 21 ms, 47 to 114 ms | 0 |

Capacity is the higher of two floods, before and after, since the servers' code is still being compiled in the first. Figures above 100% show that both
understate it, so all of these shares are too kind. We aimed at 90% and 50 ms, and do not
hold that reliably. In the third row the crowd's two threads are overloaded as well: they can complete about 36,000 reads a second, and are handed 45,000 to 54,000.

## What we had wrong

- **Refusing at once.** Callers that try again at once then spun, and kept the overload going after its cause: 224 reads a second, of 10,000. A wait of 20 ms ended that.
- **Counting a backlog in ticks.** A loop that is behind ticks seldom, so it noticed last when it mattered most: 70,000 timeouts.
- **Refusing until no read was refused.** On a starved machine some always is, and service took 22 to 34 s to return. A line now takes a small surplus back.
- **Taking any first answer for a hit.** Whenever the gate opened, the client concluded that its reads hit, and flooded the servers again.

## On a starved machine

The rules for places and for a lasting overload have [changed since](a-starved-machine.md).

`verify overload --short`, with every process on three cores, had 0, 143 and 17 timeouts in three runs, beside 15,000 to 116,000 refusals. The last run failed
promise 4 all the same, with 31 s: the controllers took 16 s to start, and the scenario keeps the cache servers from them until they have.

Still open: a flood of hits that keeps a server's loops 200 ms behind starves its few misses. A flooded `crowd` fails some hundreds or thousands of queries that way, most while it is cold.
