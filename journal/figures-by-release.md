# Figures, by release

**Partly not shipped.** What this entry says of commits after 7c8a25b4 describes the tree of 03daedd8, which was never released.

The docs hold the latest figures. This page keeps every run behind them, and those of earlier releases, so that a
change can be told from noise. The baseline is commit d693291.

## Release 0.3.0

Commit `d332cc65`, with the commands in [performance.md](../docs/performance.md). Each cell has all runs, in order, and none was left out.
No read was stale or wrong, and nothing failed while timed. The first table had one machine, and all others a second. Old and new alternated, and each run started afresh.
The peers ran with 0.3.0's runs. There is one seed, and the steps are short: a move p99 is about the slowest of 50 to 125 moves.

| `catalog`, plain | 0.3.0 | memcached | Valkey | The baseline |
|---|---|---|---|---|
| Queries/s per core | 5,020; 5,310; 5,200 | 6,540; 7,200; 7,670 | 6,140; 5,650; 5,300 | 4,750; 4,620; 5,390 |
| The same, with storage and controllers | 2,480; 2,660; 2,450 | | | 2,000; 2,000; 2,420 |
| Highest load, queries/s | 17,200; 17,900; 17,200 | 23,600; 25,800; 27,700 | 21,600; 19,800; 17,800 | 15,000; 14,400; 18,700 |
| Queries/s per core at the common load | 4,840; 5,080; 4,990 | 5,620; 5,970; 5,190 | 4,700; 4,890; 5,160 | 4,820; 4,950; 5,120 |
| Query p50, ms | 3.2; 1.1; 1.4 | 0.42; 0.35; 0.61 | 1.6; 0.71; 0.57 | 2.3; 1.2; 0.81 |
| Query p99, ms | 38; 20; 17 | 3.5; 1.7; 6.0 | 115; 15; 8.4 | 70; 75; 16 |
| Query p99.9, ms | 68; 48; 31 | 14; 4.8; 14 | 177; 30; 19 | 147; 130; 28 |
| The worst second's p99, ms | 52; 48; 28 | 9.0; 2.6; 11 | 177; 29; 19 | |
| Write p50, ms | 6.3; 3.2; 3.9 | 0.35; 0.29; 0.54 | 1.5; 0.62; 0.48 | 9.0; 6.4; 5.2 |
| Write p99, ms | 42; 33; 20 | 3.5; 1.6; 5.8 | 117; 14; 8.7 | 207; 202; 67 |
| Move p99, ms | 54; 95; 36 | | | 146; 109; 117 |
| Second rounds, % of queries | 0.11; 0.040; 0.060 | | | |
| Failed in loading and warm-up | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | |
| Write p99 in loading, ms | 436; 309; 358 | 37; 30; 33 | 31; 21; 33 | |
| Begun late, % of queries | 27; 14; 18 | 5.7; 3.1; 17 | 50; 19; 15 | |
| Time that the host stole, % | 0.034; 0.0030; 0.0060 | 0.0030; 0.0060; 0.26 | 0; 0.0030; 0.0030 | |
| Cores that clients used | 2.0; 2.0; 2.0 | 1.8; 1.8; 1.9 | 1.8; 1.9; 1.8 | 1.5; 1.6; 1.8 |
| Cores that cache servers used | 1.4; 1.4; 1.3 | 1.8; 1.7; 1.7 | 1.7; 1.6; 1.6 | 1.6; 1.5; 1.7 |

| `catalog`, on the loop | 0.3.0 | 0.2.0 |
|---|---|---|
| Queries/s per core | 7,430; 7,590; 8,110 | 8,340; 7,640; 9,790 |
| The same, with storage and controllers | 3,290; 3,770; 3,780 | 3,740; 3,350; 4,520 |
| Highest load, queries/s | 25,200; 25,700; 28,700 | 29,700; 27,700; 34,600 |
| Queries/s per core at the common load | 5,680; 5,760; 5,560 | 5,970; 5,610; 5,930 |
| Query p50, ms | 0.34; 0.30; 0.32 | 0.26; 0.34; 0.27 |
| Query p99, ms | 9.2; 5.2; 5.5 | 4.4; 9.2; 4.9 |
| Query p99.9, ms | 15; 12; 9.6 | 11; 16; 9.4 |
| The worst second's p99, ms | 13; 7.9; 8.5 | 8.9; 16; 7.6 |
| Write p50, ms | 2.4; 2.2; 2.4 | 2.2; 2.7; 2.1 |
| Write p99, ms | 13; 30; 9.7 | 9.0; 15; 8.3 |
| Move p99, ms | 25; 61; 24 | 19; 23; 14 |
| Second rounds, % of queries | 0.065; 0.035; 0.027 | 0.024; 0.045; 0.023 |
| Failed in loading and warm-up | 0; 0; 0 | 0; 0; 0 |
| Write p99 in loading, ms | 377; 276; 254 | 545; 473; 354 |
| Begun late, % of queries | 6.9; 2.5; 3.0 | 1.8; 5.1; 2.4 |
| Time that the host stole, % | 0.0090; 0.012; 0.028 | 0.0090; 0.065; 0.016 |
| Cores that clients used | 1.7; 1.8; 1.9 | 1.9; 1.9; 1.9 |
| Cores that cache servers used | 1.6; 1.6; 1.7 | 1.7; 1.7; 1.7 |

| `tables` | 0.3.0 | 0.2.0 |
|---|---|---|
| Queries/s per core | 14,300; 21,400 | 23,400; 20,900; 21,700 |
| The same, with storage and controllers | 8,170; 11,100 | 10,600; 10,200; 9,850 |
| Highest load, queries/s | 45,900; 71,300 | 85,500; 78,500; 78,600 |
| Queries/s per core at the common load | 14,000; 13,400 | 12,600; 13,500; 12,600 |
| Query p50, ms | 0.26; 0.31 | 0.22; 0.18; 0.22 |
| Query p99, ms | 45; 14 | 4.8; 3.9; 5.6 |
| Query p99.9, ms | 75; 28 | 12; 7.0; 11 |
| The worst second's p99, ms | 67; 25 | 8.6; 5.3; 7.5 |
| Write p50, ms | 2.4; 2.3 | 2.7; 2.2; 2.5 |
| Write p99, ms | 46; 19 | 12; 8.4; 16 |
| Move p99, ms | 29; 24 | 14; 14; 21 |
| Second rounds, % of queries | 1.7; 1.4 | 1.2; 1.0; 1.0 |
| Failed in loading and warm-up | 0; 0 | 0; 0; 0 |
| Write p99 in loading, ms | 285; 377 | 643; 512; 668 |
| Begun late, % of queries | 13; 10 | 2.2; 2.9; 2.8 |
| Time that the host stole, % | 0.015; 0.010 | 0.010; 0.0050; 0.010 |
| Cores that clients used | 1.9; 1.9 | 1.9; 2.0; 1.9 |
| Cores that cache servers used | 1.3; 1.4 | 1.8; 1.8; 1.7 |

| `flash` | 0.3.0 | 0.2.0 | memcached |
|---|---|---|---|
| Queries/s per core | 2,000; 1,800; 1,970 | 1,870; 2,040; 1,320 | 3,580; 3,430; 3,510 |
| The same, with storage and controllers | 986; 922; 1,000 | 967; 1,050; 629 | |
| Query p50, ms | 0.38; 0.41; 0.38 | 0.38; 0.35; 1.1 | 0.28; 0.29; 0.29 |
| Query p99, ms | 5.9; 9.5; 6.8 | 12; 6.2; 23 | 0.86; 0.81; 0.79 |
| Query p99.9, ms | 17; 25; 23 | 28; 23; 40 | 13; 4.1; 6.2 |
| The worst second's p99, ms | 17; 31; 21 | 26; 24; 35 | 4.0; 2.0; 1.6 |
| Write p50, ms | 3.4; 3.6; 3.2 | 3.2; 2.9; 4.2 | 0.23; 0.25; 0.24 |
| Write p99, ms | 11; 18; 11 | 15; 11; 41 | 0.70; 0.74; 0.76 |
| Move p99, ms | 30; 31; 25 | 24; 17; 47 | |
| Second rounds, % of queries | 1.5; 1.7; 1.7 | 1.7; 1.3; 3.9 | |
| Failed in loading and warm-up | 0; 0; 0 | 166; 60; 730 | 0; 0; 0 |
| Write p99 in loading, ms | 2,330; 877; 1,670 | failed; 2,670; failed | 455; 578; 373 |
| Begun late, % of queries | 2.4; 3.1; 2.8 | 3.2; 2.2; 3.2 | 0.37; 0.21; 0.24 |
| Time that the host stole, % | 0.014; 0.0080; 0.012 | 0.0080; 0.0040; 0.019 | 0.0040; 0.0040; 0.0060 |
| Cores that clients used | 1.1; 1.3; 1.2 | 1.3; 1.2; 1.4 | 0.69; 0.71; 0.70 |
| Cores that cache servers used | 0.88; 0.94; 0.84 | 0.83; 0.79; 1.7 | 0.42; 0.45; 0.44 |

