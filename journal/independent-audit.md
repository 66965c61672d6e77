# Checking the promises a second way

**Partly not shipped.** What this entry says of commits after 7c8a25b4 describes the tree of 03daedd8, which was never released.

## The problem

`verify` and the simulation share one checker, which orders operations by the versions that the system itself hands out.
A blind spot there would hide a bug from both. So [audit/](../audit/README.md) was written from the documents, shares no
code with them, and searches for an order by values alone. All judgements below are model-labelled.

## What is promised, and what checks it

The list was made afresh from the design, the README and every page of the manual. *Full* is `audit/run` on either store, and *deployed* is `--deployed`.
[audit/README.md](../audit/README.md) says how each of their checks works. Other names are scenarios of `verify`, or tests.

| Promise | Checked by |
|---|---|
| 1. An acknowledged write survives any crash | Full; `chaos`. **Real power loss is not checked** |
| It survives a replaced, restored or rolled-back node | Full; `operators`, which alone has clones and lone founders |
| With every copy gone, the cluster stops and says so. Each step of "Lost disks" works | Deployed |
| 2. Every key is linearizable, by the client with each kind of copies, linked mode and the gateway | Full; deployed; every scenario |
| Leased copies stay fresh through pauses, lapses, sharing and a `close` | Full. A lease that is offered unasked (R5) is invited, but no client can tell |
| 3. A former owner's write is never applied; a refused one never; none twice; an unknown one only until a move | Full; `stalled-write`, `guard-loss` |
| 4. A range is out for 30 s at most | Full and deployed, by 32 probes, and after some faults by 5,000 keys; `mass-takeover` |
| Reads resume in 250 ms or 1 s, and writes in 2, 3, 4, 8 or 10 s | `owner-crash`, `guard-loss`, `controller-outage`. The audit only prints times |
| Moves, drains and rolling restarts fail nothing; nor does the loss of all controllers | Full; deployed; `churn`, `rolling-restart`, `controller-outage` |
| 5. A read is of one instant; batches are whole and serializable; listings are fresh | Full; deployed; `--bursts`; `snapshots` |
| Versions never repeat, also after `recover` or `accept-loss` | Full; deployed |
| A cluster that is created anew is followed, and another of its name is not | Deployed, for cache servers; `operators`, for clients too |
| Nodes can be added, drained, re-addressed and replaced under load | Deployed; `rebalance`, `operators` |
| A zone can be lost | Deployed, on one machine |
| Data of 0.1.0 opens whole | Full, with `AUDIT_OLD_RELEASE`, and a kill in the middle of the conversion |
| A backup is of one instant, restores whole, resumes, and is refused if damaged | Full; deployed; `BackupIT`. Its pause of 500 ms is not judged |
| PostgreSQL: a fail-over loses nothing; an older database is refused; `pg_dump` restores; SQL cannot bypass the cache | Deployed; full; `failover` |
| PostgreSQL: poolers and start-up refusals | The module's tests. **Only version 15 is checked** |
| TLS, rights, prefixes, removal, rotation and renewal; no value or secret in a log | Deployed; `SecurityIT`. **A certificate that does expire is not checked** |
| Overload costs only the surplus, and refusals are definite | Full and deployed, for answers and outcomes; `surplus` and `overload`, for rates |
| The gateway answers in 2 s, in order, and not by closing | Full; deployed |
| Size limits, the gateway's memory, exit codes, settings, metrics and alerts | The acceptance tests; some exit codes also by the audit |
| Listings are fresh from a leased copy; compressed values come back whole | Every form but `--bursts` |
| A client on several loops, and a decoder, are as fresh; a read ends by its timeout | Every form but `--short` and `--bursts`. **A client that adds loops by itself is not made to** |
| Reads that share a fetch are fresh; writes go round a cut link; an unknown or abandoned write undoes no later one | `--partial` |
| A storage group that is down takes out only its own keys; the wall clock may step | `--partial` |
| `restore-lost` changes only the lost keys, and drops every copy of them | `--write-off`; `LostGroupIT`, which alone brings the lost disks back |
| Nodes of two releases work together; old data opens whole | `--upgrade`, with new clients; `verify upgrade`, with both; `old-releases` |
| Speed and scale | `bench`, and not the audit. **The design's 20 M reads/s and 6 TB are a projection** |
| The systemd unit; the dashboard in Grafana | **Not checked**, as the manual says |

