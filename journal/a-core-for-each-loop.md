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

## What went wrong

- The first rule lowered the compilers once they had been calm for 10 s. A bulk load is calm, and the reads that followed it starved them.
- The second counted interrupts as spare time. Loopback traffic spends much of a full core in them.
- Under nice 10, a loop that wakes within microseconds of going to sleep still owes the compiler time, and then waits for the next tick, 4 ms later. Only `SCHED_IDLE` always gives way to a waking thread.

## Not kept

| | Why |
|---|---|
| Pinning the client's loops | p98 went from 0.96 to 0.75 ms, but a library must not decide that for its application |
| Direct I/O for storage's flushes, to leave the memory monitor less to sample | Flushes and compactions took 82 ms of CPU a second in place of 240. But snapshots then read each file back from the disk for its checksum, and 40% of the slowest writes waited behind that. One run |
