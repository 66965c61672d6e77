# Figures, by release

The docs hold the figures of one commit. This page keeps every run behind them, and those of earlier releases, so that a
change can be told from noise. The baseline is commit d693291.

## Release 0.2.0

Commit `adeb2798`, with the method of [performance.md](../docs/performance.md). Each cell has all runs, in order. No read was stale or wrong.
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