| Caveat | Checked by |
|---|---|
| Nodes never lie, and `fsync` is honest on all but one disk | Not checkable. `BadDiskTest` damages disks |
| Monotonic clocks run within 5%, and one of two clocks outlasts a suspension | The simulation, up to that limit |
| Something reachable remembers a rolled-back disk's last writes; on PostgreSQL after 0.3 s | The audit leaves only the controllers' disks as a witness. It does not go past that |
| No process runs beside its copy while a second disk is rolled back; what was replaced whole is stopped | Not checked. Replaced controllers that return are, in deployed |
| A takeover needs majorities, CPU time and disk space; a move's fallback needs both its servers | Full takes majorities away, and counts from the repair. Starved runs gave no wrong answer |
| An export and a `scan` are of no one instant; a repeated write is a new one; an absent key has no version | Nothing to check |
| A gateway's or a linked server's certificate reaches every key; disks and backups are not encrypted | Nothing to check |

## Results at d332cc65

No run found a stale, lost, doubled or torn result, nor a right that this release's nodes let through. **Most runs failed a check of timing or availability.** None of those was mended in the system. The runs do not cover later commits, such as 524bbe9d and 400d643b, which change flow control.
Each run had an 8-core virtual machine, which its own load took to a load average of 30 to 50. Times include starting a command. No bug was planted in the system to prove the new checks, only in the checker's tests.

| Run | Operations | Longest outage | Verdict |
|---|---|---|---|
| `replicated` | 18,421,987 | 23.1 s | **failed**: 319 of 742,149 operations in the maintenance; 37 gateway answers over 2 s; one late timeout |
| `postgres` | 13,557,185 | 24.3 s | **failed**: one late timeout |
| `replicated --partial` | 5,670,780 | 24.1 s | **failed**: one gateway answer after 2.11 s; one late timeout |
| `postgres --partial` | 2,875,275 | 8.2 s | passed |
| `replicated --deployed` | 2,745,935 | 24.2 s | **failed**: 1,048 of 209,676 in the restart; one gateway answer after 2.01 s; two late timeouts |
| `postgres --deployed` | 1,803,095 | 8.6 s | **failed**: 104 of 158,816 in the restart; one gateway answer after 2.02 s; one late timeout |
| `replicated --upgrade` | 2,922,597 | 8.9 s | **failed**: 223 forbidden reads, by the old gateway |
| `postgres --upgrade` | 1,960,795 | 7.3 s | **failed**: 120 such reads. Not repeated |
| `replicated --upgrade`, with that check corrected | 2,552,999 | 7.4 s | passed |
| `replicated --write-off` | 837,610 | 5.5 s | passed. Of 2,200 lost keys, 419 were seen to go back, and no other key did |
| The same, on another machine | 770,562 | 10.6 s | passed: 575 of 2,837 |
| `replicated --short` | 1,019,464 | 20.6 s | passed. The gateway's slowest answer took 1.97 s |
| `replicated --bursts` | 223,138 | | **failed**: no write left in a burst |

`verify upgrade` from 7c8a25b4 passed, with 3,219,081 answers and no failed read. `old-releases` passed for 3da36f2 and 7c8a25b4 on both stores.
The simulation passed seed 7415369, and 24,000 new seeds from 31000001. It ran about 12 a second, so 100,000 did not fit. An old seed need not give the same history on new code.

**A new client's timeouts fire late.** In five runs, a client's first or second read with a timeout of 200 ms ended after 1.5 to 4.7 s. Its process had just started, and we suspect that its loops were loading classes.
Later reads took 0.52 s at most in the three records that we searched. Four of those runs also counted the wait for the loop, which was the audit's mistake. The fifth did not, and had 1.75 s, so the check stays.

**Restarts are noticed on a starved machine.** In `replicated`, 307 of the 319 failures came in the load's first 23 s, while processes were cold, and the other 12 were refused writes at the gateway.
Of its 37 slow answers, 36 came as the gateway restarted. The audit's load has grown by the client on three loops, which may have added to all this. In `replicated --deployed` we found three causes:

- Writes took 300 to 700 ms on average before and between the restarts, so the gateway's 1.5 s ran out for some.
- A storage node was given a group's lead a second after it had caught up from its restart. The lead went back 5 s later, and came again at once. Reads of many keys that began at the first change timed out, while a cache server drained.
  Leads are evened out with no regard for a node that is still cold.
- In four bursts in a row, nearly all of 24 reads of 1,024 keys timed out, while their client's write under the same tag took under a second. **We did not find why.**
  The same bursts took 1.9 s at most on a cluster without TLS or other load, beside 40 busy processes and under three moves.

