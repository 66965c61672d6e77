# A review of the tests that changed since 0.4.0

Status: a record, of d90e64cd to ff962eb8. The reviewer was a model that had written none of the changes.

We read each hunk that removes a line from a test, scenario, checker, model or the audit, and compared the names of all test cases. Of 17 names that are gone, none hides a dropped check of today's product.
`promises.md`, `front.md` and the audit's README were compared word by word. Every class with a marked Java test is named in the README's known issues.

## Weaker than before

| What | Verdict |
|---|---|
| No test had `create` meet the real refusal of a 0.3 node | **Restored.** [Simulated links now refuse it too](bugs/create-shuts-out-an-older-node.md), and `ReleaseCheckTest` fails if that refusal is taken for silence |
| `upgrade` has 16 cores, where it had 8 | [An easing](bugs/the-fault-proxy-starves-new-connections.md#sixteen-cores-for-upgrade), and it stays. On eight cores the result depended on the host. Its load, seed and limits are the same |
| `FanOutTest`'s queue after a stall | [A bug that seed 1 had hidden](bugs/two-tests-passed-by-their-seed.md). The same limits now hold for 40 seeds, in a marked test with a line in the README |
| `HotKeysTest` allows one estimate 60%, where it allowed 35% | It stays. Ten seeds must now have a mean within 20%, so a bias of 30%, which could pass before, fails |
| An export of one key by 0.2.0 needs `--partial` | It stays: [such a file is just like the last line of a cut one](bugs/an-exports-last-line-passes-for-whole.md) |
| Ten tests of 0.3 peers are gone, or now expect a refusal | They went with the code, since no link to 0.3 opens. What 0.3 stored is still tested |
| `SteadyStateTest` may look through 200 seeds for a planted bug, where it had 24 | It stays. About one seed in fourteen finds one of them, so 24 would miss it after one change in six. A find now counts only if that seed passes without the bug |

## As strict, or stricter

| What | Why |
|---|---|
| `SnapshotsIT`, `GatewayMemoryIT` | Their clusters became constants that new tests share. No load, limit or assertion changed |
| `BackupIT` | Its first writes must now be acknowledged. Before, their outcome was ignored |
| `ClosedClusterIT`, `SharedJobsIT` | A load of another source is now refused sooner, and new tests cover the cases that the old ones used |
| `FrontedStories`, `TwoLossesTest` | Three more stories, one more planted bug, and a move may now cost no second read-back |
| The four that [an earlier review](testing-the-later-fixes-of-0.4.1.md) restored | All four are there. `SteadyStateTest` has its 24 seeds and four more |
| The controller tests' `Owner.writes` has a third condition, which could satisfy a test that expects no writes | We took it out again, and the four classes with such a test gave the same results |
| Two tests of partitions left `DdlTest` | They are in `ReadsTest`. A read that meets an `ATTACH` now shows it in both keys, where it showed it in neither. Either is one instant |
| `WritersTest`'s bulk job sets its constraints a second time | The product now defers them again after the first row, so this reaches the same state |
| `PlannersTest` no longer expects a copy to be ceded | That rule deleted acknowledged writes. `OldPlanStoriesTest` now requires a stop |
| `upgrade` no longer checks that the histories are tied within 20 ms | They now share one clock, so no operation is widened |
| `upgrade` skips the early `finish-upgrade` | 0.4.0 has today's formats, so there is nothing to refuse. `ClusterVersionTest` covers the refusal |
| The Spin models | No planted bug is gone. Three were renamed with their mechanisms |

## The Raft tests that now hold their leader

We also reviewed [577912ab](bugs/a-test-of-rot-relied-on-its-leader.md). No assertion is cut, and two waits now ask for the very fault where any trouble or election used to do.
Holding the lead only fixes the order that each story already needed, and it ends before the group must recover. The longer election timeout and the four cores change no limit, since these tests have none but their patience.

One thing is easier. The test's machine now finds a known rot again at each opening, which a real one does not. So no test requires that the first finding alone leads to a new copy.
The product does not ensure that either, if its peers give no proof in 4 s. Rot is still never passed on, which is what the tests are for.

## The manual

`promises.md` moved its exceptions for rollbacks to the list of what goes unnoticed, which now also names most writes of 0.4.0. Its new section on fronted tables repeats what `front.md` already said.
The audit's README only gained a tested version of PostgreSQL.

`front.md` softened one sentence: no commit after a fail-over "goes unseen". That was false if an address moves to a running copy. It is an open bug, with a marked test and a line in the README.
Its other cuts are limits that were fixed, and its waits are more exact than before.

## Older easings

| Easing | Where it stands |
|---|---|
| `ScenariosIT` excuses the 3 s after `owner-crash`'s first kill | The bug is open, listed, and has a marked test. [A miss is now named, and two new tests bound it](bugs/owner-crash-misses-its-limit.md#a-held-test). The excuse stays, since the miss depends on the host |
| `controller-outage` on PostgreSQL lets writes and some reads fail | The failed writes are promise 1's price. A third outage keeps the old limits on reads, and [a simulated test](bugs/eased-checks-brought-back.md) asks for every hit of the other keys. In two whole runs each server kept 53 to 64% of its hits, where 25% are required |
| The 25 ms of `FanOutTest`, the 20 writes of `BatchesTest`, and no hedges in `StallTest` | [All three are back](bugs/eased-checks-brought-back.md), marked and listed |
| `audit/run --contended` shows no paused write | Still so. It needs a new counter in the product, and CI does not run that mode |
| Scenarios and four acceptance tests own eight cores | It stays. The promises assume spare CPU, and shared cores made each result depend on its neighbours. What starved cores do to the limits is in the README, and no scenario tests it |
