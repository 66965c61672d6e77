# Storage that took over 250 ms got few writes

A review of the code suspected it, and seed 20 of `SteadyStateTest` showed it. With storage 247 ms away, one tag took 14 of 100 writes a second, in a fresh cluster too. Storage was idle.

## Cause

The store's own window halved whenever a write took over 250 ms, so it stayed at its least, 16 KiB.

## Fix

A write now counts as slow after 750 ms. The cache server's own window, which learns storage's delay, keeps the queue far shorter than that. The store's only has to bound the resends.

| Tried first | Result |
|---|---|
| Slow is one and a half times a learnt base | The base is the shortest time seen, so ordinary jitter still halved the window. 25 to 43 writes a second passed |
| Slow is 250 ms beyond a base of up to 500, which is learnt at the least window | With storage that takes 230 ms, give or take 30, seed 15 committed 56 of 100 writes. Its slower replies kept halving the window, but never to its least |
| Each slow reply takes only half its own bytes off | Replies come in order, so one slow reply makes a round of them slow. `SendWindowTest` still failed |

## Cost

Resends may queue at storage for 750 ms before the window shrinks, not 250. Storage that takes over 750 ms when idle still gets few writes.

## Tests

`SendWindowTest`, and `SteadyStateTest`, which now runs 20 seeds on the unchanged code too.

This bug had hidden a weakness of that test. With the fix, none of its first 24 seeds found the planted window that never probes. Seed 15's own failure names the same flow, and so had passed for a find. The search for a planted bug now tries up to 200 seeds, and for this one starts at 45. Of 44 further seeds with storage 65 to 200 ms away, 6 found it.

## It did not slow floods

One real flood committed 630 writes after the fix and 1,102 before, under unequal load. We then ran the simulation with only `SendWindow` exchanged: three servers, storage 250 ms away, and 20 s. Each cell has the commits of seeds 1 to 3.

| Values, and writes kept open | Before | After |
|---|---|---|
| 100 B, 64 | 4,680; 4,706; 4,678 | The same |
| 100 B, 2,000 | 63,411; 91,305; 73,098 | 83,490; 93,801; 87,565 |
| 2 KB, 200 | 11,853; 10,907; 11,853 | 13,837; 12,680; 12,408 |
| 20 KB, 200 | 5,358; 6,833; 6,923 | 10,176; 9,915; 10,549 |
| 200 KB, 200 | 1,228; 1,382; 1,233 | 2,146; 2,108; 2,441 |

Storage had CPU and bandwidth to spare in these runs. We did not repeat the real one.