**Bursts were not reached.** That load made about 300 reads a second, where bursts need 1,000 pauses, and its operations took 130 to 660 ms. Runs at 09db90e7 had 14 to 22 times as many operations.
We did not run an earlier commit on the same machine, so we cannot tell a slower machine from slower code. This commit's bursts are not checked by the audit.

**The old gateway ran other users' transactions.** The forbidden reads came at the rate of the one step that sends `EXEC` after another user's `AUTH`. On the replicated store, the last came 0.2 s before the gateway was upgraded.
The changelog lists that bug of 0.2.0. The step now has a name of its own, and in `--upgrade` it is judged from the gateway's upgrade on. With that, none of 39,256 forbidden attempts succeeded.

**Exit code 4 was the audit's mistake.** It expected 4 of a `put` that waits behind other writes before a held link. That write may now expire unsent, and 3 is then true: in both full runs it ended so, and was never applied.
It may end with either now. A further `put` on the idle cluster must end with 4, and did on both stores.

## Results at adeb2798

Each full run had an 8-core virtual machine at a load average of 15 to 42, and began on data of 3da36f2. Times include starting a command, which took 2 to 4 s, so they confirm only the limit of 30 s.
No bug was planted in the system to prove these additions, only in the checker's tests.

| Full run | Replicated | PostgreSQL |
|---|---|---|
| Verdict; time | passed; 30 minutes | passed; 20 minutes |
| Operations; reads of several keys; batches | 17,403,064; 894,778; 67,496 | 11,210,008; 655,296; 64,995 |
| Wrong answers; keys of the earlier release lost | 0; 0 | 0; 0 |
| Operations while all controllers were down; failures | 514,590; 0 | 478,672; 0 |
| Controllers killed during moves, twice: the probes write again after; writes across all ranges that then failed | 1.6 and 1.7 s; 0 of 10,000 | 2.2 and 2.0 s; 0 of 10,000 |
| Copies that were used again after a lapse | 62,876 | 43,406 |
| The longest outage; the gateway's slowest answer | 24.7; 1.79 s | 18.7; 1.78 s |
| A surge of 40,000 writes with a timeout of 300 ms: committed; refused; unknown | 15; 39,956; 29 | 77; 39,922; 1 |

| `--deployed` | Replicated, on 32 shared cores | PostgreSQL, beside it | PostgreSQL, on 8 cores |
|---|---|---|---|
| Verdict | **failed one check** | passed | passed |
| Operations; wrong answers | 2,414,493; 0 | 1,871,710; 0 | 1,746,959; 0 |
| Forbidden attempts; those that succeeded | 38,177; 0 | 29,759; 0 | 29,588; 0 |
| A lost secret was last served after | 0.70 s | 0.42 s | 0.42 s |
| The longest outage | 9.6 s | 5.9 s | 8.1 s |
| Operations during the renewal and restart; failures | 219,896; **5** | 177,612; 0 | 159,269; 0 |

**Five operations failed while nobody should have noticed anything.** The gateway refused four writes and failed a listing. Two of those ended before any node was stopped, and writes were taking 100 to 380 ms on average, at a load average of 35 to 66.
We suspect the machine, but one refusal came after only 0.57 s, which may be the new pacing of writes. The run was not repeated, and has not been completed on a machine of its own: one there was stopped after 40 s for want of time.
Four trials on earlier commits, at a load average of 70 to 150, failed the same check with 26 to 559 operations, and three also missed the gateway's 2 s. None gave a wrong answer.

**A surge is now refused almost whole.** At 09db90e7, 20,285 and 31,464 of those writes committed, and 16,212 and 6,811 were unknown. Outcomes are now definite, but under 100 commit, which is far below what the cluster can take.
The client is new and the machine saturated. No check judges this.

**A linked server did not follow its users.** With TLS it needed an `Accounts`, of which the only public one admitted nobody, and nothing reloaded its files. A removed user still read and wrote there after 186 s.
After a rotation, a client with the new secret had 671 of 2,345 writes refused, for as long as we waited. `LinkedBuilder.tls` mends both (2255a15a).

**One forbidden key failed its neighbours.** The client packs several calls into a request, and the server denied all of it. So 81 of a tenant's 9,501 allowed reads failed at once. We saw it only while reading a record for another reason.
It is fixed in 7d231200, and has a check.

**The audit's own mistakes.** It asked a controller that did not lead why the database was refused, and it searched its own commands' output for leaked values. Both checks were corrected.
The replicated run is still over its aim of 25 minutes, of which judging takes about 4.

