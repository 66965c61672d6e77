# Large values without a copy

Status: current. Evidence: one flooded server on one core of a busy virtual machine, with the variants switched in one process.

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