| `revoke` | 0.3.0 | 0.2.0 | memcached |
|---|---|---|---|
| Queries/s per core | 3,350; 3,180; 3,420 | 3,190; 3,240; 3,120 | 6,180; 6,000; 6,290 |
| The same, with storage and controllers | 1,980; 1,890; 2,000 | 1,900; 1,910; 1,870 | |
| Query p50, ms | 0.27; 0.29; 0.26 | 0.30; 0.28; 0.30 | 0.20; 0.20; 0.19 |
| Query p99, ms | 3.5; 4.0; 3.4 | 5.6; 4.5; 4.5 | 0.45; 0.48; 0.45 |
| Query p99.9, ms | 10; 8.6; 6.8 | 22; 13; 12 | 2.4; 3.2; 2.7 |
| The worst second's p99, ms | 12; 8.3; 5.2 | 27; 11; 9.4 | 1.1; 2.2; 1.6 |
| Write p50, ms | 2.9; 3.2; 2.9 | 3.3; 3.2; 3.4 | 0.20; 0.20; 0.19 |
| Write p99, ms | 9.1; 10; 8.7 | 29; 15; 17 | 0.45; 0.48; 0.43 |
| Move p99, ms | 24; 24; 27 | 20; 22; 20 | |
| Second rounds, % of queries | 0.90; 0.96; 0.82 | 1.1; 0.95; 0.96 | |
| Failed in loading and warm-up | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Write p99 in loading, ms | 1,200; 1,290; 1,800 | 1,250; 1,640; 1,540 | 655; 557; 496 |
| Begun late, % of queries | 1.8; 3.1; 1.7 | 2.9; 2.0; 3.0 | 0.21; 0.22; 0.23 |
| Time that the host stole, % | 0.0060; 0.0060; 0.0040 | 0.010; 0.010; 0.017 | 0.0060; 0.0040; 0.0060 |
| Cores that clients used | 1.4; 1.5; 1.4 | 1.5; 1.5; 1.5 | 0.78; 0.82; 0.79 |
| Cores that cache servers used | 0.98; 1.0; 0.96 | 1.0; 0.99; 1.0 | 0.51; 0.51; 0.48 |

| `contended --burst` | 0.3.0 | 0.2.0 | memcached |
|---|---|---|---|
| Queries/s per core | 2,940; 3,090; 3,000 | 3,180; 2,950; 3,110 | 4,470; 4,590; 4,470 |
| The same, with storage and controllers | 1,470; 1,480; 1,470 | 1,560; 1,440; 1,480 | |
| Query p50, ms | 0.44; 0.38; 0.38 | 0.34; 0.41; 0.37 | 0.31; 0.29; 0.31 |
| Query p99, ms | 578; 169; 618 | 160; 191; 293 | 5.0; 3.2; 6.8 |
| Query p99.9, ms | 807; 268; 885 | 289; 342; 496 | 15; 13; 21 |
| The worst second's p99, ms | 766; 238; 856 | 295; 317; 469 | 8.6; 7.3; 15 |
| Write p50, ms | 3.4; 3.2; 3.2 | 3.0; 3.3; 3.2 | 0.23; 0.22; 0.23 |
| Write p99, ms | 688; 189; 668 | 216; 285; 387 | 5.2; 3.2; 7.3 |
| Move p99, ms | 199; 65; 176 | 62; 43; 30 | |
| Second rounds, % of queries | 15; 11; 13 | 9.3; 12; 12 | |
| Failed in loading and warm-up | 0; 0; 15 | 0; 0; 0 | 0; 0; 0 |
| Write p99 in loading, ms | 1,040; 1,060; 795 | 1,330; 1,380; 1,360 | 449; 360; 393 |
| Begun late, % of queries | 24; 18; 22 | 15; 20; 21 | 9.5; 5.3; 10 |
| Time that the host stole, % | 0.010; 0.0080; 0.015 | 0.0080; 0.010; 0.019 | 0.0040; 0.0040; 0.0020 |
| Cores that clients used | 1.2; 1.1; 1.1 | 1.1; 1.1; 1.1 | 0.93; 0.89; 0.92 |
| Cores that cache servers used | 1.1; 1.1; 1.1 | 1.1; 1.2; 1.1 | 0.60; 0.59; 0.60 |

- The plain API is far dearer than calls on the loop: 5,200 queries a core against 7,590, though on two machines. The former headline, 1.4 times memcached, was on the loop.
  The headline is now the plain figure, since that is what the first example in the manual does. 0.2.0's benchmark has no `--interface plain`, so we cannot say whether that path got slower.
- The peer is now `memcached`, one process with two threads. The next section has `memcached-alike`, whose p99 on `catalog` was no better.
- The baseline's benchmark has no figure with storage. We divided its queries by the sum of the four kinds of cores that it reports. Its CPUs waited 22 s for the host in its second run, and under 2 s in the others.
- The third run of `tables` on 0.3.0 was not started, for lack of time. Its clients took 5,900 and 5,790 bytes a query from the wire.
  At the highest load they used both their cores while the cache servers had room, and 10 to 13% of queries began late at the common load. We suspect the cost of expanding values in the client, and did not profile it.
  The [14% loss after a short warm-up](compressed-by-default.md) at a fixed load did not recur: at 40,000 queries/s the rate per core is no lower. The loss is in the highest load and the tail.
- The move p99 is worse than 0.2.0's beyond the ranges on `catalog`, `tables`, `revoke` and `contended`. A move now takes one more commit, but we have not shown that this is the cause.
- Neither release kept the query p99 under 100 ms in any run of `contended --burst`. One run of 0.3.0 had 15 failures while it was set up.
- 0.2.0 did not collapse on `flash` or `revoke` as it did in the next section's third round, and its p99 on `flash` was 6 to 23 ms where it had been 69 and more. So the clear gain on `flash` that we reported did not reproduce.

## Earlier commits of 0.3.0

The commands were those of the section above, with `--against memcached-alike`, calls on the loop, and a `--duration` of 15 s for `catalog` and 20 s for the others. Each cell has all runs, in order, and none was left out. No read was stale or wrong.
`catalog` ran on commit `38da2f87`, and the other workloads on `9f4461b0`, on a second machine. The changes to servers' memory after that were not timed.

"0.2.0" is the product of `7c8a25b4` under the new workloads and the new way of reading. Its benchmark lacks only what came later, chiefly for the roofline.
Old and new alternated, and each run started afresh. memcached ran straight after each run of 0.3.0. Nobody had tuned to seed 27, but it is only one seed.

| `catalog` | 0.3.0 | 0.2.0 | memcached |
|---|---|---|---|
| Queries/s per core | 8,980; 9,720; 7,600 | 9,070; 7,660; 9,280 | 6,230; 7,400; 6,620 |
| The same, with storage and controllers | 4,180; 4,340; 3,740 | 4,180; 3,850; 4,370 | |
| Highest load, queries/s | 31,500; 35,100; 24,500 | 32,100; 25,700; 31,700 | 20,800; 25,700; 23,100 |
| Queries/s per core at the common load | 6,560; 5,970; 5,960 | 6,220; 6,190; 6,380 | 5,350; 5,090; 5,190 |
| Query p50, ms | 0.21; 0.26; 0.27 | 0.24; 0.24; 0.23 | 0.48; 0.59; 0.49 |
| Query p99, ms | 3.1; 3.4; 9.5 | 4.2; 3.6; 2.7 | 5.2; 6.8; 3.1 |
| Query p99.9, ms | 12; 8.5; 29 | 9.2; 9.3; 7.6 | 14; 15; 7.2 |
| The worst second's p99, ms | 12; 6.8; 33 | 6.8; 5.6; 7.1 | 17; 15; 7.2 |
| Second rounds, % of queries | 0.03; 0.03; 0.03 | 0.02; 0.02; 0.02 | |
| Write p50, ms | 1.8; 2.0; 2.1 | 1.7; 2.0; 1.8 | 0.39; 0.48; 0.39 |
| Write p99, ms | 7.9; 6.7; 12 | 7.0; 7.3; 7.5 | 5.0; 6.5; 2.7 |
| Move p99, ms | 22; 20; 23 | 12; 15; 13 | |
| Write p99 in loading, ms | 311; 352; 344 | 399; 234; 239 | 31; 34; 39 |
| Begun late, % of queries | 1.6; 1.7; 3.2 | 2.5; 1.8; 1.2 | 11; 16; 9.2 |