Every test that the next section calls weaker or loosened is restored: `TakeoverTest`, which now asks both the map and who serves, `RetryWindowTest`, `SnapshotTest`, the client's `ReadLeasesTest`, `OperationsIT`, `AlertsIT` and `ArchitectureTest`.
`OperationsIT` may first wait out a line about failed writes, if the metrics show one. These judgements come from reading the changes.

| Change to a test since 005290df | Judgement |
|---|---|
| `FanOutTest`'s optional full-size case, which is new, lost its limit of 100 ms on the p99 | Weakened after it failed, and restored in c97b4f6e. Its seed 1 misses that limit, as [scale.md](../docs/performance.md#on-separate-machines) shows |
| `ClusterQueries.hitShare` takes both counts from the same replies | As strict. The old counts covered different times, and could err either way |
| `QuietKeys.write` bypasses the load's retries | As strict. The write is still recorded and must commit. A retry could only change a key that must stay unchanged |
| The fault proxy has two carrier threads | As strict. No limit or fault changes |
| The scenarios run only with `-Pscenarios` | CI runs the same ones. A plain `mvn verify` no longer does |
| `SnapshotTest`'s old copy has a size | As strict. Only the fixture grew, so that giving it up frees enough room |
| `BacklogTest` gives a stalled peer 4 s, for 1 s | Looser on time, with the design and the manual. A new case keeps others out for 0.5 s at most |
| `Readiness` ignores, after 15 s, ranges that began to move in the last few seconds | Slightly more lenient, and sound. A move that is stuck still counts |
| The `ReadLeasesTest`s and the model let a reply renew a lapsed lease | They follow R1 and R4. Three planted bugs replace one, and new cases forbid renewing a recalled lease |
| `FallbackTest` reuses a guard once no write under it is out; `ClaimsTest` lets a merged batch pass others | They follow M6, C6 and C5. Each still forbids the unsafe case |
| `StoreContract` and `StandbyTest` lose `readTogether`; `RightOfWayTest` its cases of the lease's thread | The mechanisms are gone. A batch's keys are still all read back |
| Every fourth seed of the simulation has shared copies and linked reads | Those seeds are new histories, with the same checks. The planted bugs keep their limits |
| `SecurityIT`, `CopyTableTest`, `verify surplus`, `PlantedBugsTest`, the model `fallback`, test rigs | As strict, or stricter |

## Moves that fall back, leaders' leases, and flat copies

The audit had no value over 20 KB, no `readEach`, no clients that share copies, no overload, no storage leader cut from its peers, and it stopped all moves before it killed the controllers.
Full runs now have each. No bug was planted in the system to prove these additions.

Each run had an 8-core virtual machine at a load average of about 30, and began on data of 3da36f2. Times include starting a command, which took 2 to 4 s on such a machine, so they confirm only the limit of 30 s.

| At 09db90e7 | Replicated | PostgreSQL |
|---|---|---|
| Operations; reads of several keys; batches | 16,486,834; 872,485; 68,273 | 11,691,499; 702,712; 63,679 |
| Wrong answers; keys of the earlier release lost | 0; 0 | 0; 0 |
| Operations while all controllers were down and nothing moved; failures | 493,436; 0 | 463,113; 0 |
| Controllers killed during moves, twice: ranges that one server took back; the probes write again after | 14 and 13; 1.8 and 2.0 s | 12 and 12; 2.3 and 2.0 s |
| Backups of one instant; keys restored | 6 of 6; 161,281 | not checked |
| The longest outage; the gateway's slowest answer | 21.3; 1.78 s | 21.7; 1.78 s |
| A surge of 40,000 writes with a timeout of 300 ms: committed; refused; unknown | 20,285; 3,503; 16,212 | 31,464; 1,725; 6,811 |

Both passed. So did a short run, of 871,225 operations, and two of `--bursts` on new clusters, of 3,205,889 and 4,900,388, in which 32,216 and 82,725 writes left in bursts.
Two full runs at 2a8e82f7 were stopped half way for the fix below, and were not judged. Only 32 probe keys show whether ranges resume, so a range that stays out can pass unseen.
The surge left more writes unknown than it refused. That breaks no promise, but overload is meant to give definite refusals. We did not try the default timeout.

**A range did not fall back.** In one of the first two tries, at e6b3871f, one range refused all writes for 62 s, until the controllers were back. The promise was 4 s. No node but the controllers had failed.
A story then gave the same stall every time: the target remembered only its latest early guard, so after a second move it offered its guard in exchange for one that the old owner had never had.
That is fixed in 09db90e7, and the story is in `FallbackTest`. The record cannot prove that this was the cause on real processes. Three other cases were known, and were missing from the promise, which now names them.

