# A sharder that settles

The first sections describe the tree of 03daedd8, which was never released. [The port](#the-port) is in 0.4.0.

Evidence: a seeded simulation of the real controller, one seed.

## The problem

With 100 servers and 64,000 ranges the sharder made about 6,000 moves of its own in 20 minutes, and left some servers at a quarter of the median load.
Its tests had three servers with 13,000 operations a second each, where a report rests on hundreds of samples.

In the large run a server saw 1,500 reads a second. One read in 64 is sampled, so a report had 45 samples for 640 ranges. A server's load was known to ±15%, and a range's not at all:
one sample made a range look seven times as busy as the average one. `SettlingTest` has that shape with 30 servers, and reproduced three separate causes.

## What each change gained

Moves counted in the window, with the least loaded server's true share of the mean at its end. The changes are cumulative. From the third row on, the window starts after 180 s, not 60 or 120.

| | Steady load, 120 s | Twenty surges of 6 s | A key at twice the mean: moves until the window; in its 60 s |
|---|---|---|---|
| Before | 20 | 119; 0.72 | 416; 86; 0.05 |
| Choose ranges by a 20 s average, need that average to be high too, act after three rounds, stop at 30% beside a hot key | 8 | 65; 0.71 | 190; 7; 0.30 |
| Isolate a key only when it has been hot for as many rounds | 4 | 32; 0.61 | 214; 16; 0.24 |
| Four rounds | 0 | 0; 0.87 | 182; 0; 0.30 |

- **Noise.** The "busiest" ranges were those that had just been sampled, so a move shifted load that was not there, and the server was relieved again.
- **Surges.** The smoothed load stays high for 8 s after a surge, so even a short one passed "twice in a row". The rounds are now counted on the raw reports.
  Isolating a key cost moves as well, since merging its pieces later first brings neighbours together.
- **Nothing pulled.** Only an overloaded server caused moves. One that had shed its warm ranges for a hot key still had a fair share of the positions, so nothing ever refilled it.
  Now it is back at 0.81 of the mean within two minutes of the key cooling, for 174 moves.

On real machines its own moves fell from about 300 a minute to about 40 ([a-fleet-that-fell-onto-storage.md](a-fleet-that-fell-onto-storage.md#the-other-results)).

The cost is that a real shift of load is answered after 16 s, where it was 8.

## The port

Without these changes, 5fe57bb8 made 6,900 moves of its own in ten minutes [on 100 servers](three-questions-for-many-machines.md), beside the 5,400 that were asked for. It also split 500 ranges.
Most of that needed no surge. In `catalog` a new key enters the top of the ranking twice a second, and every client fetches it before it is leased. `SettlingTest` now has that case.

Moves with 30 servers, for seeds 1, 2 and 3:

| | A steady load, 120 s | A drifting one, 300 s | Twenty surges of 6 s | 60 s beside a key at twice the mean | The busiest server after the drift, to the mean |
|---|---|---|---|---|---|
| 5fe57bb8 | 13; 0; 27 | 264; 282; 285 | 139; 200; 163 | 31; 49; 52 | 1.17; 1.26; 1.19 |
| The changes above | 0; 0; 5 | 28; 27; 39 | 36; 0; 33 | 0; 0; 36 | 1.25; 1.24; 1.31 |
| **With "underused" judged by the median** | 0; 6; 0 | 26; 15; 14 | 0; 20; 16 | 0; 0; 32 | 1.26; 1.30; 1.26 |

The zeros of the first table were one lucky seed, so the test's limits are now those that all three meet. A surge raises the mean by a tenth, and ordinary servers then looked underused.
We saw that in a trace, but the median's gain is within the spread of the seeds. The price of the calm is a busiest server about 6% higher.

## Considered, and not built

- Sampling more reads. It costs every hit, and would not have cured the surges.
- Moving only ranges with 1 or 2% of the mean load. On the default 1,024 ranges and three servers, no range of an even load has that much, so a hot key's server would get no relief.

Our first guess was that the sharder fought the evening of shares. It did not: the warm ranges that it moves are too few to change a share by a fifth.
