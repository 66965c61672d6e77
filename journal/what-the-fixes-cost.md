# What the fixes after 7c8a25b4 cost in speed

    bin/rangefence bench catalog --runs 1 --objects 40000 --duration 15s --warm-up 25s --rate 16000

The release and fcca89f3 ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. No read was stale, and nothing failed. Each cell has the runs in order.

| | 7c8a25b4 | fcca89f3 |
|---|---|---|
| Queries/s per core, at that rate | 6,030; 6,060; 5,870 | 5,970; 5,380; 6,010 |
| Query p50, ms | 0.233; 0.232; 0.255 | 0.248; 0.311; 0.236 |
| Query p99, ms | 1.96; 2.16; 4.19 | 4.61; 3.73; 2.59 |
| Write p50, ms | 2.10; 2.13; 2.27 | 2.13; 2.75; 2.16 |
| Write p99, ms | 6.75; 6.40; 9.92 | 8.58; 9.54; 7.42 |
| Storage's CPU per write, ms | 1.92; 1.87; 1.98 | 1.90; 2.24; 1.97 |
| Move p50, ms | 8.9; 8.3; 9.3 | 14.4; 17.3; 14.3 |
| Move p99, ms | 18.3; 22.1; 18.3 | 26.4; 30.8; 33.0 |

A move takes about 5 ms longer, and its p99 is now over the aim of 20 ms. It has one more commit of the controllers, since [the reserved token is gone](no-reserved-token.md), and one more read of storage.
Every other row overlaps, though the medians of both tails are worse. We tuned nothing.

The fixes were timed together and not one by one. The gateway, linked mode and PostgreSQL were not timed, and their paths changed too.

## With the fixes of 0.3.1

The same command and method, against c1961fd7.

| | 7c8a25b4 | c1961fd7 |
|---|---|---|
| Queries/s per core, at that rate | 5,790; 5,760; 5,880 | 5,550; 5,970; 6,030 |
| Query p50, ms | 0.259; 0.263; 0.248 | 0.287; 0.239; 0.238 |
| Query p99, ms | 3.18; 2.46; 1.74 | 4.06; 2.30; 2.70 |
| Write p50, ms | 2.19; 2.29; 2.08 | 2.58; 2.24; 2.03 |
| Write p99, ms | 8.58; 6.78; 5.63 | 9.41; 6.85; 6.78 |
| Move p50, ms | 8.6; 9.2; 9.0 | 15.2; 14.1; 12.9 |
| Move p99, ms | 23.4; 20.6; 17.2 | 34.6; 22.0; 19.8 |

The picture is the same: moves are slower, and the other rows overlap. On PostgreSQL the median write went from 7 to 15 ms, in one run each on a busy machine.

Later fixes put a flag on every request, and a bound on every absent hit. The same again, against aeeefbc5:

| | 7c8a25b4 | aeeefbc5 |
|---|---|---|
| Queries/s per core, at that rate | 5,700; 5,640; 5,660 | 5,370; 5,440; 5,450 |
| Query p50, ms | 0.273; 0.287; 0.279 | 0.317; 0.307; 0.325 |
| Query p99, ms | 3.74; 3.42; 7.94 | 4.96; 8.38; 6.72 |
| Write p50, ms | 2.35; 2.58; 2.45 | 2.67; 2.72; 2.86 |
| Write p99, ms | 9.09; 8.38; 11.0 | 10.3; 13.6; 12.9 |
| Storage's cores | 2.82; 2.66; 2.65 | 3.22; 3.22; 3.47 |
| Move p50, ms | 10.2; 10.9; 10.9 | 17.5; 18.0; 17.5 |
| Move p99, ms | 27.3; 22.3; 22.7 | 36.6; 31.5; 30.3 |

Now only the tails of queries and writes overlap. By the medians, a core serves 4% fewer queries, a query takes 14% longer, a write 11% and a move 7 ms, and storage takes 21% more CPU. We did not trace which fix costs what, and tuned nothing.

The same again, against 559c732b, which is release 0.3.1:

| | 7c8a25b4 | 559c732b |
|---|---|---|
| Queries/s per core, at that rate | 6,020; 5,880; 5,780 | 5,660; 6,260; 5,750 |
| Query p50, ms | 0.238; 0.255; 0.261 | 0.271; 0.217; 0.263 |
| Query p99, ms | 2.21; 2.86; 2.82 | 4.08; 2.08; 3.78 |
| Write p50, ms | 2.35; 2.18; 2.21 | 2.48; 2.04; 2.29 |
| Write p99, ms | 7.62; 7.62; 6.94 | 9.47; 6.14; 7.71 |
| Storage's cores | 2.73; 2.45; 2.46 | 3.07; 2.70; 2.83 |
| Move p50, ms | 9.15; 8.96; 9.02 | 15.8; 13.2; 15.0 |
| Move p99, ms | 24.7; 22.9; 17.2 | 31.7; 24.4; 27.1 |

Little on these paths changed between the two sets, so their difference is a measure of the method's noise.

## With the fixes of 0.3.2

The same again, against 5a8feccf. A call from outside the client's loop now probes its stack, and each read tests for a restore.

| | 7c8a25b4 | 5a8feccf |
|---|---|---|
| Queries/s per core, at that rate | 5,910; 6,010; 5,890 | 5,510; 5,400; 5,930 |
| Query p50, ms | 0.247; 0.237; 0.251 | 0.295; 0.317; 0.252 |
| Query p99, ms | 2.08; 2.45; 2.13 | 4.93; 4.90; 3.52 |
| Write p50, ms | 2.18; 2.21; 2.16 | 2.61; 2.74; 2.29 |
| Write p99, ms | 7.52; 6.82; 6.88 | 10.9; 9.41; 7.81 |
| Storage's cores | 2.64; 2.46; 2.45 | 3.15; 3.22; 2.87 |
| Move p50, ms | 8.83; 9.15; 8.51 | 17.4; 17.4; 14.3 |
| Move p99, ms | 16.9; 21.6; 18.9 | 28.3; 30.2; 23.8 |

By the medians, a core serves 7% fewer queries, a query takes 19% longer and its p99 2.3 times as long, a write 20% and a move 8.6 ms longer, and storage takes 28% more CPU. This is the worst set so far, and the manual gives it.

Through the gateway, with `--interface gateway --rate 4000`, only moves and storage's CPU are worse in every run:

| | 7c8a25b4 | 5a8feccf |
|---|---|---|
| Queries/s per core, at that rate | 2,070; 2,220; 2,350 | 2,360; 2,270; 2,180 |
| Query p50, ms | 0.587; 0.523; 0.487 | 0.467; 0.491; 0.519 |
| Query p99, ms | 3.73; 3.04; 1.78 | 1.98; 2.45; 2.85 |
| Write p50, ms | 3.25; 3.04; 2.66 | 2.90; 3.10; 3.10 |
| Write p99, ms | 8.83; 7.30; 5.98 | 7.30; 7.30; 7.65 |
| Storage's cores | 1.49; 1.52; 1.35 | 1.65; 1.63; 1.65 |
| Move p50, ms | 9.22; 8.32; 7.71 | 12.8; 14.0; 13.8 |

That load has no transactions and no new connections, which is where the gateway's fixes cost most.
