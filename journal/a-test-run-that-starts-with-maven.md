# A test run that starts with Maven

Evidence: see each table. Figures marked *busy* are from a shared machine of 32 cores, with a load of 20 to 80.

## The problem

CI took 30 to 34 minutes. The README's `mvn verify` had never been run whole, since [the runner](a-test-run-in-lanes.md) starts each class by itself. A failure showed no node's log, and CI keeps no files.

Each real-time job's cores times its seconds, over 32, gave the least that they can take:

| Jobs | Seconds of the whole machine |
|---|---|
| Scenarios and the audit | 625 |
| Acceptance tests on eight cores | 134 |
| Acceptance tests on four | 347 |
| Raft, PostgreSQL, the chart and the clients | 107 |

The build and the pool of seeds, linters and unit tests took the rest. A scenario's cores and seconds are its conditions, so the first row stays.

## Planted bugs wasted most of their CPU

Four searches for a planted bug, on one core (*busy*, one run each):

| Threads | Compiler and collector | CPU, s |
|---|---|---|
| 8 | As it was | 277 |
| 8 | The parallel collector, with huge pages | 315 |
| 8 | That, and the quick compiler only | 124 |
| 2 | The same | 41 |

Each bug has its own copy of the classes, which is thrown away before optimizing it pays. A parallel stream also starts a seed on every thread, though the first usually catches the bug.
So `Seeds.anyCatches` tries one seed, then two, then four, and a class's searches run side by side. Classes with planted bugs get only the quick compiler. The seeds are the same.
Even 16 plain seeds of `DiskDisastersTest` took 21 s with the quick compiler, against 45.

## Sharing clusters

A review had counted about 150 of 202 acceptance methods that cause no fault, and proposed that they share clusters. Most already do, within their class.
The others mostly need a cluster that is closed, or of their own shape. We estimated five starts to be saved, which is 10 s of the machine, and did not build it. [An earlier try](a-shorter-build.md#what-we-did-not-do) had ended the same way.

A start of ten nodes on four cores (*busy*, one run each):

| Nodes run from | Seconds | CPU, s |
|---|---|---|
| The test's class path | 16.8 | 60 |
| **The installed jars, with their archive of classes** | 14.6 | 50 |
| The same, with the quick compiler only | 10.4 | 33 |

The runner now uses the second, which is also how users run them. The third would test other code than ships. A profile was flat: compilers 31%, the main thread 22%, Raft's threads 11%.

What those tests can share is the machine. Twenty classes and the clients' job now run on cores of their own while Maven works, with only the seeds behind them, at the lowest priority. No fault test moved there.

## `mvn verify`

| Option | Verdict |
|---|---|
| Run it in the checkout, and then all else | Maven builds one module after another, so most cores would idle for minutes |
| **Run it first, in a fresh copy, with the seeds and the calm tests beside it** | Chosen. It replaces the linters' copy and the jobs of unit tests. Fault tests start after it |
| Leave long tests out by a tag | `-Dtest` would then silently run nothing |
| **Leave them out by name, in each module's `test.long`** | Chosen. The runner reads the same property, so a class belongs to one of the two |

Maven stops at the first module that fails. The runner then makes a job of each class that has no report, so one failure hides no other.

## Logs of a failure

A test closes its cluster before JUnit knows the result. So every temporary cluster saves its logs in the job's folder, and a listener deletes those of tests that did not fail.
A failed job prints the last twelve lines of each, and a scenario's findings. For a cluster that a class shares, those lines are from the end of the class.

## The whole runs

`mvn verify` passed whole in a fresh clone of 8d5de07b, on two cores and started under JDK 17, in 23 minutes (*busy*, at a load of up to 160). Its 266 classes were exactly those that the runner leaves to it.

The first whole run of CI, at d1940f09, took 2,014 s. **So the aim of 22 minutes is missed, and that run shows no gain.**

| Phase | Seconds | What set it |
|---|---|---|
| All before the fault tests | 715 | Maven stopped at a lint error after 27 s, so its classes ran as jobs from 500 s on. `PlantedBugsTest` ended at 665 |
| Real time | 1,299 | Scenarios and the other wide jobs took 760. Other work began beside the last 370 s. `upgrade-starved` is new, and costs 46 |

- **We had measured four easy bugs, and guessed wrong about the rest.** `PlantedBugsTest` took 569 s, where it had taken 326. Four of its searches took 240 to 442 s on eight threads. Classes that long now get 24 threads, which no whole run has timed yet.
- Three other classes with planted bugs went from between 224 and 287 s to between 142 and 175.
- The calm tests took up to 1.8 times as long while seeds ran behind them. They ended at 500 s.
- Scenarios kept their cores 49 to 80% busy. Seeds could fill the rest, but we would not put them behind a fault test's limits.

## Naming the exceptions

JUnit's reports of those runs gave the cause of each expected failure, and a script wrote it into each mark that had none. Six are no `AssertionError`. A rule of PMD now refuses a mark that names nothing, `Throwable` or `Exception`.
