# A test run in lanes

Evidence: see each table. Figures marked *busy* are from a machine of 32 cores with a load of 80 to 140, so their CPU times count and their wall times do not.

## The problem

The whole run took 35 minutes on 32 cores, and stopped at the first module that failed. Tests with real timeouts failed now and then, by what happened to run beside them:
Spin took every core beside the acceptance tests, and a scenario's result depended on which phases of its three neighbours it met ([one case](bugs/a-flood-starves-its-neighbours.md)).
[An earlier attempt](a-shorter-build.md) stayed inside Maven, and reached 25 minutes.

## The design

`bin/test-all` builds once, and then runs each test class, scenario and linter as a job. Whatever only computes shares the machine. Whatever races a clock runs afterwards, on cores of its own.
[The manual](../docs/internals/testing.md) has the phases.

| Option | Verdict |
|---|---|
| More forks and threads in Maven | A module waits for the tests of those before it, forks cannot be pinned, and one failure ends the run |
| A call of Maven for each class | Without an install it must walk all earlier modules each time |
| **JUnit's console launcher, one JVM for each class** | Chosen. It costs about a second for each of 300 classes. The flags and properties are read from the effective poms, so they stand once |
| A list of tests for each lane | It would be forgotten. Classes are found in the sources, and scenarios are asked of `ScenariosIT`. The file of times only orders them |
| Lint in the one build | Error Prone and PMD make the chain of modules about four times as long (384 s against 100, *busy*), and every test would wait. They now build a copy, beside the tests |
| Fixed lanes of 4 and of 8 cores, in two phases | Each phase has an idle tail. With the widest jobs first, freed cores always fit the next job, and narrow jobs fill the end |
| Two cores for PostgreSQL's tests | They pass so, but it would save only 10 s, by a replay of the whole run's times. As the narrowest they would also start last, and one takes 97 s |
| The kernel's pressure figures for each lane | They need a control group for each. We record instead how busy the lane's cores were, for how many seconds they were full, and what the host stole |

The runner is in Python because it must start before anything is compiled. `mvn verify -Pscenarios` now plays the scenarios in turn, so that only one scheduler remains.

## The whole run

One run of `.ci/run` in a fresh clone of 8ad95ad0, on 32 idle cores, with three more scenario runs and five more classes of acceptance tests than the 35 minutes had:

| Phase | Seconds | What set it |
|---|---|---|
| The build | 95 | Maven 77, and the archives of classes 18. Spin ended at 86 |
| The pool | 268 | The Java linters ended at 261 s from the start, and all but three classes of the simulation at 273. `DiskDisastersTest` ended at 363, the last 40 s alone |
| Real time | 874 | The jobs' cores times their seconds, over 32, come to 857 |
| In all | 1,237 | 375 minutes of CPU |

That missed the aim of 20 minutes by 37 s. Three of 2,425 tests failed: one of the architecture, and two in real time, whose cores were never full.
Scenarios kept their lanes 47 to 78% busy, and full for 10 s at most. The audit's was full for 37 s. In `owner-crash`, beside three neighbours, reads resumed in 64 to 81 ms of the 250 allowed, and writes in 2.6 to 2.7 s of 3.

Three changes followed, none to the conditions of a test in real time. Their gains are estimates from that run's times, and add up to about 19.5 minutes.

| Change | Estimate |
|---|---|
| The measured times order the jobs | 17 s |
| The archives of classes are a job of the pool | 18 s |
| The simulation's three longest classes get a larger share than the others | Up to 45 s |

Each further scenario adds about a quarter of its own time. The next gain has to come from the scenarios' idle cores, or from cheaper cold starts.

**The same tests run.** We compared each class's count with Maven's reports at 780bd9c6. Of 236 classes of unit tests, with 2,271 tests, 235 were equal, and the other had gained two tests meanwhile.
In the whole run, each of the 285 test classes in the sources was a job, but for `ModelTest` and `ScenariosIT`, which are the models' job and 23 scenario jobs.
The runner also passed a small selection on two cores, and the build beside the linters with an empty Maven repository. Neither a whole run nor a whole `mvn verify` was repeated on two cores.

## Much of the simulation's CPU was probably wasted

