# A core for each loop

## The problem

`catalog`'s query p99 should be half of memcached's. Its median was already lower, but 6% of queries stood in a server's queue for 2 ms on average.

We logged every query, every task over 60 µs and every context switch (`perf record --switch-events`) on one clock, and charged each of the slowest 3% of queries to
what had held its cores. All figures are from an 8-core virtual machine at 16,000 queries/s with 500 moves a minute, a minute or two after the start. Two servers share two cores, and each loop is
half busy. The host was very busy, and its speed changed twofold within minutes, so each column is one run, and only the shares can be compared.

| % of all queries, among the slowest 3% | At first | Loops settled, others at nice 10 | Compilers in spare time, two runs |
|---|---|---|---|
| A server's compiler had a core | 0.93 | 0.67 | 0.05; 0.36 |
| Its collector had | 0.19 | 0.14 | 0.12; 0.40 |
| The lease's thread had | 0.04 | 0.28 | under 0.02 |
| Both loops were on one core, or were stopped in mid-task | 0.53 | 0.01 | 0.10; 0.14 |
| The benchmark's own process had a core | 0.06 | 0 | 0 |
| The kernel's memory monitor had | 0.50 | 0.17 | 0.52; 0.81 |
| A loop was busy throughout, often with the backlog of one of those | 0.33 | 0.63 | 0.41; 0.78 |
| The clients: their collector, compiler or loops | 0.21 | 0.60 | 0.21; 0.27 |
| A miss, or a range between owners | 0.04 | 0.12 | 0.14; 0.08 |
| The slowest 3% began at, ms | 2.0 | 0.6 | 2.2; 1.9 |

In the first run of the last column, our own scripts took most of the rest. So hardly a query waits for a rule of the protocol. It waits for a core, and in two ways:

- **A compiler keeps a core for 4 to 60 ms.** A loop that is half busy has used up its fair share, so a longer slice for the compiler does not get it the core back.
  This does not end with the warm-up. Code that runs a few times a second reaches its threshold after many minutes, and five minutes in, the compilers still took 3% of each core.
- **Any visitor, even for 100 µs, drives a loop onto the other loop's core,** which is idle half of the time. Each loop changed cores 35 times a second.

## Options

Each was set from outside for 1.5 s at a time, in random order, 17 times in one run. Queries in the shadow of the memory monitor are left out. The host's stalls set the p99 of every row.

| ms | p90 | p95 | p98 |
|---|---|---|---|
| As it was | 0.63 | 1.29 | 2.6 |
| Others at nice 10, short slices for loops | 0.57 | 1.14 | 2.5 |
| Loops pinned, with short slices | 0.45 | 0.78 | 2.2 |
| Both of those | 0.42 | 0.59 | 1.3 |
| Compilers and collector in `SCHED_IDLE` | 0.47 | 0.76 | 1.5 |
| That, the lease's thread too, and loops pinned | 0.39 | 0.52 | 1.1 |

Neither half is enough alone, which is why [the first attempt](whose-turn-on-a-core.md) found little in either. It had also rejected both as unsafe, and as fixed settings they are.
So both are now decided twice a second, from what the kernel reports:

- `HomeCore` pins a loop only where Linux has been keeping it, on a core that nobody else needs, and frees it after one period in which somebody does. Servers need no agreement.
- `RightOfWay` lowers the other threads only while some core has a fifth of its time to spare. A server at its peak compiles at the full share.

Only a process with `RLIMIT_NICE` may raise a rank again. Without it, the second compiler and the collector get nice 10 for good, after a minute of work, which is about the middle column.
The collector never goes into `SCHED_IDLE`, since every thread would wait for it at the next safepoint.

The benchmark's own process, which asks for the moves, now runs on storage's cores. It is idle while a peer is measured.

## Results

`bench catalog --objects 50000 --rate 16000 --warm-up 35s --duration 20s`, three rounds in turn. The host stayed slow: the same machines had given memcached 0.8 ms and a write 1.1 ms at the median.
"Switched off" is the same build under `nice -n 1`, which turns both rules off.

| | Query p50, ms | Query p99 | Slow at a server, % | Write p50 | Write p99 | Move p50 | Move p99 |
|---|---|---|---|---|---|---|---|
| Switched off | 0.28; 0.20; 0.29 | 8.5; 4.5; 68 | 17; 8.9; 17 | 6.3; 2.3; 7.0 | 48; 14; 72 | 19; 10; 20 | 70; 22; 67 |
| **As built** | 0.24; 0.23; 0.17 | 5.4; 4.8; 3.9 | 4.8; 5.1; 2.5 | 5.1; 3.9; 2.6 | 36; 35; 15 | 21; 17; 14 | 77; 52; 34 |
| With no moves | 0.23; 0.17; 0.18 | 4.7; 2.1; 2.9 | 4.3; 1.6; 2.0 | 4.0; 2.5; 3.2 | 34; 11; 21 | | |
| Without privilege, one run with 65 s of warm-up | 0.22 | 3.2 | 5.6 | 3.1 | 17 | 11 | 41 |
| memcached | 0.35; 0.29; 0.23 | 2.5; 2.1; 1.1 | | | | | |

A third as many queries are slow at a server. **The aims for the p99 of queries, writes and moves are all missed,** and moves still add 16 to 130% to the first.
A move took four to five writes' time, against three to four with the rules off. We suspect the lower rank of the lease's thread, and did not test that apart.

### The prototype beside it

The bare prototype, with write-through and acknowledged recalls but no disk, on the same machine. The second column adds the one rule that we hold responsible: three durable copies
on the same machine, as `bench storage --writes-per-second 1300` on the other four cores. Three steps of 5 s each, in turn.

| Query p99, ms | Alone | Beside storage |
|---|---|---|
| memcached | 15; 1.6; 1.1 | 7.2; 4.2; 2.2 |
| Prototype | 2.1; 0.87; 0.44 | 3.4; 1.4; 0.77 |

Alone, the prototype has about half of memcached's p99. Beside storage it has about all of the p99 that memcached has alone, although no query of its touches storage. The largest class that is left in our own traces
fits that: the machine's memory monitor cannot be interrupted, and took 3 ms a second on the idle machine, 12 under memcached, and 20 to 31 under a whole cluster.
This explains the step from a half to par, but not why we are still two to three times above it. The prototype moves no ranges, and its servers use a quarter less CPU.

## What went wrong

- The first rule lowered the compilers once they had been calm for 10 s. A bulk load is calm, and the reads that followed it starved them.
- The second counted interrupts as spare time. Loopback traffic spends much of a full core in them.
- Under nice 10, a loop that wakes within microseconds of going to sleep still owes the compiler time, and then waits for the next tick, 4 ms later. Only `SCHED_IDLE` always gives way to a waking thread.

## Not kept

| | Why |
|---|---|
| Pinning the client's loops | p98 went from 0.96 to 0.75 ms, but a library must not decide that for its application |
| Direct I/O for storage's flushes, to leave the memory monitor less to sample | Flushes and compactions took 82 ms of CPU a second in place of 240. But snapshots then read each file back from the disk for its checksum, and 40% of the slowest writes waited behind that. One run |
