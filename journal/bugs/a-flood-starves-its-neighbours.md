# A flood probably starved its neighbours in CI

**Partly outdated:** each scenario [now owns its cores](../a-test-run-in-lanes.md).

In one full run, `overload` needed 41.6 s for its cold start where 30 are allowed, and `rolling-restart` failed 28 reads. Nothing was stale or lost.
Both happened in the same 45 s, while `surplus` flooded its cluster and a fourth cluster started. In the run before, which passed, those phases had missed each other.

## The likely cause

`ScenariosIT` runs one scenario for every 8 cores, since their limits are promised only with spare CPU time. We first suspected a new fix, by which a restarted cache server waits for the controllers' welcome.
But the welcomes came within 1.2 s, and the reads failed before any cache server had restarted.

We ran only `overload` and `surplus`, 12 s apart, on 32 idle cores, three times for each commit in turn:

| | 559c732b | 5a8feccf, which failed |
|---|---|---|
| Both pass | 3 of 3 | 3 of 3 |
| The cold start, s | 3.1; 2.9; 3.7 | 3.6; 3.3; 3.1 |
| Cores that `overload` uses, on average | 8.2; 8.9; 8.9 | 7.8; 8.8; 8.9 |
| And `surplus` | 10.7; 10.0; 10.2 | 10.3; 9.9; 9.6 |
| The two in their busiest 5 s | 24; 21; 22 | 22; 22; 22 |

With idle cores the two commits do not differ. `overload` uses about its share, but `surplus` uses more, and the two take up to 24 cores where the test counted 16.
That this caused the failure is likely, and not shown: it was never reproduced, CPU time was not recorded in that run, and `rolling-restart` was not measured alone.

## Fix

`surplus` takes two shares of the cores. No scenario's limit, load, length or seed changed. Our first change gave `overload` two as well. A model that checked it found that an easier test than the figures justify, so `overload` keeps its one.

This does not mend the product. Short of CPU, a cold start of 3 s became one of 42, as the README's known issues say.