The unit tests took 105 minutes of CPU under Maven. A search for a planted bug loads its own copy of the classes, and with 32 threads each ran a seed on code that was not yet compiled, though one of the first seeds usually catches the bug.
With four threads and the parallel collector, the three longest classes took 423, 468 and 1,092 s of CPU (*busy*, one run each). All other jobs of the pool took 3,265 s, with Spin and the linters, which the 105 minutes leave out.
We did not time those three alone with 32 threads, so the saving by class is not known. The parallel collector took 10 GB for each JVM. With a young generation of 1 GB it saved nothing on `LateWritesTest` (69 s of CPU with either), so the run keeps the default collector, with eight threads. The seeds are the same.
We had guessed from those figures that the pool would end at 200 s. It ended at 363, with five new classes of seeds, and with every core busy, which slows each.

## Confining the scenarios

[It was tried and rejected once](a-starved-machine.md#four-scenarios-on-32-cores), as a change of a fault test after a failure, and `rolling-restart` then lost 3,478 keys on eight cores.
We expected to have to mend that first. At 780bd9c6 it failed no read in two runs of two, on eight cores that builds also used. We did not find which change since had cured it.

Confinement is no superset of the old conditions. A scenario can no longer borrow cores while it is cold, and no neighbour can take its own. It is the condition for which the manual states the limits.

On four cores that builds also used (*busy*), `AlertsIT`, `BenchIT` and `MaintenanceIT` failed: a group had no leader after 60 s, 19 writes of the set-up failed, and reads failed.
They and `CrashIT` keep a cluster under load, and get eight cores, which was their share before. The other acceptance tests passed there. On idle cores the four kept their eight 42 to 68% busy.

## Linters

Ruff checks the Python, Biome the JavaScript, and the C compiler the one file of C. Ruff found two harmless things in the audit. Its formatter and its demand for annotations leave the audit out.
SQL has no linter: nearly all of ours is in the bodies of PL/pgSQL functions, which PostgreSQL's tests run. Biome cannot parse our two pages of HTML, so the timeline's script is not linted.

## Luck in tests

A run on another machine failed one test of 3,013, on a commit that had passed here. No core was busy. `RememberingReplicaTest` lets two histories meet, and assumed that one had the higher boot numbers.
Those follow the clock, but rise by random steps of one or two seconds' worth, and the whole test takes ten seconds. In the other order a peer is shown to be outdated, and the group waits for the manual's next step, as it should.
Our first guess, from the words "waited in vain for a leader", was a slow election. The test now holds each order in turn, and the second gives that very message.

A pass says little about a test that draws unseeded numbers, so we read each new test on real threads for what it assumes, and repeated the short ones on a machine with a load of over 100. Repeating found nothing. Reading found three more:

| Test | What it left to luck | Now |
|---|---|---|
| `TwoHistoriesIT` | The same order, and that a follower stores a position before it is killed | It waits for both |
| `VisitTest` | That a loop's thread is asleep after 100 ms | A refused visit is tried again |
| `FrontControlsIT` | A control had to see a torn read, and saw 3. About one run in twenty would have seen none | It saw 58 |

The next whole run took 1,504 s, and failed two older tests.

- `RecordAndCheckIT` injects no fault, but puts two scenarios' load on a cold cluster, and had four cores. The checker rightly refused histories that were not tied to within a second. On four cores the ties were 225 to 623 ms at c0aa02b8, and 249 ms to over a second at 45d3d746, in four runs each. It now owns eight cores, like the other tests with a cluster under load. Its load and limits are the same.
- `UnfitLeaderTest` waited a minute for a leader behind a firewall to notice that. It did so again in 3 of 84 runs, and the fault was the product's. A leader concludes that after 4 s in which peers answer it and never dial it. But a peer closes its silent link every 3 s, and then counts as silent for a round. If both did so in one round, the count began again. Such a round now takes only one off the count. Of 70 groups, 37 handed over within 8 s before, and 70 after. We had first guessed that another test's nodes dialled the leader. `GossipTest.aLeaderNoticesThatNobodyDialsItThoughItsPeersFallSilentTogether` plays those rounds in simulated time, and fails without the fix.
