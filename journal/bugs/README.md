# The bugs

This page lists every entry in this folder, with its status as of 0.6.0. An entry describes the code as it was then, so it may call a bug open that has since been fixed.
The statuses are model-labelled, from the entries, the changelog and the tests that are marked as expected to fail. Not every open bug has an entry: users should read [the README](../../README.md#known-issues) and [the known issues](../../docs/known-issues.md).

| Status | Meaning |
|---|---|
| Open | The bug is still there |
| Partly open | Some of it is still there. The row says what |
| Assumption | What is left cannot be detected by any system, so [the promises](../../docs/promises.md#what-they-assume) state it |
| Fixed | That entry or a later one ended it. The entry may name a price, or a rare corner that the fix leaves |
| Gone | The feature that had it was removed: [`WATCH` and writes in `MULTI`](../transactions-only-read.md), [the gateway's guesses about resent writes](../writes-carry-their-conditions.md), or [guessing a PostgreSQL primary and reading there without the controllers](../never-choose-a-primary.md). A resent plain write is still open |
| No bug | A closer look found nothing to fix |

## Open and partly open

### Wrong answers, losses and security

| Entry | Status | What is left | Marked test |
|---|---|---|---|
| [A Redis client's resent `SET` can undo a revocation](redis-client-resends-a-write.md) | Open | With plain writes on | `PlainWriteHazardsTest` |
| [A resent pipeline that arrives in pieces can undo a revocation](a-large-resent-pipeline-passes-for-new.md) | Open | With plain writes on. The guards that it describes are gone | `PlainWriteHazardsTest` |
| [The resent rest of a `MULTI` is applied in part](the-resent-rest-of-a-multi-is-applied-in-part.md) | Partly open | With plain writes on, if a program writes inside `MULTI` despite the errors | `PlainWriteHazardsTest` |
| [Any user's DDL kept tables out of memory, or ended the generation](any-ddl-keeps-fronted-tables-out-of-memory.md) | Partly open | Locks that are taken on purpose, and DDL on a schema or a type | `OtherUsersTest` |
| [A restore made a planted function a superuser's](a-restore-promotes-planted-functions.md) | Partly open | An object with the name of one of ours, if the restore goes on past errors | `PlantedSchemasTest` |
| [A log that nobody reads hangs its node](a-log-that-nobody-reads.md) | Partly open | Denials beyond 4 MiB are dropped, and audit lines that wait are lost if the node ends | `LogQueueTest` |
| [A cluster that was created by mistake goes on beside the data](a-mistaken-cluster-goes-on-beside-the-data.md) | Partly open | If 0.4.0 or earlier created it | `PredecessorStoriesTest` |
| [A restart of the gateway let a transaction commit without its `WATCH`](restart-loses-a-watch.md) | Partly open | `WATCH` is gone. The rest of a cut `MULTI` can still be applied | `PlainWriteHazardsTest` |
| [Spring on an old Lettuce hid a refused revocation](spring-on-an-old-lettuce.md) | Partly open | Spring on Jedis | `PlainWriteHazardsTest` |
| [A library's resent write was reported as a conflict](a-resent-write-is-a-conflict.md) | Partly open | After another command's reply, and for a library with no name | `ResentWritesTest` |
| [A restored dump passed for the original](a-restored-dump-passes-for-the-original.md) | Partly open | A copy of the files under the same host name | `PretendersTest` |
| [An import that was run again undid a revocation](an-import-that-is-run-again.md) | Partly open | Old lines that the marks miss | `LineSampleTest` |
| [A node beside its own copy could lose an acknowledged write](a-twin-and-a-rolled-back-disk.md) | Partly open | A clone at the same address in another network | `AdmissionTest` |
| [A commit that the fronted database lost is still read](a-lost-commit-is-still-read.md) | Partly open | Until the cluster has moved to a successor that was not streaming | `LostCommitsTest` |
| [Holes in the first version of the fence](holes-in-the-first-fence.md) | Partly open | `COMMIT PREPARED`, and a table with no triggers | `FormerPrimariesTest` |

### Outages and slow cases

| Entry | Status | What is left | Marked test |
|---|---|---|---|
| [With the controllers down, a range stayed out](a-range-stays-out-without-controllers.md) | Partly open | Versions that run out, a split move, and a server that fails too | `FallbackTest` |
| [Old controllers kept a cache server answering after `recover`](old-controllers-answer-after-a-recovery.md) | Partly open | A moving range is out for a part of the time while the controllers lack storage. Old storage that runs on is assumption 7 | `FallbackTest` |
| [A new leader that alone could not reach a storage group kept the lead](a-leader-alone-cannot-reach-a-group.md) | Partly open | The leader stays if most of that group's owners are dead | None |
| [While a storage group was stopped, a broken server kept its ranges](a-stopped-group-hides-a-broken-server.md) | Partly open | While a group is stopped, shares are not evened out, and a leader that loses all of storage stays | None |
| [Ranges went to a server that could not serve them](ranges-go-to-a-server-that-cannot-serve.md) | Partly open | A server that is slow only to its clients keeps its ranges | None |
| [A user with one prefix could get a sound server barred](one-user-gets-a-sound-server-barred.md) | Partly open | A server keeps its ranges if only one such user cannot reach it. Two users together can still get it barred | `ClosedPortTest` |
| [A starved cluster stays out for more than 30 s](a-starved-cluster-stays-out.md) | Partly open | Keys still stay out for over 30 s when CPU is short | `StarvedClusterTest`, `TakeoverTest` |
| [`owner-crash` missed its 250 ms now and then](owner-crash-misses-its-limit.md) | Partly open | The limits of 250 ms and 3 s are missed when CPU is short | `TakeoverTest` |
| [A leader with a closed port was elected again](a-leader-with-a-closed-port-is-elected-again.md) | Partly open | The fix showed no gain on starved nodes | None |
| [Overload fails more than the surplus](overload-fails-more-than-the-surplus.md) | Partly open | Callers that read again at once can keep being refused after a stall or a cold start | The client's `AdmissionTest` |
| [A flood of hits starves a server's misses](a-flood-of-hits-starves-misses.md) | Open | All of it | `OverloadTrialTest` |
| [After a third of the servers died, queries went on failing](one-heir-gets-more-than-it-can-serve.md) | Partly open | Some queries still fail 15 s later | `OverloadTrialTest` |
| [Two simulated tests passed by the luck of their seed](two-tests-passed-by-their-seed.md) | Partly open | The tests are mended. The queue after a stall and the noisy estimate remain | `FanOutTest`, `HotKeysTest` |
| [Pages of a tag with many deleted keys wait for a dead owner](pages-of-a-tag-with-many-deleted-keys.md) | Open | All of it | `SnapshotStoriesTest` |
| [Long work meets a short limit, and never ends](long-work-meets-a-short-limit.md) | Partly open | A slow snapshot can starve beside writes with short timeouts | None |
| [Deletes free no room once flushes have taken the reserve](flushes-take-the-room-for-compaction.md) | Open | All of it | `ReclaimerTest` |
| [Full disks had no way out](full-disks-have-no-way-out.md) | Partly open | On a small disk, deletes sometimes free no room | `ReclaimerTest` |
| [A flipped bit got a good checksum, and spread to every replica](a-flipped-bit-gets-a-good-checksum.md) | Partly open | Three copies that share older damage cannot rebuild a replica | `SnapshotTest` |
| [A learner lost its log between two attempts to add it](a-learner-loses-its-log-between-attempts.md) | Partly open | A change of leader can still cost a second copy | None |
| [A group that 0.4.0 ended stopped a sound cluster, or hid a rollback](a-group-without-an-end.md) | Partly open | A false stop, if the controllers are lost or all restart before storage is upgraded | `UpgradeStoriesTest` |
| [A recovery went on with a database that lacked acknowledged writes](a-recovery-takes-a-database-that-lacks-writes.md) | Partly open | `recover` waits beside a former primary with an unconfirmed commit. A rollback that nobody remembers is assumption 4 | `PromotionsTest` |
| [The cluster stayed with a former primary that could commit nothing](a-former-primary-that-runs-on-takes-no-commit.md) | Partly open | The guesses are gone. `recover` waits until that primary is stopped | `PromotionsTest` |
| [Maintenance that locks the table, or holds a snapshot](maintenance-that-locks-or-holds-a-snapshot.md) | Open | All of it | `MaintenanceTest` |
| [Merged writes share one outcome](merged-writes-share-an-outcome.md) | Partly open | A slow trigger can fail a hot key's writes | `RefusalsTest` |
| [`pg_restore --clean` of an older dump leaves nothing](a-clean-restore-of-an-older-dump-leaves-nothing.md) | Partly open | With `--exit-on-error`, unless the schema is dropped first | `MigrationTest` |
| [The first commits after an outage failed, however late they came](the-first-commit-after-an-outage-waits.md) | Partly open | After a restart of the database, or where it cannot read its uptime | `AdministrationTest` |
| [A commit that had turned read-only could not end a generation](a-read-only-commit-cannot-end-a-generation.md) | Partly open | It waits for a running dump if no real superuser ran setup | `UnansweredWritersTest` |
| [`REASSIGN OWNED` can deadlock with a writer of a fronted table](reassign-owned-deadlocks-with-a-writer.md) | Open | All of it | `AdministrationTest` |
| [A commit that turned asynchronous late was read after a crash had lost it](a-late-asynchronous-commit-is-read.md) | Partly open | Reads are right. First misses are not kept beside a standby that is over 20 ms behind | `UnreplicatedTest` |
| [Other DDL failed beside `front setup` or the last `front remove`](other-ddl-fails-beside-front-setup-or-remove.md) | Partly open | If the setup that upgrades from 0.4.0 runs inside a transaction | `UpgradeTest` |
| [`pg_dump` fails after an early promotion, while the cluster is down](a-dump-fails-after-an-early-promotion.md) | Open | All of it | `CrashesTest` |
| [A fail-over soon after `front add` failed every commit](a-promotion-breaks-the-fronting-sequences.md) | Partly open | Commits work, but `pg_dump` can fail, as in the row above | `CrashesTest` |
| [A snapshot of fronted rows may time out](a-snapshot-of-fronted-rows-may-not-end.md) | Open | All of it | `FrontedReadsTest` |
| [A wide snapshot of fronted keys breaks the link](a-wide-fronted-snapshot-breaks-the-link.md) | Partly open | A snapshot of very many steps is slow on a table that is out of memory | `FrontedReadsTest` |
| [A passing fault in the application breaks the client for good](a-passing-fault-breaks-the-client.md) | Partly open | A full heap at the first use of a class of Netty or the JDK | `OwnProcessTest` |
| [After one full heap, every closed client leaked](closed-clients-leak-after-a-full-heap.md) | Partly open | On Netty 4.1 | None |
| [Wide reads in the Java client](wide-reads-in-the-java-client.md) | Partly open | One huge step delays other reads | `WideReadsTest` |
| [`locate` followed a drained server's map](locate-follows-a-frozen-map.md) | Partly open | An idle client's very first call | `LocateTest` |
| [Node exited at a rerun, over a promise that the function had derived](node-exits-over-a-derived-promise.md) | Partly open | A helper that replaces the error, or outlives the function | `client.test.ts` |
| [An upgrade of the chart took a second node away](an-upgrade-of-the-chart-takes-a-second-node.md) | Partly open | Raising `storage.disk` fails where the chart is rendered without a cluster | `test_chart.py` |
| [The fault proxy kept new connections waiting for seconds](the-fault-proxy-starves-new-connections.md) | Open | All of it | `FaultProxyTest` |
| [Slow reads kept a hot key paused](slow-reads-keep-a-hot-key-paused.md) | Partly open | Clients of 0.5.0, and distant reads of several hot keys | None |
| [The wait for returning servers went too far, and a heavy key wanders](the-wait-for-returning-servers-went-too-far.md) | Partly open | A heavy key is passed from server to server | `PaceTest` |
| [`front setup` fails reads while it runs](front-setup-fails-reads.md) | Open | All of it | `BystandersTest` |
| [Four faults around an import](an-import-and-its-surroundings.md) | Partly open | The heap of a first import | `ClosedClusterIT` |

### Entries that list several bugs

| Entry | Status | What is left | Marked test |
|---|---|---|---|
| [Bugs that were only read, or that the manual excused](bugs-that-were-only-read.md) | Partly open | Plain writes, Spring, `RF.STEP`, dropped denials, the chart, a third of the servers dying, and a restart with no controller | `PlainWriteHazardsTest`, `ExactReadsTest`, `LogQueueTest`, `test_chart.py`, `OverloadTrialTest`, `FallbackTest` |
| [Bugs of clients and gateways that stay open](client-bugs-that-stay-open.md) | Partly open | All but the lost `WATCH`, the killed client's write and the successor with slow clocks | `PlainWriteHazardsTest`, `ExactReadsTest`, `MemoryTest`, `WideReadsTest`, `OwnProcessTest` |
| [Checks that had been dropped or eased](eased-checks-brought-back.md) | Partly open | Reads are hedged while most servers are behind | `StallTest` |
| [Open bugs of storage, and their tests](open-bugs-of-storage-and-their-tests.md) | Partly open | A mistaken cluster beside one with an older id, young snapshots with memory, and replaced storage | `PredecessorStoriesTest`, `TwoHistoriesTest`, `ReplacedNodesTest` |

## The rest, by area

### The Java client and linked mode

| Entry | Status |
|---|---|
| [A backlog of calls kept the client's loop from its sockets](a-backlog-keeps-the-loop-from-its-sockets.md) | Fixed |
| [A bulk writer says "not applied" of an applied write, and writes after it is closed](a-bulk-writer-misreports.md) | Fixed |
| [A client does not find a way that exists](a-client-does-not-find-the-way.md) | Fixed |
| [A client of 0.2.0 or 0.3.0 could miss a recall, and read stale](old-clients-may-miss-a-recall.md) | Fixed |
| [A closed client's write lands later](a-closed-clients-write-lands-later.md) | Fixed |
| [A conflict cannot be serialized](a-conflict-cannot-be-serialized.md) | Fixed |
| [A kept stage holds the whole value](a-kept-stage-holds-the-whole-value.md) | Fixed |
| [A link that had become slow got no small write through](a-slowed-link-refuses-every-write.md) | Fixed |
| [A link that had healed still stretched a killed client's write](a-healed-link-stretches-a-late-write.md) | Fixed |
| [A linked cache answered from a cluster that it was told to refuse](a-linked-server-joins-another-cluster.md) | Fixed |
| [A linked cache joined whichever cluster answered first](a-linked-cache-joins-the-first-address.md) | Fixed |
| [A linked read has no limit on its memory, and closing fails calls in progress](a-linked-read-has-no-memory-limit.md) | Fixed |
| [A linked snapshot has no timer](a-linked-snapshot-has-no-timer.md) | Fixed |
| [A put of null deletes its key](a-put-of-null-deletes.md) | Fixed |
| [A read ends while its reader runs](a-read-ends-while-its-reader-runs.md) | Fixed |
| [A reader can change or keep the bytes that it is lent](a-lent-buffer-is-writable.md) | Fixed |
| [A slow refusal let a killed client's write land later than promised](a-slow-refusal-stretches-a-late-write.md) | Fixed |
| [A snapshot's step waited for a later one, and a page counted again and again](a-step-waits-for-a-later-one.md) | Fixed |
| [A suspension tears two steps that were read side by side](a-suspension-tears-two-steps.md) | Fixed |
| [A version loses its number in JSON](a-version-loses-its-number-in-json.md) | Fixed |
| [After a moment of full heap, a client serves a revoked value for good](a-full-heap-loses-a-recall.md) | Fixed |
| [An application's blocked logger held up its linked server](a-blocked-logger-holds-up-a-linked-server.md) | Fixed |
| [One caller's stack overflow breaks the shared client](a-stack-overflow-breaks-the-client.md) | Fixed |
| [The client's last limits rest on the JDK's timer](the-clients-limits-rest-on-the-jdks-timer.md) | Fixed |
| [Two loops wait for each other's close](two-loops-wait-for-each-others-close.md) | Fixed |
| [With a full heap, a write can be applied twice](a-full-heap-sends-a-write-twice.md) | Fixed |
| [With a nearly full heap, a read succeeds with another key's bytes](a-full-heap-gives-another-keys-value.md) | Fixed |
| [Writes are refused although the cluster could commit them](writes-refused-below-capacity.md) | Fixed |
| [A drained linked server pulled clients back to its frozen map](a-drained-server-strands-clients.md) | Fixed |
| [A killed client of 0.4.1 could still undo a revocation](an-old-clients-write-lands-later.md) | Fixed |

### Cache servers: reads and writes

| Entry | Status |
|---|---|
| [2,000 moves to one server stalled it](thousands-of-moves-stall-a-server.md) | Fixed |
| [A burst of listings stopped a cache server's thread](abandoned-pages-stopped-a-server.md) | Fixed |
| [A key set's table was too full to export](a-table-too-full-to-export.md) | Fixed |
| [A late first grant undoes a revocation by delete](a-first-grant-undoes-a-delete.md) | Fixed |
| [A queue of conditional batches committed almost nothing](queued-checks-commit-nothing.md) | Fixed |
| [A stalled write undoes a later, acknowledged one](a-late-write-undoes-a-later-one.md) | Fixed |
| [A write window never reopened after storage had become slower](a-write-window-never-reopens.md) | Fixed |
| [After lost guards, a first grant never asks for a token](a-first-grant-never-asks-for-a-token.md) | Fixed |
| [`checkUnchanged` and `RF.WATCH` missed the swap of two chosen keys](listing-check-misses-a-swap.md) | Fixed |
| [Copies that claimed too much](copies-that-claimed-too-much.md) | Fixed |
| [Hundreds of equal writers starve each other](equal-writers-starve-each-other.md) | Fixed |
| [Keys with one hash make the index linear](keys-with-one-hash.md) | Fixed |
| [One stopped group had the other groups' writes refused](a-stopped-group-slows-a-whole-link.md) | Fixed |
| [Storage that took over 250 ms got few writes](distant-storage-takes-few-writes.md) | Fixed |
| [A repeater that could not reach storage held its readers for seconds](a-repeater-without-storage-holds-its-readers.md) | Fixed |
| [Deputies opened a TLS link to a late owner for each client](deputies-shake-hands-for-each-client.md) | Fixed |

### Controllers, leases and moves

| Entry | Status |
|---|---|
| [A controller that was cut from storage kept the lead](a-controller-cut-from-storage-keeps-the-lead.md) | Fixed |
| [A fallback forgot a stalled write](a-fallback-forgets-a-write.md) | Fixed |
| [A few operations failed with all controllers down](a-few-operations-fail-without-controllers.md) | No bug |
| [A leader that heard no server kept a moving range out](a-deaf-leader-fences-a-moving-range.md) | Fixed |
| [A moving range stayed out if the controllers died one after another](a-move-stays-out-if-controllers-die-in-turn.md) | Fixed |
| [A new leader forgot which servers were barred](a-new-leader-forgets-a-bar.md) | Fixed |
| [A range stayed out for good after its target had left](a-range-stays-out-after-its-target-leaves.md) | Fixed |
| [A range that was granted back refused every write](a-range-that-is-granted-back-refuses-writes.md) | Fixed |
| [A range that was moving stays out while the controllers are cut off](a-move-stays-out-while-the-controllers-are-cut-off.md) | Fixed |
| [A removed controller did not say so](a-removed-controller-does-not-say-so.md) | Fixed |
| [A server that was sound again failed trial after trial](a-sound-server-fails-its-trial.md) | Fixed |
| [A server that was welcomed got no map](a-welcome-without-a-map.md) | Fixed |
| [A server whose port was closed kept its ranges, or got them back](a-server-with-a-closed-port-keeps-its-ranges.md) | Fixed |
| [A stopping server waited for stopped controllers](a-stopping-server-waits-for-stopped-controllers.md) | Fixed |
| [An old server outlived its cluster](an-old-server-outlives-its-cluster.md) | Fixed |
| [An operator's orders were undone](an-operators-orders-are-undone.md) | Fixed |
| [One silent storage group stopped the writes of all](one-silent-group-stops-all-writes.md) | Fixed |
| [Restored controllers went unnoticed while every floor was lost](restored-controllers-and-lost-floors.md) | Fixed |
| [The controllers lost their leader with a majority up](controllers-lose-their-leader-with-a-majority-up.md) | Fixed |
| [The sharder chased the load of its own moves](the-sharder-chases-its-own-moves.md) | Fixed |
| [Two writes got the same version](two-writes-get-one-version.md) | Fixed |
| [With the controllers down, one guard ended a whole lease](one-denied-guard-ends-a-whole-lease.md) | Fixed |
| [A routine move ended the lease of a slow server](a-move-ends-a-slow-servers-lease.md) | Fixed |
| [One slow cache server kept its ranges](a-slow-server-keeps-its-ranges.md) | Fixed |
| [After a restart, the first cache server back got every range](the-first-server-back-gets-every-range.md) | Fixed |
| [Full storage disks stopped the controllers](full-storage-disks-stop-the-controllers.md) | Fixed |

### Storage nodes and replication

| Entry | Status |
|---|---|
| [A backward step of the wall clock stopped a storage node's flushes](a-step-of-the-clock-stops-flushes.md) | Fixed |
| [A bit that flipped in placement's snapshot went unnoticed](a-flipped-bit-in-placements-snapshot.md) | Fixed |
| [A copy of a replica's folder crashed every start](a-stray-folder-stops-a-node.md) | Fixed |
| [A failed storage node hangs in its exit](a-failed-node-hangs-in-its-exit.md) | Fixed |
| [A leader cannot hand over while a newcomer copies its group](a-leader-cannot-hand-over-during-a-copy.md) | Fixed |
| [A leader that could not do its job kept the lead, and said that it was up](a-leader-that-cannot-work-keeps-the-lead.md) | Fixed |
| [A moving tablet was frozen without limit](a-moving-tablet-is-frozen-without-limit.md) | Fixed |
| [A new replica replaced a voter while it was still behind](a-newcomer-votes-while-it-is-behind.md) | Fixed |
| [A new storage node stayed drained under a removed one's name](a-new-node-inherits-a-drain.md) | Fixed |
| [A node whose folder was deleted while it ran was refused at its next start](a-folder-that-was-deleted-under-its-node.md) | Fixed |
| [A node without threads, or with a read-only disk, looked well](a-node-that-cannot-work-looks-well.md) | Fixed |
| [A restart while a group was being founded wedged it for good](a-restart-while-a-group-is-founded.md) | Fixed |
| [A slow storage node kept its lead under light load](a-slow-node-keeps-its-lead-under-light-load.md) | Fixed |
| [A storage leader that is cut off from the controllers stops its group's writes](a-leader-cut-off-from-the-controllers-stops-writes.md) | Fixed |
| [A zone that was lost while a replica moved within it stopped a group](a-zone-is-lost-while-a-replica-moves-within-it.md) | Fixed |
| [After a restart on a full disk, older deletes freed no room](deletes-are-overlooked-after-a-restart.md) | Fixed |
| [JRaft's parser takes quadratic memory](jrafts-parser-takes-quadratic-memory.md) | Fixed |
| [One missed answer could cost a replica a second copy](a-missed-answer-costs-a-second-copy.md) | Fixed |
| [Repairs of storage that never ended](repairs-that-never-end.md) | Fixed |
| [Two suspicions about JRaft, which do no harm](two-suspicions-about-jraft.md) | No bug |
| [Upgraded storage nodes filled an old controller's log, and set empty replicas aside](upgraded-storage-beside-an-old-controller.md) | Fixed |
| [A full leader refused writes before it had heard its peers](a-full-leader-refuses-before-it-has-heard.md) | Fixed |

### Old and lost disks, and new clusters

| Entry | Status |
|---|---|
| [A consent to lose keys outlived its command](a-consent-outlives-its-command.md) | Fixed |
| [A copy from before step 2 of "Lost disks" never caught up](a-copy-from-before-the-ledgers-were-deleted.md) | Fixed |
| [A machine that was ahead of its log skipped another history's entries](a-machine-ahead-of-its-log.md) | Fixed |
| [A new cluster whose clocks were behind was not followed](a-successor-with-slow-clocks-is-not-followed.md) | Fixed |
| [A recovery before storage had a group](a-recovery-before-the-first-group.md) | Fixed |
| [A recovery ended a dispute, and mixed the two histories](a-recovery-ends-a-dispute.md) | Fixed |
| [A recovery mixed two histories that were both relabelled](relabelled-histories-are-mixed.md) | Fixed |
| [A recovery never ended if some positions had no group](a-recovery-never-ends.md) | Fixed |
| [A retired group starts a false dispute after a recovery](a-retired-group-starts-a-false-dispute.md) | Fixed |
| [A rollback deletes the replicas of nodes that joined later](a-rollback-deletes-newer-nodes-replicas.md) | Fixed |
| [A rollback went unnoticed once the cluster had ended the groups that knew of it](an-ended-group-hides-a-rollback.md) | Fixed |
| [A snapshot of running machines hides two histories](a-live-snapshot-hides-two-histories.md) | Fixed |
| [A write was acknowledged with no durable mark](a-write-acknowledged-with-no-durable-mark.md) | Fixed |
| [After a recovery, a node with a replica of a retired group was never healthy](a-retired-group-haunts-a-rebuilt-plan.md) | Fixed |
| [Controllers that went back to just after `create` founded the cluster again](a-second-founding.md) | Fixed |
| [`create` shut out a node of an older release](create-shuts-out-an-older-node.md) | Fixed |
| [Disks of a history that was given up outvoted its successor](a-history-that-was-given-up-outvotes-its-successor.md) | Fixed |
| [Empty storage nodes founded a new cluster beside the data](empty-nodes-found-a-cluster-beside-the-data.md) | Fixed |
| [Going on without lost writes revived tablets that had moved away](a-recovery-revives-moved-tablets.md) | Fixed |
| [Nodes of another history that start first are adopted](newer-nodes-that-start-first-are-adopted.md) | Fixed |
| [`recover` acts on a question that has gone stale](recover-acts-on-a-stale-question.md) | Fixed |
| [`recover` took a guess for a certain loss](recover-takes-a-guess-for-a-certain-loss.md) | Fixed |
| [`recover --without-missing` gave up groups that were only between leaders](recover-gives-up-healthy-groups.md) | Fixed |
| [With the controllers lost too, a group that had one disk left never came back](empty-voters-are-never-called.md) | Fixed |
| [Witnesses never learned of added controllers](witnesses-never-learn-of-added-controllers.md) | Fixed |
| [A running client followed an empty cluster](a-client-follows-an-empty-cluster.md) | Fixed |
| [A group without keys hid a rollback until `gone-after`](a-keyless-group-hides-a-rollback.md) | Fixed |
| [A lost storage group ended the reservation of `sql/`](a-lost-group-ends-the-reservation.md) | Fixed |
| [A second recovery gave a tablet the generation that the first gave it](a-second-recovery-repeats-a-generation.md) | Fixed |
| [`disown` refused after the manual's steps](disown-refuses-after-the-manuals-steps.md) | Fixed |
| [`recover` closed a cluster that had served](recover-closes-a-cluster-that-has-served.md) | Fixed |
| [`recover` and `create` ignored the id that they were given](recover-ignores-the-named-id.md) | Fixed |
| [Replaced controllers recovered by themselves, and stopped the live cluster](replaced-controllers-recover-by-themselves.md) | Fixed |

### PostgreSQL as the store

| Entry | Status |
|---|---|
| [A cache server knew of lost commits, and returned unheeded](a-witness-of-a-database-returns-unheeded.md) | Fixed |
| [A cache server that was cut off with the former primary served it without end](former-primary-serves-a-cut-off-server.md) | Gone, with reads without the controllers |
| [A database host that died during a migration held a node for two hours](a-host-dies-while-rows-are-counted.md) | Fixed |
| [A database that was restored in part was served](half-restored-database-is-served.md) | Fixed |
| [A doubtful write that met a constraint was resent for minutes](doubtful-write-meets-a-constraint.md) | Fixed |
| [A former primary that had rebooted stopped the cluster](a-rebooted-former-primary-stops-the-cluster.md) | Fixed |
| [A former primary with a new standby gave stale reads](a-former-primary-gets-a-new-standby.md) | Gone, with reads without the controllers |
| [A leading controller that could not reach PostgreSQL kept the lead](leader-cannot-see-the-database.md) | Fixed |
| [A life that was given up outranked its successor](a-given-up-life-outranks-the-new.md) | Fixed |
| [A login that sets its role could not use a synchronous standby](a-login-with-a-role-sees-no-wait.md) | Fixed |
| [A new cluster was created on an empty primary, beside the host with the data](a-cluster-is-created-beside-its-data.md) | Fixed |
| [A new life of the database did not begin](a-new-life-that-never-begins.md) | Fixed |
| [A recovery's fence hid a lost write from the server that knew of it](a-recoverys-fence-hides-a-lost-write.md) | Fixed |
| [A release of PostgreSQL that skips its standby was taken if the standby was named later](a-standby-named-later-on-an-old-release.md) | Fixed |
| [A restart moved the cluster to a server that had been given up](an-abandoned-life-erases-the-mark.md) | Fixed |
| [A row that another session had locked held up other keys' writes](locked-row-holds-up-other-keys.md) | Fixed |
| [A standby vouched although commits no longer waited for it](a-standby-vouches-after-the-setting-changed.md) | Gone, with reads without the controllers |
| [`accept-loss` gave up acknowledged writes without asking](accept-loss-does-not-ask.md) | Fixed |
| [`accept-loss` gave up more than it had shown](a-consent-covers-a-loss-that-grew.md) | Fixed |
| [An accepted loss stopped the cluster again](an-accepted-loss-stops-the-cluster-again.md) | Fixed |
| [An acknowledged write vanished when its cache server died with the primary](write-lost-with-its-cache-server.md) | Fixed |
| [An admission committed after it was given up](an-admission-commits-after-it-was-given-up.md) | Fixed |
| [An idle server noticed silent controllers late](an-idle-server-notices-silence-late.md) | Fixed |
| [`export` crawled, or failed, when one tag was large](export-of-a-large-tag-crawls.md) | Fixed |
| [Links to PostgreSQL that never recovered](links-to-postgres-never-recover.md) | Fixed |
| [One read of many large values from PostgreSQL killed every cache server](cold-large-values-kill-cache-servers.md) | Fixed |
| [`recover` exited with 0 while the database was refused](recover-succeeds-on-a-refused-database.md) | Fixed |
| [Row security on the store's table made keys read as absent](row-security-hides-stored-keys.md) | Fixed |
| [Standbys cannot be asked where transactions are serializable by default](a-serializable-default-silences-standbys.md) | Fixed |
| [The cluster left a sound primary for a host that was promoted for a trial](a-trial-promotion-takes-the-cluster.md) | Gone, with the guessing of a primary |
| [The leader stayed with a promoted host that it refused](the-leader-stays-with-a-lagging-host.md) | Fixed |
| [The sessions of a dead machine could use up max_connections](orphaned-sessions.md) | Fixed |
| [Two copies of the database on one timeline passed for each other](diverged-copies-pass-for-each-other.md) | Fixed |
| [`VACUUM FULL` was taken for a restore](vacuum-full-is-taken-for-a-restore.md) | Fixed |
| [Writes were acknowledged without the named synchronous standby](named-standby-is-skipped.md) | Fixed |
| [A former primary stayed adopted](a-former-primary-stays-adopted.md) | Fixed |
| [The manual's Patroni hook adopted a drill host, and gave up on the controllers](the-patroni-hook-adopts-a-drill.md) | Fixed |
| [The PostgreSQL store acknowledged writes on a former primary](the-store-stays-with-a-former-primary.md) | Fixed |

### Fronted tables

| Entry | Status |
|---|---|
| [A commit went unseen after a copy was renamed into place](a-renamed-copy-counts-as-closed.md) | Fixed, by [the successor's fence](../the-successor-fences.md) |
| [A database's owner could shadow the types of our functions](a-database-owner-shadows-our-types.md) | Fixed |
| [A dump from 0.4.0 mixes the two fronting formats](an-old-dump-mixes-the-fronting-formats.md) | Fixed |
| [A fronted key always exists](a-fronted-key-always-exists.md) | Fixed |
| [A fronted read follows another catalog than its snapshot's](a-fronted-read-follows-another-catalog.md) | Fixed |
| [A fronted read spells its rows by another catalog than its snapshot's](a-fronted-read-spells-by-another-catalog.md) | Fixed |
| [A fronted table whose key column was named `by` stayed stale](a-key-column-named-by-stays-stale.md) | Fixed |
| [A misspelled fronted key failed as `UNAVAILABLE`](a-misspelled-fronted-key-is-unavailable.md) | Fixed |
| [A paused cache server kept a fronted table locked](a-paused-server-keeps-a-fronted-table-locked.md) | Fixed |
| [A refused `front add` fronts the table](a-refused-front-add-fronts-the-table.md) | Fixed |
| [A relay that could not reach a peer kept its seat](a-relay-that-is-cut-off-keeps-its-seat.md) | Fixed |
| [A repeated `front setup` failed with a lock timeout](front-setup-loses-to-the-cache-servers.md) | Fixed |
| [A restore of data left fronted tables stale](a-restore-revives-fronted-entries.md) | Fixed |
| [A restore with `--clean` missed a partition's trigger](a-clean-restore-misses-a-partitions-trigger.md) | Fixed |
| [A restore with `--use-set-session-authorization` fails](a-restore-with-session-authorization-fails.md) | Fixed |
| [A script that refreshed every materialized view failed at ours](a-refresh-of-every-view-fails-at-ours.md) | Fixed |
| [A subscription or a refresh lost fronted keys, which stayed stale](a-restricted-operation-loses-fronted-keys.md) | Fixed |
| [A table's dump from 0.4.0 broke `front resume`](an-old-dump-of-a-table-breaks-front-resume.md) | Fixed |
| [A user who could only read ran code as the tables' owner](a-reader-runs-code-as-the-fronting-role.md) | Fixed |
| [A user's event trigger slowed every fronted commit](a-users-event-trigger-slows-every-fronted-commit.md) | Fixed |
| [After a migration, fronted reads give other rows](a-migration-changes-fronted-answers.md) | Fixed |
| [All DDL failed once the superuser who ran `front setup` was demoted](a-demoted-superuser-fails-all-ddl.md) | Fixed |
| [An archiver of the log kept fronted keys out of memory](a-log-archiver-keeps-fronted-keys-out-of-memory.md) | Fixed |
| [An event trigger that audits DDL failed the `front` commands](an-audit-trigger-fails-the-front-commands.md) | Fixed |
| [An old snapshot hid DDL on a fronted table](an-old-snapshot-hides-ddl-on-a-fronted-table.md) | Fixed |
| [An owner that is cut off from the fronted database fails reads](an-owner-cut-off-from-the-fronted-database.md) | Fixed |
| [Any user of the database could forge the relay's acknowledgement](any-user-forges-an-acknowledgement.md) | Fixed |
| [DDL on a fronted table with many partitions took quadratic time](ddl-on-many-partitions-is-quadratic.md) | Fixed |
| [Eight reports of stale reads after a fail-over](eight-stale-reads-after-a-fail-over.md) | No bug |
| [`front remove` failed if it could not lock its table](front-remove-cannot-lock-its-table.md) | Fixed |
| [`front resume` could not mend a table that had become a partition](resume-cannot-mend-a-partitioned-table.md) | Fixed |
| [`front setup` dropped a backup role's grants](front-setup-drops-a-backup-roles-grants.md) | Fixed |
| [`front setup` left a table out of memory if another role owned a partition](front-setup-leaves-another-roles-partition-out.md) | Fixed |
| [Fronted rows past the limit failed as DENIED](large-fronted-rows-are-denied.md) | Fixed |
| [Fronting made the application's own commits fail](fronting-fails-the-applications-commits.md) | Fixed |
| [Fronting stopped the user's logical replication](fronting-stops-logical-replication.md) | Fixed |
| [Idle readers wait for a former primary](idle-readers-wait-for-a-former-primary.md) | Fixed |
| [Restoring a dump of one fronted table failed](a-restore-of-one-fronted-table-fails.md) | Fixed |
| [Revoking a function of the guard failed fronted commits](a-revoked-function-fails-fronted-commits.md) | Fixed |
| [supautils skipped the event triggers](supautils-skips-the-event-triggers.md) | Fixed |
| [Tables stayed in memory while the server had event triggers off](event-triggers-off-for-the-server.md) | Partly open, in a session that has itself set that (`DdlTest`) |
| [The upgrading `front setup` ran a demoted superuser's code](the-upgrading-setup-runs-a-demoted-roles-code.md) | Fixed |
| [`TRUNCATE` of a detached partition held up fronted commits](truncate-of-a-detached-partition-holds-up-commits.md) | Fixed |
| [`TRUNCATE` of a paused table emptied the cache](truncate-of-a-paused-table-empties-the-cache.md) | Fixed |
| [Two fronted values that were fresh, and misled](fronted-values-that-misled.md) | Fixed |
| [A `front` command left its timeouts in a pooler's session](a-front-command-left-timeouts-in-a-pooler.md) | Fixed |
| [A promotion left fronted reads stale, in six ways](a-promotion-left-fronted-reads-stale.md) | Fixed |
| [A switch to a running copy went unseen](a-switch-to-a-running-copy.md) | Fixed |
| [Fronted reads failed while the database served](fronted-reads-failed-while-the-database-served.md) | Fixed |
| [Fronted reads stayed with a former primary](fronted-reads-stay-with-a-former-primary.md) | Fixed |

### The gateway

| Entry | Status |
|---|---|
| [A gateway that reached no server said that it was up](gateway-health-stays-up.md) | Fixed |
| [A large transaction that was sent again passed for a new one](a-large-transaction-passes-for-new.md) | Gone, with `WATCH` and writes in `MULTI` |
| [A reader could end a gateway for want of memory](reads-filled-the-gateways-heap.md) | Fixed |
| [A resend whose own connection is closed runs unguarded](a-resend-that-is-closed-runs-unguarded.md) | Gone, with the guesses about resent writes |
| [A transaction whose null was lost committed without its `WATCH`](a-lost-null-loses-its-watch.md) | Gone, with `WATCH` and writes in `MULTI` |
| [After a `MULTI` that got `NOAUTH`, a `SET` answered `QUEUED`](failed-multi-queues-later-commands.md) | Fixed |
| [First transactions waited for each other](first-transactions-wait-for-each-other.md) | Gone, with `WATCH` and writes in `MULTI` |
| [Half-sent inline commands used up the gateway's memory](half-sent-lines-hang-gateway.md) | Fixed |
| [Listings under long prefixes still ended a gateway](long-prefixes-fill-the-gateways-heap.md) | Fixed |
| [The gateway failed pipelines that it could have served](gateway-fails-healthy-pipelines.md) | Fixed |
| [The gateway read listed values in turn](listed-values-are-read-in-turn.md) | Fixed |
| [The gateway's `DEL` did not stop a first grant](a-del-stops-no-first-grant.md) | Fixed |
| [The gateway's fixes did harm of their own](the-gateways-fixes-did-harm.md) | Gone, with the guesses about resent writes |
| [The guards for resends have gaps, and one reaches too far](guards-for-resends-have-gaps.md) | Gone, with the guesses about resent writes |
| [The hold on a first write fails jobs that meet no fault](the-hold-on-a-first-write-did-harm.md) | Gone, with the guesses about resent writes |
| [Transactions were refused on a healthy cluster](transactions-refused-needlessly.md) | Gone, with `WATCH` and writes in `MULTI` |
| [Two connections that resend the same write share one guard](two-resends-share-one-guard.md) | Gone, with the guesses about resent writes |
| [`WATCH` missed a key that was created and deleted again](watch-misses-create-and-delete.md) | Gone, with `WATCH` and writes in `MULTI` |
| [Watching a key again after a reconnect drops the lost watch](watching-again-drops-a-lost-watch.md) | Gone, with `WATCH` and writes in `MULTI` |
| [Large reads froze a gateway's thread](large-reads-freeze-the-gateway.md) | Fixed |

### Python and Node

| Entry | Status |
|---|---|
| [A Python call got the reply of another call](python-call-got-anothers-reply.md) | Fixed |
| [Python's client froze a preloaded gevent worker](python-freezes-a-gevent-worker.md) | Fixed |
| [Silent handshakes filled Node's pool](silent-handshakes-fill-nodes-pool.md) | Fixed |
| [The Node client called a committed write refused](node-refused-a-committed-write.md) | Fixed |
| [The Node client dropped `keyPrefix`](node-dropped-the-key-prefix.md) | Fixed |
| [The Python and Node clients failed for longer than their faults](connectors-outlasted-their-faults.md) | Fixed |
| [Closed clients kept the board open, and closed another's file](closed-clients-keep-the-board.md) | Fixed |
| [Node's `get` was true for a missing key](nodes-get-is-always-true.md) | Fixed |

### Backups, exports and loads

| Entry | Status |
|---|---|
| [A backup filled its disk with its own leftovers](a-backup-fills-its-disk-with-leftovers.md) | Fixed |
| [A backup gives up at the first failure in a long part](a-backup-gives-up-in-a-long-part.md) | Fixed |
| [A cluster that was half restored answered "absent"](a-half-restored-cluster-answers.md) | Fixed |
| [A cut-off helper empties a backup's file](a-cut-off-helper-empties-a-backups-file.md) | Fixed |
| [A denied load was told to run again](a-denied-load-is-told-to-run-again.md) | Fixed |
| [A denied `restore --abandon` opens the cluster](a-denied-abandon-opens-the-cluster.md) | Fixed |
| [A load never ends while ranges move](a-load-never-ends-while-ranges-move.md) | Fixed |
| [A load's exit codes and advice mislead](a-loads-exit-codes-mislead.md) | Fixed |
| [A paused `backup --join` held up its backup](a-paused-helper-holds-up-a-backup.md) | Fixed |
| [A restore exits with 0 and keys are missing](a-restore-that-lacks-keys.md) | Fixed |
| [A restore succeeds although its writes were lost](a-restore-outlives-an-accepted-loss.md) | Fixed |
| [A stopped backup drops what was copied](a-stopped-backup-drops-copied-parts.md) | Fixed |
| [A subscription wrote past the trigger of "Moving in"](a-subscription-writes-past-moving-in.md) | Fixed |
| [A user's key passes for a gateway's mark](a-users-key-passes-for-a-mark.md) | Fixed |
| [An export's last line passes for the whole](an-exports-last-line-passes-for-whole.md) | Fixed |
| [An import brought along the mark of fronted tables](an-import-brings-the-fronting-mark.md) | Fixed |
| [An import outlives an accepted loss](an-import-outlives-an-accepted-loss.md) | Fixed |
| [`export --without-missing` failed if the group was lost while it ran](an-export-fails-on-a-fresh-loss.md) | Fixed for a file. An export to a pipe cannot start over, and fails |
| [Half a file is taken for the whole](half-a-file-taken-for-whole.md) | Fixed |
| [The last share of an import judged the other shares' files](the-last-share-judges-other-shares-files.md) | Fixed |
| [The manual's way to move in lost a revocation](moving-in-loses-a-revocation.md) | Fixed |
| [Two backups into one folder raced](two-backups-race-in-one-folder.md) | Fixed |
| [While one storage group was lost, nothing could be backed up](a-lost-group-stops-every-backup.md) | Fixed |
| [`--without-missing` left out a group that was only between leaders](a-backup-leaves-out-a-healthy-group.md) | Fixed |
| [A backup went on in the next cluster, and saved half a restore](a-backup-follows-a-new-local-cluster.md) | Fixed |
| [After `recover`, a paused load wrote into an open cluster](a-load-writes-into-an-open-cluster.md) | Fixed |
| [A closed cluster opens with two sources, or half of one](a-cluster-opens-with-two-sources.md) | Fixed |

### Users and security

| Entry | Status |
|---|---|
| [A comment in the list of users granted its words as prefixes](comment-grants-prefixes.md) | Fixed |
| [A removed user kept its access](keyring-commands-undo-each-other.md) | Fixed |
| [A user who was missing from the list for a moment stayed locked out](returning-user-stays-out.md) | Fixed |
| [Any database user can stall the PostgreSQL store](any-user-stalls-the-postgres-store.md) | Fixed |
| [Every local user could read a node's data](every-local-user-can-read-the-data.md) | Fixed |
| [`EXEC` ran commands whose rights had been withdrawn](exec-outlives-a-right.md) | Fixed |
| [Keys as OpenSSL writes them were refused](own-pem-files-refused.md) | Fixed |
| [Leased copies outlived a withdrawn prefix](lease-outlives-a-prefix.md) | Fixed |
| [Renewing certificates dropped their host names](renewal-drops-hosts.md) | Fixed |
| [The audit log held a secret, and missed denials](audit-log-holds-a-secret.md) | Fixed |
| [With `--tls`, values went to PostgreSQL in the clear](values-reach-postgres-in-the-clear.md) | Fixed |
| [A removed user was still admitted](removed-user-is-still-admitted.md) | Fixed |

### Commands and deployment

| Entry | Status |
|---|---|
| [A command exits with 0 on the wrong cluster, or without doing anything](a-command-on-the-wrong-cluster.md) | Partly open, for a write that names no cluster (`WholeJobIT`) |
| [A command whose output was lost exits with 0](lost-output-exits-with-0.md) | Fixed |
| [A failed lookup at boot keeps a node down](a-failed-lookup-keeps-a-node-down.md) | Fixed |
| [A gateway's pod closes its port before its Service drops it](a-gateways-pod-closes-before-its-service.md) | Fixed |
| [A rollback of the chart could create a cluster](the-charts-job-runs-again.md) | Fixed |
| [A rollback of the chart stopped every cache server](a-rollback-of-the-chart-stops-every-cache-server.md) | Gone, with the upgrade from the chart of 0.4.0 |
| [After going back a release, the nodes still ran the newer one](going-back-runs-the-newer-release.md) | Fixed |
| [Commands lost the controllers once all had been replaced](commands-lose-replaced-controllers.md) | Fixed |
| [Commands that do nothing and exit with 0](local-commands-that-did-nothing.md) | Fixed |
| [`drain` called a full node drained, and a running drain refused](drain-reports-wrongly.md) | Fixed |
| [`drain` took the wrong one of two nodes with one name](two-nodes-share-a-name-in-a-drain.md) | Fixed |
| [Health calls a group's data lost while it is whole](health-calls-whole-data-lost.md) | Fixed |
| [Messages that left the operator guessing](messages-that-left-the-operator-guessing.md) | Fixed |
| [Nodes that cannot work on an ordinary host](nodes-on-ordinary-hosts.md) | Fixed |
| [Settings are not read as written](settings-that-were-misread.md) | Fixed |
| [`status` dropped a dead server, and called working keys out](status-drops-a-server-and-calls-keys-out.md) | Fixed |
| [`sudo rangefence relabel` was undone in silence](sudo-undoes-a-relabel.md) | Fixed |
| [`create`, loads and `export` gave up too soon](commands-that-gave-up-too-soon.md) | Fixed |
| [A stale health check, a wrong cause, and a deprecated call](three-misleading-signs.md) | Fixed |

### Examples

| Entry | Status |
|---|---|
| [An HTTP cache could keep the example's "allowed"](the-examples-answer-may-be-cached.md) | Fixed |
| [The catalog example called a dropped table readable](the-catalog-lists-a-dropped-table.md) | Fixed |
| [The demo fails its own check](a-demo-that-fails-its-own-check.md) | Fixed |
| [The documented way to grant lets a delayed grant undo a revocation](the-examples-grants-undo-revocations.md) | Fixed |
| [The permission service failed requests as it stopped](the-example-fails-requests-as-it-stops.md) | Fixed |

### Tests and their tools

| Entry | Status |
|---|---|
| [A flood probably starved its neighbours in CI](a-flood-starves-its-neighbours.md) | Fixed |
| [A fronted commit that waited 13 seconds](a-fronted-commit-waited-13-seconds.md) | Fixed |
| [A test of rot relied on its leader staying](a-test-of-rot-relied-on-its-leader.md) | Fixed |
| [An hour of chaos filled a recorder's heap](an-hour-of-chaos-fills-the-heap.md) | Fixed |
| [`churn` waited for luck to make an install straddle tablets](churn-waits-for-a-straddling-install.md) | Fixed |
| [Tests that failed now and then](tests-that-failed-now-and-then.md) | Fixed |
| [The client's tests hang after Lincheck](the-clients-tests-hang-after-lincheck.md) | Fixed |
| [The outage checker and the surge checked less than they said](checks-that-said-more-than-they-did.md) | Fixed |
| [The upgrade scenario failed on a busy host](two-histories-of-one-clock.md) | Fixed |
| [Two tests checked less than they said](two-lenient-tests.md) | Fixed |
| [`verify front` lost its PgBouncer](a-look-at-a-port-stops-pgbouncer.md) | Fixed |
| [A planted bug that few seeds caught](a-planted-bug-that-few-seeds-caught.md) | Fixed |
