# A flood of hits starves a server's misses

Open. It was [first seen](../where-a-surplus-waits.md) on real processes.

In the simulation, beside hits at four times the capacity, a client that reads 100 cold keys a second loses 39% of its queries. It loses none if its keys are hits.

Nearly all of its failures are its own refusals, as "far behind". By reading, its window is at the least of 8 keys for each server, since a miss counts as 16 hits, and a miss keeps its place for several of the server's long turns.
That weight is what keeps [misses from swamping starved servers](../what-a-backup-read-costs.md), so we did not lower it. No fix was tried.

`OverloadTrialTest.aLightClientsMissesAreAnsweredBesideAFloodOfHits` is expected to fail.
