# A miss needs no quorum

## The problem

With a cache of a third of `catalog`, an eighth of all reads go to storage, and most queries have one. Each waited for a round of heartbeats among three nodes (G8), which cost more
than the read itself. At 4,000 queries a second, that filled the four cores that storage had.

## Options

| | Judgement |
|---|---|
| Any replica answers once it has applied what the owner has seen acknowledged | It needs no clock, and would spread reads over followers. But it needs a new argument for tablets that change groups. Not built. |
| **The leader answers on its lease (G14)** | The rule exists for marked keys. What an owner fills is only served under its own lease, which rests on the same bound on clocks. |

Reads that a server makes for a range that is not its own (C2) took the quorum at first. They now use the lease too, as they come in a flood when a server dies. Reads that arrive in one turn share a reader's thread, as those of one round did.

## Measurements

`bench catalog --objects 30000 --cache-share 0.33 --rate 4000`, on an 8-core virtual machine whose host was very busy. Two runs each, in turn. A storage read is timed at the cache server.

| ms | Query p50 | Query p99 | A storage read's p99 | Write p50 | Storage's cores |
|---|---|---|---|---|---|
| Quorum | 2.0; 2.9 | 35; 28 | 35; 28 | 6.7; 8.6 | 2.8; 3.0 |
| Lease | 0.78; 0.88 | 7.1; 13 | 6.2; 15 | 3.4; 4.3 | 2.5; 2.6 |

The aim of a query p99 within 2 ms of a storage read's holds in all four.
