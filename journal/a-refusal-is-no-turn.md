# A refusal is no turn

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: a seeded simulation, 14 seeds for each variant.

## The problem

Compression had made the values of `ReadSurgesTest` tiny, and so its load light. Given noise again, one of its four seeds failed 69 reads after a spike of three times the load for 2 s.
The commit before compression passed 20 seeds, but its seeds drew other loads. Every failure had a load of 0.65 of capacity or more, and five or more clients.

Throughput stayed at capacity throughout, so nothing was wasted. But one client's backlog grew for 2.5 s after the spike, while the others' drained.

## What we tried

The load was fixed at 0.68. A fair queue would make a read wait about 2.1 s.

| | Failed reads | Longest answer of a seed, s |
|---|---|---|
| As it was | 146 | 2.1 to 4.8 |
| Retries pause for 100 ms at most | 345 | to 5.0 |
| A smallest window of twice the size | 217 | to 4.9 |
| The window grows by a fixed amount too | 100 | to 4.7 |
| The client turns to its newest reads later | 17 | to 4.8 |
| **A call that is refused keeps its link's turn** | **0** | **2.1 to 3.2** |

We had guessed at the client's window, whose growth is in proportion to its size. The clue against that was that retrying sooner made things worse.

Links take turns in a server's queue for storage, and a call that has waited too long is refused when its turn comes. That refusal used up the turn.
Once a link's queue was longer than the longest wait, each of its turns met a call that was too late. It got no service at all, and each retry kept its queue long.
Now the link keeps its turn until one call is sent. Fourteen further seeds failed no read.
