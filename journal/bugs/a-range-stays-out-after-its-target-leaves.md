# A range stayed out for good after its target had left

**Who found it.** Seed 207 of the simulation, after other fixes had shifted its messages. 2,200 new seeds of the earlier code had passed.

**How it showed.** Two ranges took no write for the 30 s after every fault had healed.

**Cause.** They had been granted to a server that stopped before its fence was in, while no server could take them. So they moved to nobody, and three parts waited for each other.
The move waited for its fence. `Fencer` spared a range whose last owner could still serve it, until it was placed. `Spreader` placed no range that was moving.

**Fix.** A move to nobody ends at its grant if the leaving server never served the range. There is nobody for it to fence. No safety argument changes, since a move is only the leader's intention.

**Cost.** None.

**Test.** `FallbackTest.aRangeWhoseTargetLeftWithNoTakerIsPlacedOnceThereIsOne`, and that seed. It was not run on real processes.

**Wrong guesses.** We first suspected the new rules for ended groups and the store's window. Our first two stories passed without the fix, because the first move was still open, and the leader fenced it. The leader must have forgotten that move.
