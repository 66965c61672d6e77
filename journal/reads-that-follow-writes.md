# When the most read keys are the most written

Status: the bursts (S7) have been [removed](spells-of-writes.md).

## The problem

On `contended` we had 0.70 times memcached's queries per core, and a p99 of 75 ms against its 2.2. The aim is 1.2 times, within 1 ms of its p99.

All figures here are from an 8-core virtual machine on a busy host, where like runs differ by a third. So variants took turns of 3 s within one run, six or so each.
*Flooded* means eight operations open in each of the 100 clients, unless it says otherwise.

## What a query cost

With 30,000 objects, and 10 MB for copies in each client. A query has eight keys, and comes with 0.08 writes.

| For each query | Before: 12,000/s | Before: flooded | After: flooded |
|---|---|---|---|
| Requests to read | 1.96 | 1.19 | 0.75 |
| Sends by the client, and by the server | 2.55, 2.41 | 1.75, 1.52 | 0.89, 1.00 |
| KB from the server, where a peer sends 145 | 111 | 103 | 93 |
| Second rounds, and later ones | 0.28, 0.14 | 0.35, 0.24 | 0.20, 0.13 |
| Pauses | 0.24 | 0.42 | 0.22 |
| Keys found marked | 0.40 | 0.66 | 0.45 |
| Messages that ask storage about them | 0.038 | 0.010 | |
| Recalls | 0.31 | 0.26 | 0.05 |
| Keys read locally | 0.72 | 1.34 | 0.82 |
| KB of new arrays for copies | 38 | 36 | 1.8 |
| µs of CPU in the client, and in the servers | 117, 118 | 84, 77 | 64, 59 |

memcached has only a request and a reply for each server in each batch. In other runs it took 100 and 76 µs at 16,000/s, and 45 and 50 flooded four times as deep.
The last column also has the flat copies and hits that were built meanwhile. With snapshots switched off the first flood gained 20%, and 34% if marked keys were also answered unasked.

## The ceiling

We added rules one at a time to the bare prototype of the read path. Flooded 32 deep, three turns each:

| | Queries/s per core | To memcached | p99, ms |
|---|---|---|---|
| memcached | 10,550; 8,700; 11,220 | 1 | 78 |
| The prototype with write-through, and no copies | 9,810; 9,840; 11,710 | 0.93 | 113 |
| With leased copies and acknowledged recalls | 9,410; 8,700; 9,430 | 0.89 | 115 |
| With no copies, and only S4 added: ages and further rounds, but commits that take no time | 6,820; 7,380; 5,190 | 0.65 | 782 |

A client reads a key about once for each write, so half of its copies are out of date when it needs them. Nothing but copies can beat a peer that already sends each byte once,
so 1.2 times is out of the prototype's reach even without snapshots. S4 alone then takes 30%: it needed 1.7 to 3.2 further rounds a query.

## What we built

