# The baseline

The baseline is commit `d693291`: the first on which the demo, the crash tests and the benchmark all held.
Later speed is measured against it.

The benchmark itself first passed a little earlier, on `0f2064a`. These are that run's figures, from plain
`bin/rangefence bench catalog`: one run, 60 s for each step, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The baseline already has three small changes for speed: huge pages for entries, a reused buffer for each loop, and
hand-written codecs for reads. [figures-by-release.md](figures-by-release.md) has its own figures.

| Figure | `0f2064a` |
|---|---|
| Stale reads, errors | 0, 0 |
| Highest sustained load | 21,200 queries/s, with 1,720 writes/s and 3.0 GB/s read |
| Queries/s per core | 6,050 (1.81 client cores, 1.69 cache cores) |
| Storage, controllers | 4.76 cores, or 2.76 ms a write; 0.30 cores |
| Reads local, revalidated, sent whole | 55.8%, 0.7%, 43.4% |
| Cache servers' hit rate; storage reads per read | 95.7%; 0.0185 |
| Query p50, p99, p99.9 at 14,900 queries/s | 0.95, 22.7, 36.4 ms |
| Write p50, p99 | 4.7, 42.2 ms |
| Moves a minute; move p50, p99 | 500; 15.7, 52.5 ms |

The benchmark turned the clients' copies on, although the client's default was still to keep none. Ranges arrived cold.

What it told us: with 56% of the reads never leaving the client, we were still slower per core than Valkey, which
sends everything. Not moving the bytes was necessary, and far from enough.
