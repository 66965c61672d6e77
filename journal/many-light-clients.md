# The tail of many light clients

[A stall that lasts](a-stall-that-lasts.md) traces the tail that this entry leaves.

## The baseline

f7df50ab, with `--against memcached-alike --rate 4000 --turns 3 --duration 30s --burst --seed 1`. Each workload had ten cores of a virtual machine whose other cores were busy. One run each, with its turns in brackets.

| | Query p99, ms | p50 | Client and servers, µs a query | Client's wake-ups a query | Rate per core |
|---|---|---|---|---|---|
| `flash` | 440 (602, 36, 268) | 0.72 | 412 + 197 | 5.5 | 0.57 |
| memcached | 11 (9.0, 19, 9.9) | 0.32 | 220 + 125 | 3.6 | 1 |
| `revoke` | 207 (231, 2.3, 235) | 0.44 | 332 + 150 | 5.2 | 0.53 |
| memcached | 2.0 (2.9, 0.9, 1.9) | 0.26 | 181 + 74 | 3.3 | 1 |

## Two suspects, and what the traces showed

Single runs had suggested that the collector's pauses and read leases made this tail. Both cost something, but **neither is its main cause.**

| Evidence | What it shows |
|---|---|
| With `--copies none`, `flash` had a p99 of 819 ms. With `revalidate` it had 122, and with the default 165 (one run each, with slabs) | The tail is there with no copy and no lease |
| In the baseline of `revoke`, 1.2% of reads were leased | `LeaseAccount` had already stopped leasing |
| [Slabs](room-for-copies.md#the-collector) halved what survives a collection | The p99 stayed within its noise |
| In a profile of `revoke` by tenths of a second, a server's loop went from 25% busy to 60 to 82% in each burst, and a client process from 30% of a core to all of it | The four client processes then fill their four cores |
| In `flash` the compilers took 16% or more of a client process, 20 s after its start. The watchdog, woken for each query, took 7% there and 9% in `revoke` | That is CPU which memcached's client does not spend |
| In both, 2 to 8% of queries waited 22 to 83 ms on average for a key that was being written, and 0.5 to 2% needed further rounds of 52 ms or more | Each alone is more than the slowest 1% |

So the tail is a queue in each burst, which questions to storage and further rounds then lengthen. Leases did waste messages on keys that begin to be rewritten, which [we counted in simulation](leases-that-save-messages.md#what-ships).

## Where it stands

The same commands at d87a47bd, one run each. That commit also has the thin transport, the rehearsals and the changes for spells and overloads, so these figures say nothing of any one change.

| | Query p99, ms | p50 | Client and servers, µs a query | Client's wake-ups a query | Rate per core |
|---|---|---|---|---|---|
| `flash` | 31 (58, 3.3, 6.2) | 0.35 | 333 + 152 | 5.3 | 0.62 |
| memcached | 4.3 (3.7, 0.5, 6.5) | 0.26 | 191 + 111 | 3.5 | 1 |
| `revoke` | 6.9 (11, 1.8, 4.6) | 0.38 | 286 + 134 | 5.2 | 0.57 |
| memcached | 1.6 (1.7, 2.3, 0.8) | 0.24 | 167 + 71 | 3.3 | 1 |

No answer was stale or torn. Loading and warm-up had 2,997 and 1,333 failures, against 1,743 and 28 in the baseline.
The targets, memcached's p99 plus 2 ms and 0.9 of its rate, are missed. The baseline's profiles suggest where to go on:

- The watchdog's wake-ups, which d87a47bd still has.
- The compilers, and the first fifteen collections, which move what 80 clients allocated at their start. Pauses in `flash` were still 21 to 144 ms, against 7 to 26 for memcached's client.
- At a server, finding a key's tenure among 64,000 ranges takes 7% of the loop. The threads for the lease and for moves add 12 to 14%.
