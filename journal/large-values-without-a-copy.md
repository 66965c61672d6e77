# Large values without a copy

Status: current. Evidence: one flooded server on one core of a busy virtual machine, and one with eight threads on an idle one. The variants were switched in one process.

## The problem

A flooded server had three times memcached's rate with values of 200 B, but 0.77 times with 20 KB.
A profile had a fifth of its time in copying values into a link's batch, which the kernel then copied again. memcached hands the kernel its items where they lie.

## Options

`bench catalog --flood` with 40 clients and no copies, 14 turns of each. A query has 143 KB.

| Frame, KiB | Server's µs a query, copied | Spliced |
|---|---|---|
| **768** | 58.5 | **50.8** |
| 256 | 59.9 | 58.8 |
| 128 | 68.1 | 63.9 |
| memcached | | 44.6 |

So a frame of hits from 128 KiB on leaves at once, by `writev` from the entries. Only what the socket refuses is copied.
Smaller frames are copied as before, since they may share a packet. So are values under 8 KiB, which we did not tune.

## On an idle machine

Eight threads, 600 clients in five processes, and five turns of 0.8 s each. memcached had twelve, before and after, with `no_lru_maintainer`. Queries were counted by the bytes sent.

| | Server's µs a query | Rate per core, to memcached's |
|---|---|---|
| Copied | 106 (103 to 118) | 0.83 |
| **Spliced** | 90 (86 to 93) | 0.98 |
| With frames of 1,500 KiB; of 400 | 92; 90 | |
| With clients that wake for each packet | 85 (85 to 92) | |
| memcached | 88 (79 to 101) | 1 |

**The aim of 1.2 is missed.** The kernel's one copy is now 43% of the server, and much of the rest is TCP. memcached pays both too.

## What is left

- Only a send with no copy at all could pass memcached by much. `MSG_ZEROCOPY` copies on loopback, and `vmsplice` leaves the kernel reading an entry after its pin has gone. Neither was built.
- **A link that leaves its machine has TLS, and gains nothing.** The cipher must read each value, and [reading it cold is no quicker](tls-cost.md) than copying it first. We did not time that again.
- A batch that grows past 3 MiB is dropped after use, and the next grows anew. That was 1.3% of the copying server.
