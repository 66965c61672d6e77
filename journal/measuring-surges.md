# Measuring what applications do

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: the old product under the new benchmark, one run of each workload on an idle machine.

## The problem

The benchmark said that our p99 was half of the best peer's. With hundreds of clients, new hot keys, or spells of writes, it was 7 to 750 ms against memcached's 0.5 to 3.
The benchmark could not have shown that:

- It read through `readEach`, which only the benchmark called.
- Its traffic was steady, and a percentile over a minute hides a bad second.
- Hundreds of clients shared one JVM, so one collector pause stopped them all.
- With `--interface blocking`, we had 256 threads and the peers a pipeline. That alone was most of our "32 ms".
- Each system ran alone for minutes, so a change of the host looked like a change of ours.

## Decisions

**Surges follow the seed and the step's own clock.** With the wall clock, each system would have met other hot keys, and sizes that range from 1 to 200 KB would have decided the ratio.
Now every system in a round meets the same keys at the same second of its timed steps. The bands are wide and the seed is new by default, so that nothing can be fitted to them.

**Processes share the checker's ledger.** Several generators could already divide the keys, but then only a key's writer can tell that a read is stale, and four processes
would check a quarter of the reads. The ledger is only a few atomic numbers for each key and write, so we moved it into a file that all map. The rule is unchanged.
It lies in `/dev/shm` if there is room, because the kernel write-protects a page while it writes it back to a disk.

**Peers run in two forms.** Their best form stays, since a claim against a handicapped peer is worthless. The forms named `-alike` have our callers and our number of processes, and tell what a design costs.

**The worst second uses one set of histograms for each process.** One for each client and second would be 600 × 60 histograms of about 15 KB. Clients hand over their times 64 at a time.

**A burst bends time.** It shortens the gaps of any stream of operations, so it works on every workload and on traces, and writes surge with the reads.

**The scoreboard loads each system once,** and sets several groups of clients on it. Loading and warming up would otherwise take most of its time.

## The old tail

7c8a25b4 through `getAllAsync`, beside `memcached-alike`, with `--seed 1 --warm-up 12s --duration 20s --turns 2`. One run each, on 32 idle cores. Times are in ms.

| Workload | Query p99 | memcached's | Worst second | memcached's | Write p99 | Second rounds | Failed operations |
|---|---|---|---|---|---|---|---|
| `flash`, 10,000 objects, 4,000 queries/s | 56 | 0.91 | 123 | 7.0 | 61 | 3.3% | 112 |
| `revoke`, 20,000 objects, 8,000 queries/s | 9.1 | 0.62 | 21 | 2.1 | 30 | 0.8% | 8 |
| `contended`, 20,000 objects, 6,000 queries/s, with bursts | 1,120 | 31 | 1,570 | 58 | 2,010 | 25% | 2 |

No read was stale. The host stole 1.3% of the time in the last run, and 0.02% in the others. The median query took 0.3 to 0.4 ms on the first two, so the median would have shown nothing.