**The audit's own mistakes.** Its ports lay in these machines' ephemeral range, and two trials ended when a node could not listen again. Beside the other load, the contended keys are read too seldom to cause bursts (S7),
so those have a run of their own. Its first form had 16 writers for each server, where a burst must gather 32, and failed as "not exercised" after 1,943,919 operations with no wrong answer.

Where a row says that the old form fails, we ran it at e6b3871f. The other rows come from reading.

| Change to a test since a955ac1f | Judgement |
|---|---|
| `TakeoverTest.mostOfADeadOwnersRangesGoToTheirDeputies` asks who serves, and no longer what a server's map shows | Weaker, and the old form fails. All 21 ranges are served at 2.58 s, but the map shows 10 at the limit of 2.8 s, and all at 2.88 s. It is stricter in requiring that they are served |
| `RetryWindowTest`: three cases give an overload 7 s to settle, for 5 or 6 s, and the fake server sheds | Loosened with the design, and the old times fail. Reads now wait out nearly their whole timeout before the surplus is refused promptly. The limits after that are the same |
| Raft's `SnapshotTest.aSmallStateKeepsAShortLog` waits for a snapshot after each 3 MB | Weaker: it no longer bounds the log under a writer that does not wait. It is stricter on how often snapshots come ([since restored](a-bounded-log.md)) |
| The client's `ReadLeasesTest` recalls a changing key once, for 20 times | Weaker on cost, and the old form fails, as the key regains its lease later. Its checks of freshness are the same |
| `OperationsIT` allows a line about failed writes in a sound node's health | Slightly weaker, also before its first fault. Any other line still fails it |
| `AlertsIT` waits for `status` to name a group without a leader | Weaker on time, which nothing promised. It asks for more words, and of the status page too |
| `ArchitectureTest` lets `ObservedClient` read the clock | Weaker by one class, which only times calls for a listener |
| `HandoverTest`: a silent donor's copy ends within 1 s, for 10 ms | It follows the design, and now shows directly that neither the move nor a read waits for it. A move that is in no hurry does wait |
| The gateway's `MemoryTest` loses its case of large values fetched a few at a time | The mechanism is gone. Two cases test its successor |
| `Failover`, `Steps.expectExplains` ignore the line about failed writes | As strict. Without that, the new line would pass for the explanation that they require |
| `BackupIT` fills its ring before the first backup | As strict. The test was wrong to count on that race |
| `LocalReadsTest` fetches only the foreign key again | As strict. It still forbids the torn pair |
| `Nemesis` has two more faults; `PlantedBugsTest` three more bugs | Each old fault comes a little less often. The old bugs keep their seeds and limits |
| The controllers' `HistoryTest` adds the four seeds that had failed; `thousand-servers` has a floor for a server with a hot key; `verify surplus` writes after the stall; `SnapshotsIT` needs a tear of its control in both races | Stricter. Each answers a weakness named in the next section. `SnapshotsIT` may race for 30 s more to get its tear, with every reader still judged |
| `controller-outage`, `owner-crash`, `SecurityIT`, `BenchIT`, `CopyTableTest`, `ClientRacesTest`, `KeySetRacesTest`, `LeaseRacesTest`, `AdmissionTest`, the Spin models, test rigs | As strict, or stricter. The two scenarios' new faults are in their full forms only |

## Short leases, leases from storage, and backups

The audit had no controller outage under a surviving owner, no owner that rejoined, and no backup. It now has each. To see that the new faults
can show a break, we took the grace after a fence (L10) and the recall at a tenure's end (R4) out of one build. It gave 69 keys that were not
linearizable, with stale reads both as the controllers returned and after an owner rejoined. No torn backup was planted in the system, only in the checker's tests.

Each run had an 8-core virtual machine, and began on data of 3da36f2. Times include a second or two for starting a command.

| At 9c1a9d42 | Replicated | PostgreSQL |
|---|---|---|
| Operations; reads of several keys; batches | 6,960,795; 393,440; 59,331 | 5,355,037; 331,105; 53,293 |
| Wrong answers; keys of the earlier release lost | 0; 0 | 0; 0 |
| Operations while all controllers were down; failures | 416,662; 0 | 390,297; 0 |
| Backups of one instant; keys restored | 6 of 6; 60,474 | not checked |
| Writes resume after an owner is killed; paused just after that; the longest outage | 3.7; 7.1; 17.0 s | 3.7; 7.4; 20.0 s |
| Reads resume after an owner is cut from storage; from the controllers too | 8.8; 4.6 s | 4.0; 2.3 s |

