# A shorter build

**Not shipped.** This entry describes the tree of 03daedd8, which was never released. [A test run in lanes](a-test-run-in-lanes.md) replaces it.

Evidence: the log of one whole run before the change, and parts timed on a busy machine.

## The problem

On 32 cores `mvn verify` took about 20 minutes, and 28 with the scenarios. For most of that time the machine was nearly idle.

| Part, one after another | Seconds | Why |
|---|---|---|
| Nine modules, from the root to `tools` | 510 | Maven starts a module when those before it have passed their tests. About 170 s are compilers and linters. The cache's race tests took 120 s, one class at a time |
| The simulation | 300 | Eight surges ran one after another for 138 s, and the disk disasters for 97 s |
| Acceptance tests, four at a time | 440 | Among them Spin, which took every core from the clusters beside it |
| Scenarios, four at a time | 470 | Their limits are in real time |

## What changed

- The models are a module that depends on nothing. Their 9 minutes of CPU are spent, at the lowest priority, while `wire` compiles. No cluster runs beside them any more.
- The tests of `cache`, `controller`, `storage-node` and `tools` use four JVMs on 32 cores. Raft's and PostgreSQL's tests race real timeouts, and run as before.
- All of the simulation's tests run side by side. With the new seeds they need roughly 50 minutes of CPU, extrapolated from the first two thirds of a run.
- The nine longest acceptance tests, and the simulation's longest, run only with `-Pscenarios`. They are left out by name and not by tag, because `-Dtest` overrides a name, while a tag would silently run nothing.

## What we did not do

| Option | Why not |
|---|---|
| One cluster for all the classes of a JVM | We built it, and took it out. Only about four of 30 classes neither stop a node nor need a cluster of their own shape, and they land in different JVMs. A start costs under 10 s, and a shared cluster would idle beside all later tests. The catalog's tests nest in the client's instead |
| Start a module as soon as those before it are packaged | It needs an extension of Maven, and would put the simulation beside tests with real timeouts |
| More acceptance tests or scenarios at a time | It would save a minute or two. The last two runs that failed did so in scenarios, and one failure costs more than that |

## Stricter on the way

A missing program was a skip in CI too. With `CI=true` it is now a failure.

The planted bugs searched up to 1,000 seeds of each kind, while the shipped classes ran only 500 plain seeds and 40 that interrupt moves. So a real bug of a kind that the planted ones proved catchable could pass.
`SearchedSeedsTest` runs the rest. It also shows that what a planted bug's seed finds is due to that bug.

No seed lasts long enough to age a token, or has ranges narrower than a slice. `AgeingTokensTest` has both, with 670 moves.

Raft's planted bugs still need a race to happen within ten tries, since JRaft has threads and timers of its own. The control of `SnapshotsIT` still has 30 s to tear:
a held link makes the client ask a backup, so holding it does not make the tear certain.

## The whole, timed afterwards

On the idle machine of 32 cores, a plain `mvn verify` had not ended after 12 minutes, so the aim of 10 is missed. With `-Pscenarios` it took about 25 minutes in two runs, partly beside other work.