| Change | Why | Flooded, per core |
|---|---|---|
| `LeaseAccount`: no lease on trust while recalls cost more than local reads save | A new copy got a lease, and then a recall, for three local reads that saved no message | +5%, and +2% in another run |
| `SpareArrays` ([replaced since](room-for-copies.md#what-ships)): a new version takes the array of an old one | Each version outlived a young collection, so G1 stopped the clients for 45 ms every 2 s at 12,000/s. Now it is 28 ms every 5 s at 36,000/s | See below |
| A key with a copy is asked for once in a request | Longer queues then make a hot key cheaper, not dearer | See below |
| Those three, and [the leaders' lease](a-lease-for-storage-leaders.md) | Taking out the second or the third alone cost 14%, which is more than all four gain, so that is noise | +9% |
| A further round waits for the end of the loop's turn, and shares a message with new queries | It had one of its own | +4% |
| It offers the query's own version, and leaves the table alone | Its lookups missed the processor's cache, and counted as reads | +3% |
| `WriteTurns` (S7): contended writes go in bursts, at the same time on all servers | See the next section | +16% and +24% in two runs |

A read whose keys all wait used to get an empty reply at once. It now gets that after 1 ms, and seldom needs it. On `hot-key` those were 0.39 of 1.5 sends a query.

## Bursts

Queues lengthen the round trip, so more answers are too young, and their rounds lengthen the queues. Pauses hardly break that circle: starting them at the second, third or fifth round, or
for all of a query's keys, changed the rate by under 4%. The conflicts are real, since two busy servers look a query's keys up 10 ms apart. Only writing less often removes them.

| Flooded | Per core | Second rounds | Query p50, p99 | Write p50, p99 |
|---|---|---|---|---|
| No bursts | 6,560 | 37% | 16, 115 | 38, 155 |
| Every 128 ms (shipped) | 8,120 | 20% | 13, 85 | 63, 171 |
| The same, without pauses | 7,920 | 21% | 13, 85 | 70, 171 |
| Every 256 ms | 8,570 | 11% | 10, 85 | 94, 282 |

| At 18,000/s | | | | |
|---|---|---|---|---|
| No bursts | 5,520 | 21% | 1.0, 77 | 4.2, 104 |
| Every 128 ms, from 1,000 pauses a second (shipped) | 5,690 | 15% | 0.57, 77 | 6.3, 155 |
| Every 64 ms, from 120 pauses a second | 5,720 | 13% | 0.63, 31 | 19, 77 |

This is a real trade: writers pay, though only for keys that keep spoiling reads, on a server that is in trouble. The last row has the best tail. We did not ship it, since
120 pauses a second can come of any short stall, and it made the median write four times slower. Bursts every 32 ms without pauses were 23% worse than none: a round trip was as long as the quiet time.

A writer that waits for each write gains nothing from a burst, and would be held to eight writes a second. So a small burst ends them for 2 s.

## Where that left us

*Before* is a955ac1f, and *after* has all that was built since, not only the above. No read of ours was stale. The three systems stood side by side and took three turns each, flooded at the benchmark's own depth:

| | memcached | Before | After |
|---|---|---|---|
| `contended`, flooded: queries/s per core | 12,050; 13,620; 13,160 | 9,040; 8,960; 9,850 | 10,560; 10,240; 10,320 |
| At 16,000/s: query p99, ms | 7.8; 4.2; 8.5 | 55; 79; 52 | 18; 15; 37 |
| The same: write p99, ms | 3.7 | 62 | 122 |
| `tables`, flooded: queries/s per core | 33,900; 39,400; 34,900 | 34,800; 33,700; 37,100 | 34,700; 30,700; 42,400 |
| At 30,000/s: query p99, ms | 0.99; 0.47; 0.40 | 3.1; 4.8; 1.8 | 2.5; 1.8; 1.0 |

`bench contended --against memcached --runs 1 --objects 60000 --duration 10s --common-load 10000`, once each and 90 minutes apart, gave 0.67 times memcached's rate per core before and 0.77 after.
The highest load rose from 16,600 to 28,200 queries/s, and memcached's from 30,600 to 39,000, so the host was quieter too. The p99 at 10,000/s was 36 ms against its 4.6, and then 3.9 against 7.9.
That load is well below the default common load, at which we did not measure.

So both rates miss 1.2 times. On `tables` the rules are not to blame: the prototype with write-through and recalls has 1.9 times memcached's rate there, and a p99 of 0.37 ms against 0.52.
It has no snapshots, and its storage does nothing. Our flooded writes took 1.7 s at p99, so storage may be what limits us. We did not find out.

## Not built

| Option | Why not |
|---|---|
| The owner sends the previous version too | It ended some time between the mark and the commit's reply, and a hot key is marked half of the time. |
| Narrowing the window by the server's clock | With 10% allowed for drift, only samples from the last few ms help, and those stood in the same queues. |
| The owner promises that an answer will last | Every write would wait for a round trip, cold keys' too, and truth would rest on it through moves. By our estimate it spares two thirds of the further rounds, which is about what bursts do. |
| Slabs for all large copies | `getAll` shares a copy's array with its caller, and would have to copy each hit. |

## Wrong guesses

- That the collector did not matter. Its pauses covered 2% of the time, so they alone put the p99 above 20 ms.
- That the tail was saturation alone. The drifting hot set puts a value of over 100 KB on top about 2% of the time, which we suspect of the remaining bad seconds.
- That bursts were not worth their cost. Our first try of them, at a fixed load, drowned in noise.
