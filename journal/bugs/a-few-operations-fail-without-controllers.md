# A few operations failed with all controllers down

The likely cause is found, and nothing was changed.

## How it showed

In [six-hundred-clients.md](../six-hundred-clients.md), 4 operations failed in the step in which the controllers were killed. The benchmark was moving ranges, and a move took 96 ms.

## What we tried

Three cache servers, 64 ranges and 400 queries a second, on a machine with a load average of 70 to 190. We killed all controllers 3 s into each 20 s run.

| Moves asked for, a minute | Fallbacks | Failed operations |
|---|---|---|
| 0 | 0; 0 | 0; 0 |
| 3,000 | 22; 10 | 4; 0 |

The four came in the first 10 s, and none later. We did not record their errors. Two leases lapsed briefly in the first run without moves, which failed nothing.

## Cause

Probably the moves that the outage catches. Such a range takes no write for 2 to 4 s, until it [falls back](../a-move-that-falls-back.md), which promises.md allows. A write whose timeout ends sooner is refused.
`FallbackTest` holds each step of that.
