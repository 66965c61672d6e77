# Service in a steady state

The simulation healed every fault, and then asked for one success for each key. [A write window that stayed at 5%](bugs/a-write-window-never-reopens.md) passed that. `SteadyStateTest` checks that, once faults and load have been constant for 30 s, service depends on them alone.

| Option | Verdict |
|---|---|
| Measure at the end of every ordinary seed | Their load is too light to fill a window, and their faults need not leave anything that the promises cover |
| Compare with a fixed rate | What a cluster can do depends on the conditions that are drawn |
| **Compare two clusters of one seed, one with a past and one without** | Built. Each client must also get half of what it offers, or of what one caller alone gets, since a fresh cluster can share a collapse |

That second condition found [a new bug](bugs/distant-storage-takes-few-writes.md) in the first 24 seeds.

Two bugs of 0.4.0 are planted again, and must be found: the window that never probes, and [queued checks that get no time](bugs/queued-checks-commit-nothing.md). The first draft missed the second. Its batches checked absent keys, which a server knows without asking storage.

It does not yet draw a stopped storage group, so it would not find [that one group had the others' writes refused](bugs/a-stopped-group-slows-a-whole-link.md). It counts by client, and not by group.
