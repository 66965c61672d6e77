# Tests that failed now and then

CI refused a tree that had passed twice. A model then read every integration test, and the unit tests that use real time, and ran the suspects many times on a machine with a load of over 100.

## `BackupIT` asked for a leader during a handover

It failed with `No value present`, where it asked placement who leads the first tablet. The backup before had killed a storage node and started it again, and placement was giving that node a group to lead.
Nodes report by themselves, so the old leader can have said that it has stepped down before the new one has said that it leads. A probe that asked every 2 ms saw a group with no leader after two of three restarts,
for 98 and 188 ms. One gap began 195 ms after the node was ready, which is about when the test looked.

The overview is right: it says that no leader reports, and `backup` itself tries again. The test looked once, and for three backups of four had no use for the answer.
It now asks when the backup has its instant, and waits if it must. The answer used to be older than the start of the command's JVM, so the kill is surer to hit the leader than it was.

## A login to a former primary outlived the turn to its successor

`PromotionsTest.aFormerPrimaryThatIsNamedFirstIsPassedOverForTheOneWithTheCommits` failed once in four runs, with a refused read. When a better host is found, the pool drops its connections. A login that was under way
joined the pool afterwards, and could be the one that a call got for its single second try. The database refuses such a call, so no answer was wrong.

With `post_auth_delay` at 1 s on the former primary the test failed in two runs of three. The pool's login now starts over if the host changed meanwhile, and that form passed six times of six. The test is unchanged.
`HostsTest` holds the login, and fails without the fix.

## `SnapshotsIT` waited for a tear that could hardly happen

Its control, two plain gets 20 ms apart, must see a state that never was. Beside a reader with copies, the write between the gets waits for a recall, over a link that is as slow. So it fitted only when that reader chanced to hold no lease.

| The second race | Tears of the control |
|---|---|
| As it was, in its 150 cycles | 1, 3 and 2 |
| As it was, in the 30 s that it may add | 5 and 0 |
| With the readers that keep no copies at 60 ms, in 10 s | 7 and 8 |

The 150 cycles are as they were, and so are the up to 30 s that follow until the control has torn, but that it may fail to. After them the gap widens, for the control and the snapshots alike, and the control must tear afresh. Holding the link does not work, since after 140 ms the client asks a backup.
The reader with copies stays at 20 ms, because its delay is the recall's. So the control still does not show that this one reader met the window.

## `failover` cancelled its own promotion

It failed once, at a load of 185: `select pg_promote()` ended in "conflict with recovery", and no primary took writes for 40 s. That query holds a snapshot while it waits for the replay to end,
and a replay that has rows to prune waits for such snapshots, and then cancels them. The scenario and every test now promote with `pg_ctl`, which holds none. No limit changed.

## Found by reading, and never seen to fail

| Test | The race |
|---|---|
| Every `@Property` | Each run drew a new seed, and two of them judge shares of their inputs. Nine seeds passed. The seed is now 1, and `-Dproperty.seed` sets another |
| `StatusPageIT`, `SecurityIT` | They judged the first view of the status page, which leaves out a node that takes over 700 ms |
| `SecurityIT` | It read the audit log once, though another thread writes it. It took one server's refusal of a removed user for that of all |
| `OperationsIT` | It took the first 503 for the one that names the lease |
| `CrashIT` | It took 4 s of sleep for a finished move |
| `StoreFromEnvironmentIT` | It and `WholeJobIT` each stop and start a cluster on the default ports, which the other could take in between |

## Suspects that were cleared

Raft's `PlantedBugsTest` looked the likeliest, and is not. Of its ten cases, eight were caught by nine or ten of the ten seeds. The sole voter was caught by the same three seeds in two runs, and the fork by the same four and once a fifth:
the seed decides most of it. `BatchesIT` must answer before a takeover, and took under 0.5 s of 2.7. The faults of `GatewayIT` failed seven writes, where it needs one, but nothing forces that.

## Holding the order

A later review took up the three tests that needed a race.

- **`SnapshotsIT`.** Holding the link does work if the proxy also holds the link to the backup, from the secret's key on. `HeldSnapshotsIT` does so. Two gets are then torn every time, with a leased copy too, and three kinds of snapshot must not be. It passed ten runs of ten on three busy cores. With `ReadSet.isSnapshot` always true, all three kinds fail. The race stays as it was, since only it covers a linked cache's reads.
- **Raft's `PlantedBugsTest`.** The sole voter needs no race: exactly the three seeds that draw a rollback catch it, and the seven that draw an empty disk do not. The fork, which five seeds caught, did have one: the leader got 100 ms to commit before its cut. The story now waits up to 5 s for that commit. JRaft's own timers are still real.
- **`GatewayIT`** had already been given a write that starts inside its fault.