Both passed, as did two runs at d30455d0, of 6,791,260 and 5,275,694 operations, and the last two, at 17c5443e, of 6,843,387 and 5,670,961.
No run has a leader that all cache servers cannot reach, which that commit is about, nor the small change to its wait in 3d6481a6.

**An owner that answered only its clients held their reads.** Cut from storage and the controllers, it still answered pings, so nobody asked its backup.
Java reads took 2 to 4 s, and the gateway's failed, for 10 s. It now refuses once its lease has lapsed. An owner that loses storage alone keeps its lease,
and its misses still wait until its ranges are moved.
The documented 3 s are not confirmed: the replicated store's probes still took 4.6 and 4.7 s. Each waits for its last read, so one that hung may be to blame.

**A test that was pinned to the old term hid a loss.** We ran the controllers' `HistoryTest` on the default of 2 s, for 1,500 seeds. In seed 776, a paused server
whose link was reset lost its lease while the database was in doubt, and with it the only knowledge of a commit. That is fixed, and the default term has its own case.
Seeds 293, 540 and 1216 fail on one term or both, and we blame the fake database: a restarted controller's gate starts open, where the real one starts closed, and a
rollback keeps the number of a life whose first commit it undoes. That blame was wrong: both were [bugs of the system](what-rare-seeds-found.md).

| Change to a test since 2e2dba8 | Judgement |
|---|---|
| `NothingTornTest` is back at 1%; `MoveTest` and `AdmissionTest` have their old cases; the stores' tests name the replaced guard | Stricter |
| `LeaseTest`, `OwnerAgentTest`, `OperationsIT`, `verify overload`: storage is cut too, and times gain the grace | They follow L10. `LeaseTest` keeps the 6 s term, and `TakeoverTest` holds the default |
| The controllers' `HistoryTest` sets a term of 6 s | Loosened, as above. With the new case it is stricter than before |
| `verify owner-crash` allows 3 s for 8, after 20 s of calm | It follows L11. Only the short form still has faults back to back |
| The cache's `WritesTest`, `BatchesTest`, `HandoverTest` and `ReadLeasesTest`; the client's `ReadsTest` and `WritesTest` | They follow C5, M1, R2 and C2, and are as strict on the paths that they test |
| `verify`'s `Load` retries until an operation that began after the last failure | The test was wrong, and counted idle time as an outage. The limit is the same |
| `SnapshotsIT` races twice | As strict for all but the reader with copies, whose race needs no tear in the control |
| `verify surplus`, which is new: its writers come before the stall | Eased after a failure. Nothing now writes on a link that was closed for stalling |
| `thousand-servers` lets a busy server with a hot key hold fewer than 48 ranges | Loosened after a failure. The old check did forbid what the sharder should do, but the new one has no lower limit beyond one range for such a server. It also requires every server to be up |
| `Nemesis` has two more faults | Each old one comes a little less often. The planted bugs keep their seeds and limits |
| `SpansTest` no longer wraps its times around | That work left the class. Half of the simulation's clocks wrap |
| `PausePoint`, `OverlappingReadsTest`, `verify snapshots`, `LinkedModeIT`, `SecurityTest`, the Spin models, test rigs | As strict, or stricter |

## Snapshots, batches and operators

`verify` judges promise 5 by a graph over versions. The audit instead shapes its load so that values and times suffice: writes in
a chain across tags, sets of keys that are always equal, and listings that spell a key's value and so enter the search as reads of it.
This misses a tear between two overlapping writes of different batches. With the client's confirming of young answers taken out, a short
run reported 15 reads of two instants and 382 that showed part of a batch. No torn batch was planted in the system, only in the checker's tests.

Both runs began on data of 3da36f2, at a load average of 85 to 280 on 32 cores.

| | Replicated, a1df03c | PostgreSQL, 034a4fd |
|---|---|---|
| Operations; reads of several keys; batches; overlapping races | 4,942,301; 282,668; 22,639; 890 | 3,603,169; 206,627; 21,830; 671 |
| Wrong answers; keys of the earlier release lost | 0; 0 | 0; 0 |
| Service resumes after `recover` is started; the longest outage | 17.7; 23.5 s | 18.5; 18.5 s |
| The gateway's slowest answer | 1.78 s | 1.77 s |

**Both failed on one fault.** A controller was rolled back in place while the other holder was down and every cache server restarted.
It and its lagging peer elected a leader and overwrote the sound disk on its return, and only `recover` helped. The first fix asked cache
servers, which this fault kills. The second rebuilt the controllers unaided, but `/health` still asked for `recover`, so `cluster up`
gave up. All five runs that reached this fault before eb7cb02 failed on it.