| `flash` | 0.3.0 | 0.2.0 | memcached |
|---|---|---|---|
| Query p50, ms | 0.32; 0.35; 0.38 | 0.42; 1.1; 2.9 | 0.27; 0.29; 0.27 |
| Query p99, ms | 4.7; 5.8; 9.5 | 82; 69; failed | 0.69; 0.77; 0.72 |
| Query p99.9, ms | 28; 19; 28 | 174; 152; failed | 1.9; 3.1; 2.5 |
| The worst second's p99, ms | 29; 20; 25 | 201; 163; failed | 0.97; 2.0; 0.95 |
| Write p50, ms | 2.6; 2.9; 3.3 | 3.5; 4.3; 7.5 | 0.20; 0.23; 0.21 |
| Write p99, ms | 9.0; 10; 15 | 93; 103; failed | 0.50; 0.57; 0.55 |
| Move p99, ms | 26; 27; 46 | 93; 51; 1,790 | |
| Second rounds, % of queries | 1.2; 1.3; 1.5 | 2.5; 4.6; 26 | |
| Failed while timed | 0; 0; 0 | 0; 0; 7,255 | 0; 0; 0 |
| Failed in loading and warm-up | 1,644; 2,417; 1,430 | 558; 3; 37 | 0; 0; 0 |
| Queries/s per core | 2,130; 1,980; 1,880 | 1,700; 1,310; 881 | 3,370; 3,140; 3,270 |
| The same, with storage and controllers | 1,110; 1,040; 951 | 905; 543; 460 | |
| Begun late, % of queries | 2.0; 2.5; 3.5 | 4.5; 2.8; 28 | 0.10; 0.12; 0.13 |
| Time that the host stole, % | 0.0062; 0.0062; 0.020 | 0.014; 0.020; 0.051 | 0.0031; 0.0078; 0.0031 |

| `revoke` | 0.3.0 | 0.2.0 | memcached | 0.3.0 with `--copies none` |
|---|---|---|---|---|
| Query p50, ms | 0.28; 0.27; 0.30 | 0.29; 0.30; 74 | 0.20; 0.24; 0.21 | 0.28; 0.32; 0.28 |
| Query p99, ms | 4.5; 4.6; 5.1 | 4.5; 11; failed | 0.48; 0.53; 0.47 | 3.4; 3.4; 9.2 |
| Query p99.9, ms | 11; 8.9; 10 | 10; 28; failed | 2.4; 2.4; 2.5 | 6.7; 10; 101 |
| The worst second's p99, ms | 19; 7.8; 9.7 | 9.6; 37; failed | 1.7; 1.2; 1.7 | 6.4; 12; 129 |
| Write p50, ms | 2.6; 2.8; 3.1 | 3.3; 2.6; 2,820 | 0.17; 0.21; 0.20 | 2.9; 3.1; 3.1 |
| Write p99, ms | 9.1; 9.3; 13 | 15; 34; failed | 0.38; 0.46; 0.44 | 9.2; 10; 117 |
| Move p99, ms | 31; 27; 39 | 21; 37; 1,500 | | 28; 23; 33 |
| Second rounds, % of queries | 0.76; 0.77; 0.98 | 0.92; 1.2; 40 | | 0.82; 0.88; 1.3 |
| Failed while timed | 0; 0; 0 | 0; 0; 47,614 | 0; 0; 0 | 0; 0; 0 |
| Failed in loading and warm-up | 41; 6; 3 | 115; 19; 3,348 | 0; 0; 0 | 37; 997; 120 |
| Queries/s per core | 3,260; 3,340; 3,080 | 3,240; 3,150; 1,260 | 5,330; 4,560; 4,930 | 3,450; 3,090; 3,380 |
| The same, with storage and controllers | 2,060; 1,990; 1,860 | 1,890; 1,810; 832 | | 2,010; 1,860; 1,960 |
| Begun late, % of queries | 2.9; 3.0; 2.7 | 1.7; 1.4; 77 | 0.16; 0.20; 0.17 | 1.1; 1.6; 2.4 |
| Time that the host stole, % | 0.0094; 0.0063; 0.017 | 0.0094; 0.0078; 0.26 | 0.0047; 0.011; 0.0063 | 0.014; 0.094; 0.0094 |

| `contended --burst` | 0.3.0 | 0.2.0 | memcached |
|---|---|---|---|
| Query p50, ms | 0.37; 0.32; 0.78 | 0.39; 0.32; 0.46 | 0.30; 0.29; 0.34 |
| Query p99, ms | 148; 32; 1,340 | 1,920; 82; 1,280 | 3.6; 3.3; 16 |
| Query p99.9, ms | 334; 70; 1,840 | 2,720; 167; 1,640 | 7.9; 8.1; 59 |
| The worst second's p99, ms | 328; 69; 1,830 | 2,690; 180; 1,630 | 7.2; 5.1; 56 |
| Write p50, ms | 3.0; 2.8; 4.6 | 3.1; 2.7; 3.7 | 0.22; 0.21; 0.25 |
| Write p99, ms | 228; 127; 1,620 | 2,560; 144; 1,430 | 3.7; 3.3; 15 |
| Move p99, ms | 57; 30; 251 | 243; 26; 264 | |
| Second rounds, % of queries | 11; 7.5; 18 | 19; 8.4; 17 | |
| Failed while timed | 0; 0; 0 | 47; 0; 0 | 0; 0; 0 |
| Failed in loading and warm-up | 0; 0; 0 | 0; 0; 1,170 | 0; 0; 0 |
| Queries/s per core | 3,090; 3,220; 2,640 | 3,000; 3,320; 2,920 | 4,100; 4,110; 3,810 |
| The same, with storage and controllers | 1,490; 1,540; 1,310 | 1,540; 1,610; 1,380 | |
| Begun late, % of queries | 16; 6.3; 31 | 25; 13; 24 | 6.9; 7.0; 13 |
| Time that the host stole, % | 0.013; 0.0078; 0.21 | 0.0062; 0.0062; 0.019 | 0.0031; 0.0031; 0.0062 |

The shares of 0.3.0's queries that were slow, in percent, by [where their time went](../docs/internals/advanced.md#slow-queries). Misses were under 0.01%.

| | Client | Server | Reply | Write | Ownership | Second round |
|---|---|---|---|---|---|---|
| `catalog` | 0.06; 0.08; 0.27 | 2.0; 4.2; 4.9 | 1.6; 2.5; 4.2 | 0.05; 0.04; 0.05 | 0.05; 0.08; 0.06 | under 0.01 |
| `flash` | 0.13; 0.14; 0.26 | 3.8; 4.9; 6.9 | 2.3; 3.0; 4.5 | 2.2; 2.2; 2.6 | 0.01; 0.01; 0 | 0.25; 0.21; 0.24 |
| `revoke` | 0.12; 0.14; 0.19 | 5.7; 6.0; 8.6 | 2.5; 2.0; 2.5 | 1.2; 1.4; 1.6 | 0.01; 0; 0.02 | 0.17; 0.18; 0.17 |
| `contended --burst` | 3.5; 1.5; 9.9 | 10; 9.8; 14 | 9.1; 4.3; 15 | 6.4; 7.0; 6.5 | 0.15; 0.10; 0.45 | 3.8; 1.9; 6.8 |

- Two things got worse, in every run, and we have not traced why: the move p99 on `catalog`, and the failures in setting up `flash`.
- On the second machine, the third round had the worst p99 in most rows, so the machine probably had a part in it.
  That is when 0.2.0 collapsed on `flash` and `revoke`. Judge the gain by its first two runs too.
