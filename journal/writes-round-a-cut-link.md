# Writes round a cut link

**Shipped,** without its counters. The figures are from the tree of 03daedd8, which was never released.

Evidence: the stories of `WriteStoriesTest` with a relay, `PrefixesTest`, and a gateway cut from one owner of a local cluster.

## The problem

One gateway was cut from one owner, which all others still reached. Its reads went to backups. All its writes to that owner failed for the whole
75 s of the cut, so a revocation could not be made, and nothing showed a problem. Complaints move an owner's ranges only when they outweigh its load (L8),
and one client's do not.

## The options

| Option | Why not |
|---|---|
| Move the ranges on one client's complaint | One broken client could empty every server. The new owner may be cut off from another client |
| Let the backup write to storage | It has no token. That is promise 3 |
| Let any server forward a write to whoever it takes for the owner | It would route by its own map, which undoes C8. It would need outcomes, retries and deadlines of its own, and a reading of the owner's clock |
| A link through another server, which is only a longer wire (kept) | |

The client sees a second connection to the owner, so silence, windows, deadlines and outcomes are the same code as on a direct link. The relay has no
state but its link, and no way to produce an outcome: when its link to the owner ends, it closes the client's. The order of writes needs nothing more, since
[deadlines](deadlines-order-writes.md) do not depend on the way that a write took.

The owner sees the relay's rights, which are all. So the relay checks the client's for each write, and dials only servers of its map.

## Figures

A gateway and a command-line client were cut from the owner, on a busy machine, with a wait of 1 s before the detour. Each of the gateway's loops took
1.2 to 1.5 s over its first write, and under 0.1 s, a process start included, over later ones. That is too near the gateway's timeout, so the wait is now 500 ms.
It is not shorter because a paused owner would have every writing client open one more link, to no purpose.

## What failed

The first version picked each relay at random. One that is cut off too costs 5 s, until its dial times out, and a story with one bad relay of two drew it three times running.
Relays are now taken in turn.
