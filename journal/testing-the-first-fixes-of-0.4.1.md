# Testing the first fixes of 0.4.1, and then the next

Status: a record. The testers were models that had not written the code. They shared a busy machine, so they judged safety and no tight limit of time.

## Tests of 64416010

| Part | What was recorded | New bugs |
|---|---|---|
| The core, on both stores, with TLS, and with fronted tables | 354,504 reads, 62,578 writes, 7,581 moves and 10 promotions | None |
| Clients, connectors and fronted tables | About 946,000 reads and 32,000 writes, with 88 faults | 4, all fixed. One was a stale read after a database was renamed into place |
| The operator's tools | About 29,000 reads and 24,000 writes | A second way to a false dispute, which is fixed, and three small ones that are open |

The small ones: two nodes can share a name, a sole controller says 200 before it has caught up, and a drain under a 0.4.0 controller leaves files set aside.
One more record had 36 reads flagged as stale or torn. Its tester inferred that three of its own updates had changed no rows beside a `TRUNCATE`, and the episodes held once the writer locked first.

## Tests of the next fixes

Each had under 20 minutes on real processes. Most of what this table calls open [was fixed later](testing-the-later-fixes-of-0.4.1.md). The rest is in the README's known issues.

| Fix | What its tester found | Cause | State |
|---|---|---|---|
| Fronting beside DDL and restores | The upgrade ran a demoted superuser's code. Four acts of administration failed commits, restores or DDL | See [bugs](bugs) | Fixed, but for one narrow restore. No tester has tried those fixes |
| The same | A repeated `front setup` failed in 3 of 6 tries | Probably its 400 ms tries of `DROP SCHEMA` lose to the relay | Open |
| A wait after a database's rename | Eight partitions took 56 s after a `GRANT ON DATABASE` | `place()` depends on the caller's snapshot | Open |
| A write allows for a slow link | A killed client's write undid a revocation 2.2 to 2.6 s later | `RoundTrip` does not age after the link heals | Open |
| The gateway reads values in parts | 40,000 keys time out at 40 ms | `ClauseReader` reads the parts one by one | Open |
| Node survives derived promises | It hid unrelated errors | [Its entry](bugs/node-exits-over-a-derived-promise.md) | Taken back |
| The turn from a former primary | [A trial promotion takes the cluster](bugs/a-trial-promotion-takes-the-cluster.md), and [an older stale read](bugs/a-former-primary-gets-a-new-standby.md) | There | Mostly open |
| The chart's Deployments | A rollback to 0.4.0 leaves no cache server | Only the way forward is guarded | Open |
| `deploy/roll` | It waits for a full node, hangs beside two unready pods, and shrinks claims | It waits before it grows disks, and the budget lacks `unhealthyPodEvictionPolicy` | Open |
| An import's last scan | It judges other shares' files by its own `--partial` | `FileLoad.checkWhole` | Open |

## What the fixes cost reads

`bench catalog --rate 3000 --objects 20000 --warm-up 20s --duration 15s --seed 1` on 32 idle cores, with the two commits taking turns. Each pair has all the fixes between its commits. We did not time them one by one, nor the later fixes of fronted reads.

| Commit | Queries a second for each core | Query p99, ms |
|---|---|---|
| d90e64cd (0.4.0) | 2,810; 2,980; 3,060 | 3.07; 2.29; 3.01 |
| 64416010, beside it | 2,850; 2,890; 3,100 | 2.46; 1.39; 2.75 |
| 64416010, on another machine | 2,640; 3,030; 2,550 | 2.86; 1.58; 15.3 |
| c5ee49d3, beside it | 3,110; 2,900; 2,970 | 1.65; 3.17; 2.38 |

## Leads that nobody tried

- **The fixes of rollbacks, `recover` and bans were read, but hardly run.** `EndExchange` can record a group of 0.4.0 nodes as retired with no end, and `Disputes` would then take a returning replica for another history. `FolderReporter` repeats every 200 ms what a 0.4.0 controller rejects.
- A relay that is cut off from its peers seems to stay the relay. Commits once waited 12.2 s, and one took 24 s in a fail-over.
- `hand_over()` may promote functions that were planted in `rangefence_guard` before a `--no-owner` restore.
- `recover` once exited with 4 for two histories while a cache server was paused. Two reruns passed.
- Argo CD skips the chart's `lookup` guard. Creating `writer` may fail in a full backup folder of 0.4.0.
- Fronted tables with TLS, two writers of one fronted key, pruning backups, and `recover` on PostgreSQL.
