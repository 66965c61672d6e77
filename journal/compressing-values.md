# Compressing values

Status: outdated by [compression-as-a-switch.md](compression-as-a-switch.md).

Real metadata compresses severalfold, and a cache tier is sized by network and memory. We would compress at the writer by default
only if `tables` gained and `catalog` lost nothing.

## The experiment

Doing it in the product takes a new form of value in storage, and a cache server that expands values for PostgreSQL. So we first did it in the
benchmark's own client (a0224b36, reverted in d6034f9c). It compresses each value that it writes, and expands each that it reads. Servers,
storage and the client's copies then hold what they would in the product, and every answer is still checked.

`bench tables --objects 50000 --duration 10s`, on an 8-core virtual machine. The steady rows have two runs each, in turn, and the flood one.

| | None | LZ4, high level 4 | Zstandard, level 1 |
|---|---|---|---|
| Times smaller | 1 | 4.3 | 5.4 |
| Flooded: queries/s per core | 28,800 | 27,900 | 13,900 |
| At 40,000 queries/s: per core | 15,400; 15,800 | 15,800; 16,400 | |
| Client cores | 1.38; 1.38 | 1.50; 1.51 | |
| Cache server cores | 1.22; 1.15 | 1.04; 0.93 | |
| Storage cores | 2.22; 2.03 | 1.80; 1.82 | |
| Query p99, ms | 7.8; 5.3 | 3.9; 4.4 | |

## The decision

We left it out. LZ4 moves work from the servers to the clients, and the sum is within 4% either way, which is less than runs differ. Zstandard halves the rate.
We did not run `catalog`, whose values do not compress, or the peers.

This is loopback, where bytes are cheap. Where memory or the network is the limit, LZ4 is worth four times as much of either for a tenth more client
CPU, and an application can have that today by compressing its own values. The lower p99 may be real, and two runs do not show it.

We did not try keeping the client's copies expanded. That would spare over half of the expansions, but hold a quarter as many copies, and having
more of them is part of the gain above: the share of reads sent whole fell from 0.42 to 0.31.