- In the third run of `catalog`, 0.3.0 did not sustain the load that its search ended on. That rate stands.
- On `catalog` the common load is 70% of memcached's highest and half of Rangefence's, and memcached's generator began many queries late. Its p99 was about 1 ms in earlier releases' runs,
  so we do not claim to have the lower p99.
- On `revoke`, the median p99 with copies is a third above that without, where the aim is at most a fifth. The ranges overlap.
- Valkey, the baseline, the other five workloads, blocking calls, the gateway and TLS were not measured again.

## Release 0.2.0

Commit `adeb2798`. Each cell has all runs, in order. No read was stale or wrong. The runs beside the peers had a machine with 8 cores, and were
`bench WORKLOAD --duration 20s --against valkey,memcached --without valkey-tracking`, with `--objects 100000` for `catalog` and `contended`.
Those beside earlier commits had 32 cores, and were `bench catalog --objects 40000 --duration 15s --common-load 16000`; at `--rate 16000` they had `--warm-up 25s`.
TLS was timed with that command on 8 cores, and the small cache with `catalog --objects 40000 --rate 4000 --cache-share 0.33 --warm-up 25s --duration 25s`.
A storage read's p99 was 2.5 ms (2.3 to 3.3) in `bench storage --keys 40000 --writes-per-second 320 --reads-per-second 2000 --round 15s`.
The later commits change two numeric types in the product, and some runs on 32 cores had them.

| Queries/s per core | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 8,620; 10,100; 9,540 | 6,280; 5,960; 6,760 | 6,590; 6,710; 7,710 |
| `permissions` | 242,000; 130,000; 113,000 | 151,000; 117,000; 112,000 | 39,700; 29,400; 39,600 |
| `tables` | 24,600; 27,300; 18,500 | 17,100; 19,900; 21,300 | 20,400; 32,700; 14,400 |
| `crowd` | 12,600; 17,100; 25,100 | 10,100; 12,300; 13,100 | 11,200; 11,000; 11,800 |
| `contended` | 5,230; 4,860; 5,590 | 6,030; 6,060; 6,500 | 5,690; 5,650; 6,990 |
| `catalog`, blocking | 4,930; 4,790; 5,600 | 5,510; 5,880; 5,640 | 5,380; 5,830; 7,550 |
| `catalog`, gateway | 3,740; 4,170; 4,290 | 5,040; 5,770; 6,070 | 6,980; 5,190; 8,030 |

| Queries/s per core at the common load | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 6,000; 6,210; 7,040 | 5,050; 5,200; 5,790 | 5,720; 6,000; 6,950 |
| `permissions` | 131,000; 94,300; 95,300 | 107,000; 81,000; 79,600 | 17,600; 31,400; 14,500 |
| `tables` | 14,600; 16,500; 13,900 | 13,200; 14,800; 15,400 | 14,000; 17,700; 14,100 |
| `crowd` | 7,750; 9,760; 10,200 | 8,160; 9,410; 10,300 | 9,870; 10,400; 9,760 |
| `contended` | 4,770; 4,740; 5,040 | 5,250; 5,070; 5,110 | 5,120; 5,810; 5,320 |
| `catalog`, blocking | 4,220; 4,800; 4,840 | 4,570; 4,720; 4,770 | 4,610; 5,090; 7,040 |
| `catalog`, gateway | 3,410; 3,890; 4,410 | 4,190; 4,730; 4,840 | 4,440; 4,950; 6,440 |

| Query p99 at the common load, ms | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 5.3; 2.7; 2.4 | 25; 7.4; 8.0 | 1.8; 1.2; 1.0 |
| `permissions` | 2.5; 20; 48 | 1.9; 1.5; 1.9 | overloaded |
| `tables` | 7.6; 2.8; 89 | 3.0; 3.7; 1.8 | 1.4; 0.76; 44 |
| `crowd` | 5.3; 15; 40 | 21; 61; 16 | 8.0; 18; 22 |
| `contended` | 45; 26; 16 | 30; 14; 26 | 7.3; 3.1; 4.0 |
| `catalog`, blocking | 53; 26; 32 | 5.0; 19; 8.8 | 13; 2.3; 0.63 |
| `catalog`, gateway | 14; 103; 13 | 8.3; 10; 22 | 2.4; 3.1; 1.0 |

| Rangefence | Highest load, queries/s | Common load | Write p50, ms | Write p99, ms | Move p99, ms | Failed in set-up |
|---|---|---|---|---|---|---|
| `catalog` | 30,200; 36,900; 33,300 | 15,400; 14,400; 16,600 | 3.9; 2.7; 2.1 | 22; 14; 9.7 | 39; 25; 19 | 87; 11; 4.0 |
| `permissions` | 714,000; 420,000; 352,000 | 403,000; 294,000; 288,000 | 1.4; 3.2; 4.3 | 8.0; 30; 65 | 13; 26; 36 | 0; 0; 0 |
| `tables` | 91,700; 100,000; 70,100 | 42,800; 48,900; 50,900 | 4.6; 2.6; 34 | 35; 13; 297 | 70; 30; 154 | 0; 0; 0 |
| `crowd` | 44,600; 65,100; 95,300 | 21,800; 28,700; 29,100 | 2.6; 2.5; 2.1 | 11; 20; 44 | 21; 31; 40 | 30; 312; 115 |
| `contended` | 17,900; 16,700; 19,000 | 15,100; 14,900; 14,700 | 3.8; 3.5; 2.7 | 116; 99; 93 | 40; 28; 35 | 2,510; 1,860; 1,720 |
| `catalog`, blocking | 15,100; 14,300; 16,600 | 12,800; 14,100; 13,800 | 14; 11; 7.3 | 65; 36; 38 | 59; 39; 40 | 0; 26; 0 |
| `catalog`, gateway | 13,900; 15,100; 15,000 | 11,900; 14,400; 14,900 | 7.5; 12; 6.6 | 27; 111; 31 | 75; 36; 45 | 0; 0; 0 |

| Commit | Queries/s per core | Query p99, ms | Write p50, ms | Write p99, ms | Move p99, ms |
|---|---|---|---|---|---|
| `3da36f2` | 8,640; 8,460; 10,100 | 4.5; 6.0; 6.5 | 4.4; 4.2; 4.5 | 14; 16; 17 | 22; 25; 23 |
| This commit, beside it | 9,700; 10,700; 8,620 | 1.2; 1.0; 1.2 | 1.9; 1.7; 1.8 | 5.7; 4.5; 5.6 | 12; 12; 15 |
| `d693291`, the baseline | 5,220; 6,240; 6,150 | 9.5; 7.5; 7.3 | 3.9; 3.2; 3.2 | 340; 36; 38 | 362; 34; 56 |
| This commit, beside it | 9,120; 8,800; 10,500 | 1.3; 1.5; 1.2 | 1.8; 2.0; 2.0 | 5.3; 5.6; 15 | 12; 15; 15 |

| At `--rate 16000`, ms | `3da36f2` | This commit |
|---|---|---|
| `hot-key`: that key's read p99 | 7.1; 6.6; 6.6 | 2.3; 2.0; 1.9 |
| `catalog`: query p99 | 9.7; 11; 10 | 4.0; 2.1; 1.9 |
| The same, with `--moves-per-minute 0` | 8.1; 9.2; 5.2 | 1.1; 1.2; 1.3 |

With a cache of a third of the data, the query p99 was 5.9; 13; 23 ms. Without TLS the rate per core was 6,890; 9,360; 11,400, and with it 5,950; 6,260; 7,810. The first run without TLS had a p99 of 111 ms. Slow syncs were not timed again.

- Steps took 20 s, for 60 s in the next section. So the common load comes sooner after the start, which may cost our p99 more than the peers'.
- `permissions` had a p99 of 20 and 48 ms in two runs, which is far worse than any run of 2a8e82f7. We did not find out why. Readers now [gather queries](fewer-messages.md) there.
- Setting up `catalog` now has failures, where it had none. We suspect [the pacing of writes](pacing-a-surplus.md).
- A peer did not sustain the load that its search ended on in four cases: Valkey in the third run of `tables` and the last two of `crowd`, and memcached in the last of `crowd`. Those rates stand.

## The commit 2a8e82f7 of 0.2.0