The review also read most real-time tests that are new since 0.4.0. The tightest margins that it found are 2.5 s for one query and a commit in `LocksTest`, and 2 s for a step of 50 ms in the Node client's `links.test.ts`. Both are the product's own timeouts, and were left.

## A hunt with load and stalls, for 0.4.1

After CI had [refused another commit](a-test-of-rot-relied-on-its-leader.md), we repeated the real-time tests outside the Raft module, up to five classes at a time on two cores.

| Tests | Runs of each class | Failures |
|---|---|---|
| Fronted tables, on both versions, and PostgreSQL | Three, then with the JVM stopped for 0.7 s every few seconds, then for 1.6 s. `LikeSqlTest` ran only with the short stops | None. With the long stops, `PromotionsTest` was still working when we ended it after ten minutes |
| 60 classes of unit tests with real threads or sockets | About four, and once with each kind of stop | None |
| Most acceptance tests that changed since 0.4.0, and the clients, on three cores | One to five, some with stops | None |
| The chart on a control plane | Eight | None |

We also doubted that a seed fixes a simulation, since the order of `Set.of` and identity hashes differ between JVMs. We ran 17 classes in two JVMs, the second with random hashes, and compared the digest of each simulated world. All were equal.
The scenarios and the other tests that own eight cores were not repeated. Their tightest margin in two whole runs was a cut owner's writes, at 2.84 s of 3.

**`TwoHistoriesIT` counted the start of eight JVMs against its wait.** It failed once in a starved `mvn verify`, with a controller that was still "catching up" after 30 s.
Our first guess was an order of starts that leaves it stuck, but both extreme orders passed. With three copies on seven cores, the controller first answered after 12 to 16 s, passed through that very state, and halted 3 to 5 s later.
So a slow start is the likely cause, though the failed run's logs are gone. The test now waits until each process answers, and only then begins its 30 s.

## `SnapshotsIT` no longer waits for a tear

CI refused a tree because this test failed after 59 s, where it usually takes 34. The message was lost behind the nodes' logs, so the summary now ends with each failure's message. **We could not prove which assertion failed.**

A scratch copy waited for the control's tear eight times in each race, and ran six times on four cores.

| Wait for the control to tear | Waits | Median | Longest |
|---|---|---|---|
| First race | 48 | 0.3 s | 1.6 s |
| Second race, with the delay raised to 60 ms | 42 | 1.2 s | 11.2 s |

The new race, made six times as long, saw no torn snapshot and no failed read in 3,000 cycles and 200,000 reads, of which 181,000 were the reader's with copies.
So a wait of 30 s is rare and possible, and it fits the time. The wider gap helped less than we had thought: once the owner seems slow, the client also asks the backup, which is not delayed. The first wait after the change had 130 to 327 keys answered that way.

The race now has a fixed number of cycles, and no control. The control only showed that some reader had once spanned both writes. Held tests now make every kind of read do so, in every run: `HeldSnapshotsIT` as before, with and without copies, and `HeldLinkedSnapshotsIT` for linked reads.
That one holds the question about the secret, and then the answer, since a linked read looks at its own keys both before and after it asks.
With `ReadSet.isSnapshot` always true the race fails, with 24 torn reads of 209. With `Fetched.heldAt` always true both linked reads fail, on the held answer.

The same hunt found that `PlantedBugsTest` of the simulation, which takes ten minutes at the lowest priority, passed the runner's 15 minutes on a busy host. A job now counts as hung after 30.

## What is nearest to its limit

We ranked each timed check of one whole run by its evidence over its limit. The host stole up to 20% of the CPU during that run's scenarios.

| Check | Share of the limit | What would give it slack |
|---|---|---|
| `owner-crash`: reads resume after the first kill | 2.5; usually about 0.4 | Less CPU in a cold cluster |
| No read fails from a cold start: the longest read | Over 1 in `rolling-restart`, 0.63 in `churn`, 0.54 in `guard-loss` on PostgreSQL | The same |
| `controller-outage` on PostgreSQL: no write is unknown | One was | [Done](../never-choose-a-primary.md) |
| `owner-crash`: writes resume within 3 s of a silent cut | 0.93 | [An earlier expiry](owner-crash-misses-its-limit.md#expiry-at-the-deadline). The term and the grace leave 0.4 s on any machine |
| `owner-crash`: the first cut's 8 s | 0.83 | The same, for a leader that waits 6 s |
| `operators`: the longest outage | 0.80 | Not looked into |

In one starved `rolling-restart`, of 487 s of CPU the compilers had 135, and the controllers 77 with their compilers. Nothing was changed for that.
