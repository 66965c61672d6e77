# A cold cluster, and the JDK's ahead-of-time cache

The ahead-of-time cache is **not shipped**. The first sections describe the tree of 03daedd8, which was never released. [The last](#warming-the-first-servers-up) says what did ship.

Evidence: one run of each variant, and repeated runs of `owner-crash`.

## The problem

`verify owner-crash --short` sometimes missed its 250 ms after the kill, and never after the pause or the cut that follow. We suspected that the backups' path was still being compiled.

It is the whole cluster that is cold. The run that took 303 ms had a median read of 150 ms, and failing writes, for all 13 s before its kill. The same follows from giving the scenario
five cores of an 8-core virtual machine: reads take about a second at first, and the backlog lasts until 25 s into the load. The kill comes in that time, and the other two faults after it.

- The scenario is eleven JVMs. They use 7 to 8 cores for their first 16 s, and about 6 after that.
- On six cores, each thread on a read's way waited five times as long as it ran, and none ran for more than an eighth of the time. So no one thread is the limit. A backup's read passes about ten of them.
- In 12 s around the kill, the two compilers had 25% of the machine, and the kernel 28% with its idle time.

## What we changed

One rule did more work under stress. A batch of version checks was given up after 100 ms, and each of its keys became a read of a value. On slow storage that was every batch.
A batch now gets 100 ms and three times what the last took, up to 1 s. In `ReadsTest`, storage that stays at 200 ms is asked for no value after the first batch.

**That did not cure the scenario on five cores.** A later commit passes there. We did not find which of its changes did that, nor rule out a quieter host.

| Reads resume after the kill, ms | Five cores | Six | Eight |
|---|---|---|---|
| Before | 92; 328; 363; 457 | 169 | 58 |
| With that change | 267; 295; 400; 452 | | 70; 79; 130 |
| At `8120827c`, which also compresses values | 180; 186; 215 | 87 to 188 in six runs | 60 to 116 in twelve runs |

The test run gives each scenario eight cores, and starts them 12 s apart.

## The compilers

CPU seconds of the whole scenario, on eight cores, which have 64 in each column. The first column is near that limit in most rows, so it understates the need. Like runs differ by a tenth.
*Nodes' own* leaves out the compilers, the collector, the kernel, the proxy and the load.

| | 8 to 16 s after the start | Nodes' own | 16 to 24 s | Nodes' own |
|---|---|---|---|---|
| As shipped, three runs | 57; 61; 63 | 21; 24; 25 | 46; 51; 51 | 19; 22; 21 |
| The ahead-of-time cache, trained for 5 s | 60 | 23 | 46 | 18 |
| The same, trained for 25 s | 60 | 23 | 52 | 21 |
| G1 in place of ZGC, with no archive | 54 | 23 | 48 | 20 |
| **G1 with the ahead-of-time cache, trained for 15 s** | 51 | **14** | 42 | **13** |
| The quick compiler only | 44 | 17 | 35 | 14 |
| No profiling while the optimizing compiler has any queue | 60 | 22 | 56 | 23 |
| The optimizing compiler seven times sooner, which delayed the load's start | 50 | 17 | 63 | 19 |
| Three loops in each cache server, not eight | 63 | 24 | 57 | 23 |

The training run was a controller, three storage nodes and two cache servers in one process, under a mixed load.

**The ahead-of-time cache gains nothing on JDK 25 with ZGC.** The JVM says why with `-Xlog:aot`: it has "no aot-linked classes", and with those go the methods' profiles. What is left is the class archive that we have.
A cache that was made under G1 is refused under ZGC.

Under G1 the profiles take over a third off the nodes' own CPU, since code skips the slow stage in which it is profiled. Part of that goes to the optimizing compiler, which nobody waits for. We did not ship it:
ZGC was chosen for its pauses, which we did not measure again, and the training took 32 s after each build. **Try it again on the first JDK whose cache works with ZGC.**

## What a restart under load costs

`bench catalog --objects 10000 --rate 4000 --warm-up 45s --duration 20s --fault restart-storage`, once on eight cores. The query p99 was 3.6 ms before, and 3.8 in the 40 s with the restart. The longest write took 410 ms, and nothing failed.
So one cold node among warm ones costs little. We did not time a cache server's restart in this way.

## Wrong guesses

- That the backups' path was the cold part.
- That the number of loops mattered.
- That the cache was in use when it loaded without a warning. We ran three variants before we read its log.

## It still misses, now and then

At 400d643b, in a whole test run on 32 cores with four scenarios at a time, reads resumed 251.3 ms after the kill. The run before had 88.6. The median read rose to 150 ms for one second, 1.2 s after the kill, while the machine's load was about 70.

We guessed that the neighbours' compilers were to blame, since each JVM may start twelve of them on 32 cores. Five runs of the scenario, started 7 s apart, do not bear that out:

| | Reads resume after the kill, ms | CPU in all, s |
|---|---|---|
| As shipped | 96; 124; 129; 141; 162 | 2,030 |
| `-XX:CICompilerCount=3` | 81; 127; 139; 187; 375 | 2,013 |

So that is not shipped. A scenario uses about 400 s of CPU in under a minute, for 1,000 queries a second, and the cure has to come from there. We did not run fewer scenarios at a time, which would only ease the test.

## Eight sets of flags, for 0.5.0

The patience of version checks has shipped since, with a cap of 500 ms. The ahead-of-time cache still needs G1, so we looked for its gain elsewhere.
Each row is six runs of `verify churn --short --for 2s --seed 1`, on eight cores of an otherwise idle machine of 32, four runs at a time. Every JVM had the flags. The report now gives `longest_read_ms`.

| Flags | Longest read, median and range, ms |
|---|---|
| As shipped | 2,450; 2,035 to 3,382 |
| `-Xms256m` | 2,520; 1,707 to 2,736 |
| The quick compiler four times sooner | 2,710; 2,304 to 3,260 |
| The optimizing compiler five times later | 2,650; 1,722 to 3,141 |
| Transparent huge pages | 2,630; 2,441 to 3,146 |
| Compiler threads at nice 10 | 2,600; 2,258 to 3,508 |
| Two compiler threads | 2,690; 1,806 to 3,468 |
| **The quick compiler only** | **1,440**; 1,328 to 2,094 |

Only the last row gains. Putting the optimizing compiler off or behind does not, so the cost seems to be the profiling code that runs until it is done, and not its own CPU.
A JVM cannot begin without profiles and take them up later, and a server without the optimizing compiler would be slower for its whole life. **So nothing shipped, and the margin is as thin as it was.**

## A read that timed out, for 0.5.0

In a whole test run at 5b27c59a, one of `churn`'s first reads timed out after 5,018 ms. The run before had 3,584 ms. We suspected the changes to writes, and compared 994db12e, from before them, in turns on eight cores of an idle machine.

| `verify churn --short --for 2s --seed 1` | Longest read, ms |
|---|---|
| 994db12e | 1,656; 1,556; 1,512; 1,514; 1,692 |
| 5b27c59a | 1,463; 1,092; 1,643; 1,270; 1,759 |

So those changes do not slow a cold start. A scenario that runs alone has three times the slack that it needs, and loses it beside three others, though each owns its cores. We have not found what they share.

## Warming the first servers up

The failed run's record shows no stall. The whole cluster was short of CPU from the first request: the median read took 1,044 ms in the first half second, and still 72 ms after nine seconds.
The read that timed out was a snapshot of up to six steps on a key that kept changing, so it needed about ten such round trips.

In a profile of those five seconds, the cache servers had 30% of the CPU, storage 28%, the load and its clients 25%, and the controllers 10%. No method stood out.
In a cache server, 23% was the interpreter, 23% the quick compiler's code, and 22% the compilers. Each JVM pays that once, and we had arranged for it to pay under load: a cluster's first servers skipped their rehearsal.

Each row is nine runs of `verify churn --short --for 2s --seed 1`, four at a time in a random order, on an idle machine of 32 cores. The lab's switches are not shipped.

| | Longest read, median and range, ms | The load starts after, s |
|---|---|---|
| As it was | 3,050; 2,254 to 3,337 | 14.3 |
| **The first servers rehearse too** | **2,250**; 1,710 to 3,225 | 16.1 |
| The load's clients warm up, as by default | 1,906; 1,338 to 3,227 | 16.8 |
| Both | 1,396; 927 to 2,399 | 19.3 |
| The quick compiler's code takes no profiles | 1,807; 1,297 to 2,458 | 13.3 |
| Nine compiler threads, all started at once | 2,916; 2,330 to 4,365 | 15.9 |
| Method handles are not customized | 2,831; 2,584 to 3,661 | 14.9 |
| The serial collector in place of ZGC | 2,675; 2,166 to 2,973 | 15.3 |

The second row shipped. A server no longer stops rehearsing because it has ranges, but once it also has a client. So a cluster that restarts under load loses nothing, and a new one is warm before anybody uses it. A local cluster is ready about 2 s later.

The fault tests' clients stay cold, since warming them would ease the tests. Code without profiles would change what the optimizing compiler makes for a server's whole life, and we have not timed that.
Storage nodes still meet their first load cold, so the margin is better, and not wide.
