# Testing ff962eb8, and the last fixes of 0.4.1

Status: a record. It follows [the later tests](testing-the-later-fixes-of-0.4.1.md). The testers were models that had not written the code. They had three or four busy cores, so they judged safety and no limit of time.

## Tests of ff962eb8

| Part | What was recorded | New bugs |
|---|---|---|
| The core, on both stores, with TLS, fronted tables and every client | 282,329 reads and 54,311 writes, and 22 shapes of rollback | 2, on PostgreSQL. [A recovery hid one lost write](bugs/a-recoverys-fence-hides-a-lost-write.md), which is fixed. [An accepted loss stopped the cluster again](bugs/an-accepted-loss-stops-the-cluster-again.md), which is fixed in part |
| Clients, connectors and fronted tables, through PgBouncer | 536,000 reads and 81,000 writes, with 114 faults | 1, fixed: [Node's pool stayed dead](bugs/silent-handshakes-fill-nodes-pool.md) |
| The operator's tools | About 190,000 reads and 108,000 writes | The same accepted loss, and a wrong exit code, which is fixed |

No record had a stale read or a lost write. On busy cores one had an outage of 39 s after all nodes were killed.

## The scripts of earlier bugs

| Scripts | Build | Hold | Fail | Cannot tell |
|---|---|---|---|---|
| 137, of the bugs before 0.4.0 | ff962eb8 | 130 | 4 | 3 |
| 72, of the bugs of 0.4.0 | 152be40b | 60 | 7 | 5 |

- Two failures were new to us: [a refill that never ends](bugs/a-learner-loses-its-log-between-attempts.md), which is fixed, and [deletes that free no room](bugs/flushes-take-the-room-for-compaction.md), which is open.
- The lost `WATCH` and Spring's hidden `EXEC` fail in both sets, and the failed `WATCH` in a pool fails too. They are known issues.
- Three scripts of overload failed, on a machine with five times as many runnable threads as cores.
- Going back to 0.3.2 failed. That script holds with 0.4.0, which is the release that one may go back to.
- Two scripts that cannot tell install the chart with `create=true`, which is refused now. One needs an older PostgreSQL, one waits for a torn read, and one was too slow to use up a range's versions.
- The script of the full heap still runs out of memory, since it does not wait for its clients to close. [A mended copy](bugs/closed-clients-leak-after-a-full-heap.md) held on an earlier build.

`mvn verify` in a fresh clone passed every module before the acceptance tests. We stopped it after 23 of their 54 classes, on that same overloaded machine. Four tests had failed by then. Three missed a timeout or a wait, and one record was too sparse to be ordered.

## Tests of the fixes

Again nearly every large fix had a fault, and none of those showed in a record.

| Fix | What its tester found | State |
|---|---|---|
| A recovery's fence | A second try could draw a lower fence, and a later rollback then passed. An abandoned recovery stopped the real controllers | Both fixed |
| A host that was promoted for a trial | A copy on the same timeline still won | Fixed |
| The same code | The cluster did not return to the right primary, and `serializable` as the default failed questions to standbys. Both were in 0.4.0 | The first is fixed, and held for a later tester. The second is open |
| A late asynchronous commit | Cold reads failed in any busy database | [Fixed](bugs/a-late-asynchronous-commit-is-read.md), unless a standby is over 20 ms behind |
| The wait for standbys | Beside a distant one, most misses waited in vain | Fixed. Its script passes, and no tester tried more |
| `front setup` | The database's owner could become a superuser. That was in 298e35fa, and not in 0.4.0 | [Fixed](bugs/a-database-owner-shadows-our-types.md) |
| Node's helpers | It hid unrelated errors, in two ways | Taken back |
| Node's pool | Calls with long timeouts failed or hung | Fixed |
| Audit lines | A former leader with a full log held up commands | Fixed, and no tester tried that |
| A slow node's lead | The tester never saw the lead move, but did not measure whether the node counted as slow | Shown only in a unit test |
| Netty 4.1, wide snapshots and refills | Nothing | |

One fix made a test unable to fail, and its tester noticed. That check is back.
Four stories of `UpgradeStoriesTest` no longer restart all controllers together, since that now stops the cluster on purpose. One marked story keeps the restart.

## The last check

It ran on 117b6c7f. Only the rule by which fills skip the wait for standbys changed afterwards.

| Check | Result |
|---|---|
| A record with every client, on both stores, with TLS and with fronted tables | 165,796 reads, 16,178 commits, 1,847 moves and 43 faults. No answer was wrong, and nothing was lost. Two checkers each caught a planted stale read and a planted loss |
| Its time limits | **One was missed:** a write took 2.7 s after a loss of guards, against 2 s. We did not trace it. Sixty late timeouts on busy cores were not judged |
| Eight rollbacks | None lost a write or served an old value |
| Data of 3da36f2, 7c8a25b4, 780bd9c6, d90e64cd and 298e35fa | All opened whole on both stores, as did their backups, dumps and exports |
| The examples and clients of 0.4.0 | All 44 checks passed |
| 59 of the scripts of 0.4.0's bugs | 57 hold. The failed `WATCH` still fails, and the one that waits for a torn read cannot tell |
| `bin/rangefence demo` in a fresh clone | Passed |

A last tester made 23 fail-overs and 13 crashes of a fronted database, which lost about 550 commits. No hit showed one.

## What the fixes cost reads

The method is that of [the first tests](testing-the-first-fixes-of-0.4.1.md#what-the-fixes-cost-reads). Each pair has all the fixes between its commits, and ran on a machine of its own. The benchmark has no fronted table.

| Commit | Queries a second for each core | Query p99, ms |
|---|---|---|
| 298e35fa | 2,840; 3,140; 2,940 | 2.8; 2.2; 2.4 |
| ff962eb8, beside it | 2,910; 2,750; 2,880 | 2.9; 2.6; 2.8 |
| 298e35fa | 3,180; 2,810; 3,030 | 1.9; 2.6; 2.3 |
| eb07d97d, beside it | 3,060; 3,000; 3,280 | 1.8; 1.9; 1.9 |

Single fronted misses were timed in turn on a busy machine, 1,000 in each run, with four writers. Each cell has the medians of three runs, in ms.

| Commit | Idle | Beside writes | With a standby | With both |
|---|---|---|---|---|
| 298e35fa | 3.3; 3.4; 2.5 | 3.1; 2.9; 2.5 | 4.7; 4.5; 4.3 | 4.7; 4.6; 3.9 |
| a92b9a9d | 2.8; 3.0; 3.0 | 3.4; 3.1; 3.2 | 4.8; 4.7; 4.4 | 7.4; 6.2; 4.4 |

With both, the p99 rose from between 5.3 and 6.8 ms to between 8.0 and 12.3.

## Leads that nobody tried

- Behind a pooler in transaction mode, which the manual rules out for cache servers, a fill's second question could reach another server after a fail-over.
- `ALTER TABLE ALL IN TABLESPACE` deadlocked four commits when two tables were fronted.
- Fronted reads return about 25 s after a frozen primary is replaced. Two silent hosts might pass 30 s.
- A `REPEATABLE READ` writer updates no rows after a table's rewrite. That made two reads look stale, and might explain [the eight earlier ones](bugs/eight-stale-reads-after-a-fail-over.md).
- A working gateway's first `/health` can give an outdated 503.
- `cluster restart` on a running cluster of 0.3.2 printed nothing for two minutes.
- A lone surrogate in a UTF-16 file is imported as U+FFFD, with no warning.
- `restore --check` can advise a backup whose base was pruned.
- `pg_restore --clean` between the fronting schemas of 298e35fa and today's reports errors. `front setup` then succeeds.