Commit `2a8e82f7`, with the same method but steps of 60 s. Each cell has all runs, in order, and none was left out. No read was stale or wrong.

| Queries/s per core | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 8,580; 9,720; 11,500 | 6,080; 6,470; 8,240 | 7,280; 6,800; 9,290 |
| `permissions` | 94,100; 93,600; 105,000 | 86,400; 103,000; 105,000 | 31,900; 33,600; 23,200 |
| `tables` | 21,900; 14,900; 22,400 | 18,800; 18,600; 22,000 | 19,200; 14,600; 29,600 |
| `crowd` | 23,500; 21,400; 37,500 | 12,000; 11,900; 29,500 | 13,500; 15,200; 16,200 |
| `contended` | 4,980; 3,790; 4,210 | 5,760; 4,780; 5,120 | 6,250; 5,030; 6,090 |
| `catalog`, blocking | 5,980; 5,100; 7,590 | 6,700; 6,710; 5,820 | 6,440; 7,590; 7,540 |
| `catalog`, gateway | 3,850; 3,910; 3,960 | 5,380; 5,270; 5,340 | 6,570; 6,940; 5,560 |

| Queries/s per core at the common load | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 5,980; 6,290; 7,370 | 5,510; 5,210; 6,900 | 5,590; 6,280; 8,290 |
| `permissions` | 58,800; 70,700; 72,000 | 60,200; 72,500; 74,100 | 37,300; 31,000; 10,700 |
| `tables` | 14,800; 14,900; 18,500 | 13,700; 13,700; 16,200 | 14,800; 14,700; 19,300 |
| `crowd` | 10,500; 9,900; 19,500 | 9,810; 9,200; 22,100 | 10,600; 10,500; 22,000 |
| `contended` | 4,560; 3,910; 4,130 | 4,910; 3,880; 4,420 | 5,260; 4,230; 5,420 |
| `catalog`, blocking | 5,350; 5,430; 5,230 | 5,280; 5,520; 5,650 | 5,900; 5,370; 6,370 |
| `catalog`, gateway | 3,450; 3,470; 3,310 | 4,720; 4,520; 4,370 | 5,840; 4,850; 5,150 |

| Query p99 at the common load, ms | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 2.1; 2.1; 2.4 | 3.0; 13; 4.4 | 2.3; 1.0; 0.71 |
| `permissions` | 5.2; 7.5; 3.0 | 1.5; 2.8; 1.4 | overloaded |
| `tables` | 3.7; 7.3; 3.4 | 5.3; 8.3; 2.1 | 1.7; 403; 0.63 |
| `crowd` | 5.3; 3.9; 44 | 11; 18; 1,020 | 4.9; 5.7; 73 |
| `contended` | 22; 1,280; 43 | 15; 38; 23 | 4.9; 5.6; 2.0 |
| `catalog`, blocking | 47; 20; 13 | 14; 6.7; 4.3 | 1.7; 2.1; 0.84 |
| `catalog`, gateway | 87; 29; 48 | 8.7; 77; 7.9 | 1.8; 1.8; 1.7 |

| Rangefence | Highest load, queries/s | Common load | Write p50, ms | Write p99, ms | Move p99, ms | Failed in set-up |
|---|---|---|---|---|---|---|
| `catalog` | 27,600; 33,800; 39,500 | 12,300; 14,300; 18,000 | 2.4; 2.5; 2.8 | 12; 13; 15 | 22; 27; 28 | 0; 0; 0 |
| `permissions` | 335,000; 335,000; 382,000 | 220,000; 269,000; 267,000 | 4.4; 4.4; 2.7 | 23; 27; 15 | 35; 37; 39 | 0; 0; 0 |
| `tables` | 79,000; 50,200; 74,000 | 47,300; 46,700; 54,200 | 3.5; 4.2; 2.0 | 20; 29; 15 | 31; 36; 24 | 0; 0; 0 |
| `crowd` | 86,100; 79,600; 139,000 | 26,200; 25,600; 70,600 | 1.8; 2.0; 2.5 | 8.3; 7.5; 45 | 16; 18; 34 | 9; 15; 0 |
| `contended` | 15,000; 11,600; 12,800 | 12,800; 11,600; 11,700 | 3.4; 4.5; 4.0 | 68; 1,380; 109 | 40; 172; 45 | 874; 2,790; 1,637 |
| `catalog`, blocking | 18,200; 14,900; 23,200 | 15,200; 13,500; 12,900 | 9.3; 4.4; 3.1 | 54; 40; 19 | 53; 46; 27 | 0; 0; 0 |
| `catalog`, gateway | 13,100; 13,600; 13,500 | 12,100; 11,700; 11,200 | 13; 7.8; 7.2 | 103; 71; 58 | 72; 72; 40 | 0; 0; 0 |

- In the second run of `contended`, Rangefence sustained 11,600 queries/s for one minute and not for a later one. It shed writes, and 43 operations failed.
- In seven runs a peer's search ended on a load that it did not sustain, and that rate stands: Valkey's first and third beside blocking calls and its third on `crowd`, where 758 operations failed;
  memcached's second on `tables` and beside blocking calls, and its second and third beside the gateway. memcached failed 186 and 261 operations while `crowd` was set up.
- In the third run of `crowd` the machine was far faster during Valkey's turn, which set a common load above the highest that memcached sustained.

### Against the targets

Ratios are of medians, to the best peer.

| Case | Rate per core | Target | Query p99, ours and the best peer's, ms | Target |
|---|---|---|---|---|
| `catalog` | 1.33x; 1.00x at the common load | 2x; 1.25x: missed | 2.1 and 1.0 | half: missed |
| `permissions` | 0.92x | 2x: missed | 5.2 and 1.5 | no worse: missed |
| `tables` | 1.14x | 1.2x: missed | 3.7 and 1.7 | plus 1 ms: missed |
| `crowd` | 1.54x | 1.2x: met | 5.3 and 5.7 | plus 1 ms: met |
| `contended` | 0.69x | 1.2x: missed | 43 and 4.9 | plus 1 ms: missed |
| `catalog`, blocking | 0.79x | 1.3x: missed | 20 and 1.7 | no worse: missed |
| `catalog`, gateway | 0.59x | 1x: missed | 48 and 1.8 | 1.5x: missed |

The aims for the hot key (2 ms), a write (1.5 ms, and 5 at p99), a move (10 ms), moves' effect on the query p99 (20%) and TLS (20%) are all missed, by the medians.
The small cache's aim is relative to a storage read's p99, which the benchmark does not report. [a-miss-without-a-quorum.md](a-miss-without-a-quorum.md) timed both on an earlier commit.

### Why most ratios are below those of 8c0df3e8