| Change to a test since 3da36f2 | Judgement |
|---|---|
| The scenarios' limits and seeds, `CheckedLoad`, `FormerOwner`, `BadDiskTest`, the gateway's tests, the old models | As strict. `DEL` across tags is now expected to be refused |
| `LoneFounderTest` cuts the founder off; the readers of the catalog's race and of `SnapshotsIT` overlap more writes | Stricter |
| `Outage` counts from a repair; `all-controllers-restored` recovers between its crashes | Sound. The promise already counted from the repair, and each outage is held to 30 s |
| The controllers' `HistoryTest`: a new life confirms unanswered commits | Sound. With the old oracle 9 of 100 seeds fail, each by a refusal with nothing acknowledged lost. The new one also protects commits that a read may have shown |
| Raft's `HistoryTest` leaves a lone founder its witness; a batch may merge (C5) | The tests were wrong: one demanded the impossible, and one forbade a stated rule |
| `NothingTornTest` allows 2% of misses, for a guessed 1% | Loosened after a failure. The checker misses 1.8% of the anomalies, all with deletes, which the simulation's oracle does see |
| `MoveTest`: the new owner may serve after the move returns, within the same 50 ms | Weaker, and the old form fails now. Only the fencing is promised by then |
| `AdmissionTest`, rewritten with its subject | Not comparable case by case. No case is left for a disk that lost only its last vote |
| The simulation has 8 keys at least, for 3, and more kinds of calls and faults. The full `chaos` gives a third of its turns to operators | Each old fault comes less often in the same time |

## Results at commit bc7b0da

Each run had 8 cores of a busy 32-core machine, and began on data that commit e677f30 had written before it was killed.
Operations and times are counted as in the next section. Both runs passed.

| | Replicated | PostgreSQL |
|---|---|---|
| Operations; keys; moves | 2,571,662; 56,807; 5,449 | 1,958,052; 45,115; 5,707 |
| Keys not linearizable; values applied twice; commands out of order | 0; 0; 0 | 0; 0; 0 |
| Keys of the earlier release that were lost or changed, of 4,003 | 0 | 0 |
| Operations during moves, a drain and a rolling restart; failures, but for the gateway's reconnects | 361,466; 0 | 224,468; 0 |
| Service resumes after an owner is killed; paused; cut from storage; cut from its clients | 7.9; 8.2; see below; 9.1 s | 7.3; 7.9; 11.2; 8.9 s |
| Service resumes after guards are lost; after a restart of everything | 2.3; 11.8 s | 3.6; 11.6 s |
| The gateway's slowest answer | 1.78 s | 1.77 s |
| Reads that shared a reply; that a later write passed | 66,811; 3,605 | 39,041; 2,635 |
| Client copies that a backup confirmed; keys read in place | 622; 463,326 | 783; 338,978 |
| Writes just after a client's `close` that took over 400 ms | 5 of 670 | 2 of 516 |

**One fault hit nothing.** In the replicated run, the cut from storage delayed no probe, so it was mended before the long pipeline
began. The server seems to have owned no probe key. We do not know why, since a run that passes deletes its logs. Each victim is
now given a probe key first, and a pipeline that meets no fault fails the run. The three faults of owners were then run alone on the
replicated store: 322,628 operations, no wrong answer, and service back 10.6 s after the cut. No whole run has had those probe keys yet.

**Closing clients kept their leases.** At b9f948d, 251 of 316 writes just after a `close` waited about 500 ms, and 206 of 271 on
PostgreSQL. Those runs, of 2,183,922 and 1,834,172 operations, failed on that alone. Netty closed the sockets of the client's own loop
before it ran the queued farewell. The unit test has a simulated loop, and could not see that. At first the audit asked only for one
prompt write, and passed. The low count gave it away, and it now asks for four in five. Their longest outage was 14.5 s.

A first replicated run at b9f948d, of 2,292,309 operations, gave no wrong answer, but failed by the audit's own fault. It dated the
gateway's restart by the output of `cluster restart`, and noted that 0.8 s after the gateway's log showed the drain, so it blamed the
closed connections in between. It now polls `/health`, and counts from the last request that found the gateway well.

The signs that the load takes each way of answering are indirect, so in that first run JFR counted method calls for 200 s. The process of
`Shortcuts` took 1,075,108 answers from shared replies, and its windows were asked 124,439 times and let 95,883 requests leave. The linked server,
as a backup, looked for its own copy of a version 4,686 times, and read a value from storage 196 times. No public count shows a backup's own copy.