We do not know. That commit had 1.55 times the best peer on `catalog` and 1.38 on `permissions`, and its figures are [below](#an-earlier-commit-of-020). The peers have not changed,
and now had about half to two thirds of their rates of then, so the hosts were slower. Our test with over 200 further virtual machines ran during the first two rounds of runs, perhaps on the same hosts.
We did not run the two commits in turn, so these figures neither show nor rule out a loss. Against 3da36f2, that commit gained 13% and this one 11%.
[a-flat-server.md](a-flat-server.md) ran the code before and after most of these changes side by side: level on `catalog`, and a fifth faster on `permissions`.

### Did the flat paths make it slower?

The ratios to the peers were lower at 2a8e82f7 than at 8c0df3e8, but the hosts were busier too. So a955ac1f, which is from before those paths, ran in turn with 2a8e82f7: three pairs on each of three machines
for each workload, with `--duration 8s --warm-up 25s`. Each ran its own benchmark, and nothing was stale. A bar separates the machines.

| | Thousand queries/s per core | Median | Query p99, ms | Median |
|---|---|---|---|---|
| `catalog --objects 60000 --common-load 16000`, before | 10.1; 11.5; 12.9 \| 13.0; 11.4; 10.0 \| 9.5; 11.1; 9.1 | 11.1 | 3.7; 3.7; 3.6 \| 1.6; 3.2; 1.6 \| 2.7; 4.1; 23 | 3.6 |
| ... after | 12.3; 11.3; 13.3 \| 12.3; 11.9; 15.7 \| 10.0; 9.1; 9.7 | 11.9 | 32; 1.8; 2.2 \| 1.3; 2.1; 0.8 \| 1.3; 3.3; 2.6 | 2.1 |
| `permissions --objects 1000000 --common-load 150000`, before | 137; 144; 213 \| 109; 101; 106 \| 112; 113; 113 | 113 | 5.6; 3.6; 4.1 \| 10; 16; 5.4 \| 3.4; 5.5; 5.5 | 5.5 |
| ... after | 163; 144; 187 \| 103; 84; 105 \| 108; 122; 92 | 108 | 1.8; 2.4; 1.0 \| 28; 3.0; 4.9 \| 2.2; 2.4; 1.8 | 2.4 |

The rates are the same within the noise, so the lower ratios are most likely the hosts'. The p99 is lower in 16 pairs of 18, and far worse in two. The older commit failed 3,099 and 5,649 operations in two runs of `permissions`.

### What changed in the benchmark

These changes came after a955ac1f. The workloads, the checker and the peers' settings are the same.

| Change | Whom it affects |
|---|---|
| The client's JVM has `-XX:MaxTenuringThreshold=1` | Rangefence alone. An application gets this only by setting it |
| The queries that are due start in one `readEach` | Rangefence. The peers were already read in batches |
| The `bench` process keeps off the measured cores | All, but mostly Rangefence, whose moves it asks for |
| A gateway may use all four measured cores, not only the clients' two | The gateway's row, which now carries the common load. Its CPU counts as before |
| `--interface blocking` has a pool of 256 callers, in place of one for each client | That row, which cannot be compared with the earlier one. The old form is `serial` |

The cache servers' lower inlining limits and their choice of cores are the product's own defaults. The benchmarks of 3da36f2 and d693291 have none of these changes, and pick other cores.

### Against 3da36f2 and the baseline

`bench catalog --objects 40000 --duration 15s --common-load 16000`. Each pair ran in turn, on a machine with 32 cores. Nothing failed.

| Commit | Queries/s per core | ... at the common load | Query p99, ms | Write p50, ms | Write p99, ms | Move p99, ms |
|---|---|---|---|---|---|---|
| 3da36f2 | 8,610; 9,380; 7,440 | 6,210; 6,180; 6,370 | 7.9; 5.7; 3.1 | 4.3; 4.3; 4.1 | 21; 18; 10 | 24; 27; 20 |
| 2a8e82f7, beside it | 8,010; 10,800; 9,530 | 5,870; 6,330; 6,710 | 88; 2.6; 0.66 | 2.1; 1.9; 1.8 | 63; 6.2; 5.5 | 54; 16; 17 |
| d693291 | 5,850; 6,750; 6,880 | 5,890; 5,790; 5,640 | 5.3; 13; 12 | 2.7; 4.0; 3.8 | 25; 266; 43 | 36; 289; 73 |
| 2a8e82f7, beside it | 10,400; 10,300; 11,300 | 6,130; 6,130; 6,530 | 1.6; 1.6; 0.89 | 2.1; 2.1; 1.8 | 5.6; 10; 5.0 | 21; 16; 14 |

The rate is 1.11 times that of 3da36f2, with ranges that overlap, and 1.54 times the baseline's. The median write takes half the time. The first run's p99 of 88 ms is unexplained.

### The shorter runs

They have 40,000 objects and `--rate 16000 --warm-up 25s --duration 25s`, or a rate of 4,000 for the small cache. Rows with the same letter shared a machine with 8 cores, and took turns.
A preloaded library slowed each `fsync` and `fdatasync`, from the middle of the warm-up. A row with fewer than three runs ran out of time. The third search with TLS ended on a load that was not sustained.

| At a fixed load | The hot key's p99, ms | Query p99, ms | Write p50, ms | Write p99, ms | Move p99, ms |
|---|---|---|---|---|---|
| `hot-key` (a) | 2.3; 2.1; 3.4 | 2.2; 2.0; 3.2 | 2.1; 2.1; 2.5 | 8.4; 7.4; 17 | 20; 20; 30 |
| ... with slow syncs (a) | 1.8; 3.3; 3.8 | 1.9; 3.2; 3.9 | 49; 48; 50 | 83; 84; 85 | 112; 105; 137 |
| ... with slow syncs (b) | 3.6; 4.6; 6.0 | 3.6; 4.4; 5.7 | 49; 49; 49 | 85; 86; 86 | 142; 114; 131 |
| `catalog` (c) |  | 3.6; 3.3; 3.3 | 2.8; 2.5; 2.4 | 18; 18; 23 | 44; 41; 41 |
| ... without moves (c) |  | 3.1; 2.3; 1.5 | 3.2; 2.4; 2.0 | 21; 15; 14 |  |
| `catalog` (d) |  | 4.2; 2.8 | 3.1; 2.3 | 22; 22 | 42; 45 |
| ... without moves (d) |  | 1.4; 3.2 | 1.9; 1.5 | 9.0; 15 |  |
| A third of the data (e) |  | 3.6; 3.8; 3.8 | 2.0; 2.1; 1.9 | 6.7; 8.3; 6.8 | 22; 25; 24 |
| A third of the data (f) |  | 30; 14; 14 | 4.6; 5.0; 4.8 | 41; 33; 35 | 94; 78; 74 |

| With a search, and then at 16,000 | Queries/s per core | ... at the common load | Query p99, ms | Write p50, ms | Write p99, ms | Move p99, ms |
|---|---|---|---|---|---|---|
| `catalog` (g) | 8,730; 9,550; 9,540 | 6,800; 6,850; 7,150 | 7.1; 1.9; 1.2 | 2.3; 2.6; 1.7 | 17; 14; 7.0 | 40; 31; 23 |
| ... with TLS (g) | 6,230; 6,550; 7,710 | 5,090; 5,690; 5,010 | 13; 4.6; 199 | 5.2; 3.2; 4.5 | 28; 15; 59 | 46; 36; 61 |
| ... without moves, afterwards (g) | 10,500; 9,430 | 7,210; 6,850 | 3.0; 3.7 | 2.2; 3.4 | 9.5; 19 |  |
| `--interface serial`, 100,000 objects (h) | 7,370; 6,450 | 6,130; 6,080 | 8.3; 10 | 3.1; 3.4 | 22; 24 | 37; 47 |
| memcached beside it (h) | 6,040; 10,000 | 6,300; 7,200 | 1.6; 1.1 | 0.23; 0.18 | 1.4; 1.0 |  |

## An earlier commit of 0.2.0

Commit `8c0df3e8`, with the same method as above. Each cell has all three runs, in order. No read was stale.

| Queries/s per core | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 21,300; 22,000; 19,000 | 12,900; 11,800; 12,900 | 13,700; 13,500; 14,200 |
| `permissions` | 286,000; 229,000; 239,000 | 152,000; 173,000; 179,000 | 52,000; 51,400; 48,300 |
| `tables` | 36,600; 33,600; 38,900 | 29,700; 28,300; 28,600 | 35,200; 32,900; 33,100 |
| `crowd` | 41,800; 47,100; 37,100 | 17,300; 19,100; 19,200 | 23,900; 21,300; 20,000 |
| `contended` | 7,200; 7,470; 7,020 | 7,390; 8,580; 9,200 | 10,300; 10,400; 9,270 |
| `catalog`, blocking | 10,800; 10,200; 10,200 | 11,300; 11,500; 10,500 | 11,500; 11,500; 11,800 |
| `catalog`, gateway | 7,260; 6,460; 5,830 | 12,100; 12,000; 9,870 | 13,200; 12,000; 11,900 |

| Query p99 at the common load, ms | Rangefence | Valkey | memcached |
|---|---|---|---|
| `catalog` | 1.6; 1.3; 1.4 | 2.0; 1.5; 143 | 0.8; 0.6; 1.0 |
| `permissions` | 7.6; 10; 11 | 1.0; 1.2; 1.2 | overloaded |
| `tables` | 3.0; 2.5; 2.7 | 1.3; 1.3; 1.5 | 0.8; 0.8; 1.0 |
| `crowd` | 2.8; 4.9; 4.1 | 9.0; 3.5; 26 | 0.7; 6.7; 0.9 |
| `contended` | 57; 75; 88 | 5.0; 15; 9.2 | 0.7; 2.2; 3.0 |
| `catalog`, blocking | 12; 14; 8.3 | 2.0; 4.1; 2.0 | 1.1; 1.3; 0.7 |
| `catalog`, gateway | overloaded | 3.4; 3.7; 2.0 | 1.2; 1.0; 0.8 |

| Common load, queries/s | Runs |
|---|---|
| `catalog` | 31,400; 27,200; 31,600 |
| `permissions` | 401,000; 447,000; 470,000 |
| `tables` | 75,900; 70,300; 72,600 |
| `crowd` | 35,900; 40,100; 41,600 |
| `contended` | 17,200; 19,800; 22,500 |
| `catalog`, blocking | 27,000; 27,600; 24,600 |
| `catalog`, gateway | 29,900; 28,100; 22,800 |

Operations that failed during set-up: 2,017; 2,034; 297 on `contended`, and 38; 164; 2,455 on `crowd`. On `crowd`, Valkey had 996 in one run and memcached 579.

### Against 3da36f2, and with TLS

On one further machine, at a common load of 16,000. The two commits ran in turn, and the TLS runs after them. This machine gave the new
commit 30% less than the one above, which is why only ratios travel. The old benchmark also picks other cores.

| `catalog` | 3da36f2 | 8c0df3e8 | 8c0df3e8 with TLS |
|---|---|---|---|
| Queries/s per core | 11,000; 13,200; 13,400 | 14,900; 14,600; 16,200 | 11,200; 9,260; 11,500 |
| Query p99, ms | 1.3; 2.2; 0.9 | 0.9; 1.3; 1.2 | 4.2; 3.1; 3.0 |
| Write p50, ms | 3.6; 3.8; 3.1 | 1.4; 1.4; 1.4 | 2.0; 2.0; 1.9 |
| Write p99, ms | 8.9; 11; 8.0 | 5.3; 7.1; 5.6 | 13; 10; 9.3 |
| Move p99, ms | 19; 25; 17 | 15; 17; 14 | 20; 21; 19 |

The rate rose by 13%, the median write takes 40% of the time that it did, and the query p99 is the same within the noise. So most of the step from
1.2 to 1.6 times memcached is not shown to be the product's: the machine and the benchmark changed too.

On a machine with 32 cores and steps of 8 s, 0b5c31f8 gave 11,510; 7,470; 9,770 per core against 3da36f2's 8,330; 8,420; 7,390 and memcached's
6,470; 8,170; 6,360. The p99 was 2.1; 6.7; 2.1 ms against 5.9; 11; 33.

### A hot key, and moves

At 16,000 queries a second, on one more machine.

| p99, ms | Runs |
|---|---|
| Reads of the hot key | 4.3; 3.8; 3.0 |
| `catalog` queries at 500 moves a minute | 3.3; 2.7; 2.6 |
| ... without moves | 2.3; 2.7; 1.4 |

## Release 0.1.0

All figures are from virtual machines with 32 AMD EPYC cores and one disk, on loopback, with JDK 25, Valkey 9.1,
memcached 1.6 and PostgreSQL 15. Two cores ran the servers and two the clients. The hosts had other tenants: like runs
differ by 10 to 25% in rate, and severalfold in p99.

### The catalog

    bin/rangefence bench catalog --against valkey,memcached --without valkey-tracking --runs 1

Commit `b9f948d`, 4 GB of data and steps of 60 s, with nothing else on the machine. Each cell has all three runs, in order.
The baseline ran in turn with them, with steps of 15 s and a common load of 18,000.

| | Rangefence | Valkey | memcached | d693291 |
|---|---|---|---|---|
| Queries/s per core | 8,720; 8,600; 8,360 | 7,240; 5,980; 6,260 | 6,170; 7,970; 7,250 | 6,310; 4,890; 6,220 |
| Highest sustained load, thousand queries/s | 31.1; 30.5; 28.4 | 25.9; 20.2; 21.2 | 21.8; 28.9; 24.4 | 21.3; 14.5; 21.4 |
| Query p50 at the common load, ms | 0.32; 0.25; 0.29 | 0.70; 0.44; 0.40 | 0.79; 0.34; 0.34 | 2.9; 4.2; 1.4 |
| Query p99, ms | 12; 2.1; 5.0 | 12; 4.3; 1.9 | 38; 1.9; 3.2 | 47; 90; 56 |
| Query p99.9, ms | 45; 6.0; 13 | 39; 32; 4.5 | 77; 8.4; 13 | 113; 180; 89 |
| Write p99, ms | 27; 9.6; 15 | 12; 3.8; 1.7 | 38; 1.8; 3.0 | 93; 162; 70 |
| Move p99, ms | 33; 19; 26 | | | 79; 125; 62 |
| Storage's CPU for a write, ms | 1.0; 1.2; 1.0 | | | 2.9; 3.9; 2.8 |
| Stale reads, errors | 0 | 0 | 0 | 0 |

The common loads were 18,100, 14,100 and 14,900 queries/s. At its highest load Rangefence used another 2.3 to 3.1 cores for storage and
0.3 for controllers. Of its reads, 57% were local, 0.3% revalidated and 43% sent whole, and 0.02% reached storage. Its clients used
`readInPlace`, while the peers' clients return arrays.

On another such machine, where plain Valkey did 6,760 per core, these had one run each with steps of 20 s:

| | Queries/s per core | Query p99 at 18,000 a second | Stale reads |
|---|---|---|---|
| Valkey with its client-side cache | 8,490 | 21 ms | 108 |
| PostgreSQL | 1,470 | sustains only 3,100 a second | 0 |

### Against the targets

Several figures in a cell are separate runs. None had a stale read.

| Case | Target | Measured | Met |
|---|---|---|---|
| `catalog`, by the medians above | 2x the best peer per core | 1.19x | no |
| | half its p99 | 1.6x | no |
| | 10x PostgreSQL per core | about 6x, across two machines | no |
| | move p99 of 20 ms | 26 ms | no |
| | half the baseline's CPU for a write | 0.36x | yes |
| `permissions` (a) | 2x Valkey per core | 0.62x, 0.68x, 0.73x; its median was 51,100 | no |
| `contended` (b) | Valkey's rate per core | 0.84x, 0.87x, 0.93x, with a p99 of 45 to 70 ms against 7 to 19 | no |
| `hot-key`, 36,000 reads/s of it (b) | under 1% reach storage | at most 0.04% | yes |
| | p99 within a commit's plus 1 ms | 14, 11 and 13 ms, where the clients' writes took 21, 18 and 18 | yes |
| One of three servers killed at 15,000 queries/s (b) | other ranges' p99 at most doubles | from 3.8, 2.5 and 6.7 ms to 43, 22 and 44; no query failed, and 350 to 530 writes did | no |
| Linked, owned keys, on 1, 2, 4 and 8 threads (d) | 80% of Caffeine | 134%, 120%, 109%, 101% | yes |
| | 20x the remote path | 121 to 211x blocking calls; 5, 6, 16 and 21x pipelined ones | for blocking calls |
| | scales with cores | 4.9, 11, 19 and 42 M reads/s | yes |
| Hit rate under moves (c) | within 0.2 points | 99.97%, or 99.86% with 256 ranges, against 99.98% with no moves | yes |
| Writes, at 2,000 a second | p99 within 5x the median | 2x: see storage | yes |
| Memory, 2 GB of data (c) | 1.2x the limit plus 300 MB | 373 MB with a limit of 100 MB | yes |

- (a) Commit `1781a0e`, full size, steps of 15 s, beside another benchmark on a host that was short of CPU.
- (b) Commit `bc7b0da`, 40,000 objects, steps of 8 to 15 s, alone on the machine.
- (c) Commit `613daaa`, one run each, with two to four benchmarks on the machine at once.
- (d) `bin/rangefence bench linked` at `bc7b0da`, with 200-byte values: medians of three runs of 3 s. The worst run on one thread had 2.2 M reads/s.

The journal says what stands in the way of each miss.

### When each mode pays

`catalog --objects 40000 --rate 150000 --flood`: one run of 15 s each, on `613daaa`, four at once, with
storage in memory. A flood batches better than a sustained load, so compare these rows only with each other.

| Mode | Queries/s per core | It pays | It does not |
|---|---|---|---|
| `--copies none` | 6,820 | when no key is read twice by one client | otherwise |
| `--copies revalidate` | 8,260 | for large values, if a write must never wait for a client | for small values: it saves bytes, not messages |
| `--copies lease` | 10,500 | for keys read much more often than written | when writes follow reads; and a paused client delays writes to its keys by up to half a second |
| `--copies both`, the default | 9,270 | as leases do, and it still saves bytes on keys too busy to lease | it is no better than leases alone on this workload |
| `--interface linked` | 39,500 | if you can route each query to the server that owns its keys | if a query's keys are spread over servers |
| `--interface gateway` | 5,680 | for other languages | in Java: it adds a hop, even with one large set of copies for all 16 clients |

### What TLS costs

The same flood on `9ad1291`, one run each, side by side: 11,400 queries/s per core without TLS, and 7,840 with it on every
link. That is **31%**. Both ends used BoringSSL, which the servers bring along. With the JDK's own TLS at both ends the cost was
64%, so add `io.netty:netty-tcnative-boringssl-static` to an application that uses the Java client with TLS.

### The gateway

One connection from a Python socket client that compares every answer, on a default local cluster with its data in memory. All
processes shared four cores of a busy 32-core AMD EPYC machine. Each figure is the median of three runs, with the worst in brackets; that was
mostly the first, on cold JVMs. performance.md has the gateway under a whole workload.

| Command | Values | One at a time | In one pipeline |
|---|---|---|---|
| `GET` | 1 to 9 B | 0.4 ms (0.6) | 200,000 in 0.15 s (0.27) |
| `GET` | 50 KB | | 10,000 in 0.23 s (0.31) |
| `GET` | 16 MiB | 19 ms (45) | 100 in 1.8 s (1.8) |
| `MGET` of 1,024 keys | 1 to 9 B | 1.4 ms (7.1) | |
| `MGET` of 1,024 keys | 50 KB | 80 ms (101) | 30 in 2.2 s (2.3) |
| `SET` | 1 to 9 B | 3.5 ms (5.0) | 2,000 in 5.9 s (7.4) |
| `SET` | 16 MiB | 213 ms (219) | |

### The command line

On four shared cores of a busy 32-core AMD EPYC machine, with a default local cluster whose data was in memory, three runs of each took:

| Command | Seconds |
|---|---|
| `get` or `put`, of one byte or of 16 MiB | 0.7 to 1.0 |
| `import` of 50,000 tiny values | 4.9 to 6.9 |
| `import` of eight values of 16 MiB | 3.6 to 4.4 |
| `export` of 55,000 keys and 270 MB | 5.0 to 5.3 |

### Storage

Three storage nodes share one 32-core AMD EPYC machine and one disk. Values are 20 KB, a tenth of the
writes are deletes, and the load is open loop. CPU and bytes are sums over the three nodes.

`rangefence bench storage --keys 40000 --round 15s --rounds 2`, at 2,000 writes/s on a quiet machine,
over three runs:

| Figure | Range |
|---|---|
| Write p50 / p99 / p99.9 | 3.9–4.1 / 7.7–8.3 / 10.4–12.2 ms |
| Install p50 / p99 | 1.9–2.2 / 5.3–7.3 ms |
| CPU for each write | 1.11–1.23 ms |
| Written to disk for each write | 190–202 KB |
| Filling, with 128 writes open | 9,400–9,700 writes/s |

With 10 GB a node, a restart takes about 5 s and a refill from an empty disk about 140 s, at 70 to
110 MB/s. At 8,000 writes/s, a node that is away for more than half a minute needs a whole new copy,
and a change of leader starts a copy afresh. The journal has
the method.

### A thousand servers

    bin/rangefence verify thousand-servers

This starts 1,000 real cache servers in 13 processes, with 64,000 ranges, three controllers and three storage nodes.
Four clients send 500 queries and 100 writes a second over all keys. Another 596 follow the map, and each reads six
keys a second. Every answer is checked, and each rate of moves lasts a minute. `--short` has 50 servers.

The whole run keeps about seven cores busy, so give it at least 16: on 8, moves mostly wait for a core. The figures are
from one run, with seed 504149, on an idle 32-core AMD EPYC virtual machine. On a busy one, the moves' p99 has passed its limit.

| | Measured | Target |
|---|---|---|
| The four promises | held, over 1.43 million answers | |
| Growing from 3 servers to 1,000 | 167 s, 63,779 moves | |
| Move p50, p99 at 500 a minute | 8.3 ms, 17.1 ms | p99 within 20 ms |
| Move p50, p99 at 5,000 a minute | 6.7 ms, 10.7 ms | p99 within 20 ms |
| The leader's CPU at those rates | 0.25 and 0.44 cores | under 1 |
| Leases lost or lapsed when the leader is killed | 0; the closest had 4.1 s left | 0 |
| 100 servers killed at once, until each of their 6,394 ranges has taken a write | 6.6 s | 15 s |

Four fifths of a move is its three commits in a row. The journal has the steps'
times, and the designs that would overlap them.

### Faults on separate machines

Three controllers, three storage nodes and two cache servers, at commit `b9f948d`, took these faults within five minutes, while
ranges moved and two machines ran `verify record` (verification.md):

1. One storage machine lost power, and with it all that it had not synced. Then all three did.
2. A partition of 15 s put a controller, a storage node, a cache server and a client on one side.
3. Wall clocks stepped an hour back on the controllers and a cache server, and an hour forward on the other
   cache server and a client. The first cache server was then cut off from all but the clients, and its clock set back again.
4. All three controllers lost power.
5. A storage machine was destroyed, and replaced by an empty one.

All four promises held over 1,388,834 answers and 53,988 acknowledged writes. The longest outage of a key was 16.6 s.

### Scaling on separate machines

The figures come from small virtual machines: 2 AMD EPYC cores and 8 GiB each, one process per machine, TLS on every link, and a
round trip of about 2 ms. Their network is tunnelled in software on the same two cores, and their hosts took up to 45% of the
CPU time from some. So the figures show how the system scales, not how fast it is; performance.md has that.

A cluster of size N has three controllers, N storage nodes, N cache servers with one thread each, and N load generators. It holds
20,000 `catalog` objects per cache server, and ranges move 500 times a minute. Every answer was checked, and none was stale or wrong.
The commit is `6520e92`. Steps lasted 14 to 20 s, and a cell with two figures has two runs.

| | 12 machines | 33 machines | 129 machines |
|---|---|---|---|
| N | 3 | 10 | 42 |
| Reads/s, flooded by one client per generator | 72,000; 69,500 | 471,000; 463,000 | 1,730,000; 2,040,000 |
| ... per cache machine | 24,000; 23,200 | 47,100; 46,300 | **41,200; 48,600** |
| Reads/s per cache machine, from eight shallow clients per generator | 39,700 | 41,300 | **25,700** |
| Writes/s of 20 KB, flooded | 4,210 | 14,900 | 57,600 |
| ... per storage machine | 1,400 | 1,490 | 1,370 |
| ... that failed | 0 | 0.03% | 0.3% |
| Query p50 at 700 queries/s per generator, ms | 2.3; 3.1 | 2.3; 2.5 | 2.1; 2.0 |
| Query p99 at that load, ms | 10; 39 | 13; 13 | 12; 9.8 |
| Move p50 at that load, ms | 25; 26 | 27; 25 | 26; 22 |

- **Reads scale if a client has enough of them open to fill its messages.** With 512 queries open, the largest size keeps 88 to 104%
  of the rate per machine at 33. The smallest is held back by its few connections, each of which the tunnel limits.
- **Otherwise they are limited by packets.** With 32 queries open in each of eight clients, nearly every key travels alone at the
  largest size, and the rate per machine falls to 65% of the smallest's. Use one client for each process. Keys that a query reads
  together can also share a `{tag}`, and so a message.
- **The median query takes one round trip, and the p99 about five**, at every size. The goal of a round trip plus 1 ms is not met.
  A query waits for the slowest of its servers, and these share two cores with their tunnel, collector and compiler.

The second runs at the two smaller sizes used CUBIC between clients and servers, and all others BBR. Generator `I` ran these, after loading:

```sh
W="catalog --connect ... --credentials ... --seed 7 --objects $((N * 20000)) --no-load --generator $I/$N"
rangefence bench $W --clients 1 --rate 40000 --flood --flood-depth 512 --warm-up 40s --duration 14s
rangefence bench $W --clients 8 --rate 20000 --flood --warm-up 30s --duration 14s
rangefence bench $W --clients 8 --rate 2000 --flood --warm-up 10s --duration 14s --write-share 0.95 --zipf 0.1 --copies none
rangefence bench $W --clients 1 --rate 700 --warm-up 36s --duration 20s
```