## Results at commit 9512d37

Each run had 8 cores of a busy 32-core machine, and every link went through the fault proxy. Each key of a read counts as
an operation. Times count from the start of the command that caused the fault, which adds a second or two.

| | Replicated | PostgreSQL |
|---|---|---|
| Operations; keys; moves | 1,096,028; 34,635; 2,709 | 973,528; 31,573; 2,451 |
| Keys not linearizable; values applied twice | 0; 0 | 0; 0 |
| Unknown writes that never landed, held before the owner; before storage | 8; 90 | 9; 81 |
| Writes resume after an owner is killed; paused; cut from storage | 8.6; 9.8; 8.0 s | 7.5; 8.2; 12.3 s |
| Writes resume after guards are lost; after a restart of everything | 2.9; 18.2 s | 2.4; 16.1 s |
| The gateway's slowest answer | 1.79 s | 1.77 s |
| Slowest write while a lease holder was paused | 0.16 s | 0.02 s |

Some of those unknown writes waited in the cache server and never reached the link. On PostgreSQL, most did.
An earlier pair of runs, at 4601f5a and a load average of up to 290, found no wrong answer in 1.8 million operations.

## What it found

**The tail of a stalled pipeline was late.** Of 10,000 writes to an owner without storage, 5,902 were answered after 3 s,
one of them with `UNKNOWN`. The gateway stopped reading at 4,096 commands, and the rest got a fresh 1.5 s once they were read.
It now reads ahead when its queue is held up, and the slowest such reply takes 1.7 s.

**A restart can come close to 30 s.** On the overloaded machine it took 28.5 s, of which 13 s passed before the controllers listened.

## Where the audit itself was wrong

- It first reported that restart as 30.6 s, since it ignored answers given before `cluster up` returned. The check was
  corrected, with the same origin and limit, and the same record was judged again.
- We planted bugs in a copy of the system. With read leases that never expire, it reported 9 keys. With fencing off on
  PostgreSQL, it reported none: other ranges' writes had filled the held connections. Now the old owner has only the one
  range, and writes to it come three times as often. With G4 and C8 off, it reports 15 keys there. The replicated store gave 39,
  before the rate went up. Both rules were caught on both stores.
- One recorder died of `IOException`s that seem to have passed a `catch` for them, on virtual threads of JDK 25.0.3.
  We did not find out why. It has not happened on platform threads.

## Changes to tests

Each test that was changed after it had failed was compared with its original.

| Change | Judgement |
|---|---|
| `GatewayIT`: a smaller value and a shorter pipeline | Weaker. The 300 pairs are back, and so are the 4 MiB, with five tries for an answer in time |
| `Outage`: a fault is blamed for 12 s at most, and not for what a later one cut short | More lenient by up to 12 s, and sound: the record says nothing about that time. `chaos --seed 11` has no passing run on record |
| `BadDiskTest`: waits for the leader's faults only | Sound. Followers may be tested less, but every replica must now keep its files |
| `ScenariosIT`: scenarios run apart from other tests | Limits and seeds are the same, but the machine is quieter |
| `ArchitectureTest`: `NativeBlock` may touch the real world | One more exception, for the memory allocator |
| `ThousandServers`, `Load` | Stricter |
| `Simulation`, `FormerOwner`, `Overload`, `StalledWrite`, `Observed`, `Episode`, `MoveTest`, `StorageStoriesTest` | The test was wrong, and is as strict as before |

Between e677f30 and bc7b0da, no fault test's limit, timing, workload or seed was loosened.

| Change | Judgement |
|---|---|
| `aLeaseCountsFromTheRequestNotFromItsLateReply`: a local read comes first | As strict. It fails when a lease is made to count from the reply |
| `backupReadsAreMerged...`: three questions and no hits, for two reads and no entries | As strict. It fails when a reader is made to join a round that has left |
| `leasesInUseAreKeptAlive...`: ten reads a second, for one | It asks less, as the client now pings less on purpose. That is about cost. Its check of freshness is the same |
| `anOwnerWhoseLeaseLapsed...`: counts storage reads by the server's own counter | The same numbers, from a less independent witness |
| `HitPathRaceTest`: the holder skips empty frames | As strict, and it still requires recalls. It would now ignore a message of another kind, where it used to throw |
| `PostgresStoreTest`, `LeaseTest`, `LinkedModeIT`, the Spin models, `PlantedBugsTest` | Stricter |
| `SegmentLogTest`, `SnapshotTest`, `AdmissionTest`, `SecurityIT`, `ThousandServers`, test rigs | As strict |
