# What became of the bugs of 0.4.0

Status: a record, of 0.4.1. The verdicts are model-labelled.

Independent tests and a review of this journal listed the bugs of d90e64cd. This entry gives each a verdict. The bugs that later tests found have their own entries in [bugs](bugs), and [the README](../README.md#known-issues) lists all that are open.
Their scripts [ran again on 0.5.0](the-old-bugs-scripts-on-0.5.0.md).

## Fronted tables

| Bug | Verdict |
|---|---|
| [A key column named `by` stays stale](bugs/a-key-column-named-by-stays-stale.md) | Fixed |
| [A restore revives old entries](bugs/a-restore-revives-fronted-entries.md) | Fixed |
| [A reader runs code as the owner](bugs/a-reader-runs-code-as-the-fronting-role.md) | Fixed. [Objects planted under our names](bugs/a-restore-promotes-planted-functions.md) before a restore: tried and failed |
| [Any user forges an acknowledgement](bugs/any-user-forges-an-acknowledgement.md), hangs commits, or reads keys from locks | Fixed. A user can still keep tables out of memory |
| [Torn reads](bugs/a-fronted-read-follows-another-catalog.md) during a swap of schemas, a change of partitions or a reload | Fixed |
| [A migration changes the answers](bugs/a-migration-changes-fronted-answers.md) | Fixed |
| [`event_triggers=off`](bugs/event-triggers-off-for-the-server.md) for the server | Fixed. A session that sets it can still make reads stale for 2 s |
| [The application's commits fail](bugs/fronting-fails-the-applications-commits.md) | Fixed, but for the first commits after both the cluster and the database were down |
| [Logical replication stops](bugs/fronting-stops-logical-replication.md) | Fixed |
| [DDL takes quadratic time](bugs/ddl-on-many-partitions-is-quadratic.md) | Fixed |
| [A wide snapshot breaks the link](bugs/a-wide-fronted-snapshot-breaks-the-link.md) | Fixed |
| [A refused `front add` fronts the table](bugs/a-refused-front-add-fronts-the-table.md), and [`front resume` cannot mend a partition](bugs/resume-cannot-mend-a-partitioned-table.md) | Fixed |
| [A lost commit is still read](bugs/a-lost-commit-is-still-read.md) | Fixed for a crash and a streaming standby. Shown to have no fix for a backup that takes the database's place |
| [A key with no rows is found](bugs/a-fronted-key-always-exists.md) | Fixed for `EXISTS`, `found` and Python. Its value is still `[]` |

## Other lost data, wrong answers and leaks

| Bug | Verdict |
|---|---|
| [A Python call gets another's reply](bugs/python-call-got-anothers-reply.md) | Fixed |
| [A live snapshot hides two histories](bugs/a-live-snapshot-hides-two-histories.md) | Fixed |
| [A rollback deletes newer nodes' replicas](bugs/a-rollback-deletes-newer-nodes-replicas.md) | Fixed. [Two relabelled histories](bugs/relabelled-histories-are-mixed.md) can still be mixed on an operator's word |
| [Node refuses a committed write](bugs/node-refused-a-committed-write.md) | Fixed |
| [Merged writes share an outcome](bugs/merged-writes-share-an-outcome.md) | Fixed |
| [A load opens with two sources](bugs/a-cluster-opens-with-two-sources.md) | Fixed, but for a paused load after `accept-loss` |
| [A mistaken cluster goes on beside the data](bugs/a-mistaken-cluster-goes-on-beside-the-data.md) | Fixed. Tried and failed for a cluster that 0.4.0 created, and open under clocks that were set back |
| Resent and late plain writes, a lost `WATCH`, and Spring's hidden `EXEC` | [Shown to have no fix](bugs/client-bugs-that-stay-open.md#no-rule-can-fix-these). Plain writes stay off by default |
| A killed client's late write; a clone at the same address; a rollback while every witness is away | [Shown to have no fix](bugs/bugs-that-were-only-read.md#no-fix-is-possible) |
| [A subscription passes "Moving in"](bugs/a-subscription-writes-past-moving-in.md), `names()` merges keys, [a consent covers a larger loss](bugs/a-consent-covers-a-loss-that-grew.md), [a helper empties a backup's file](bugs/a-cut-off-helper-empties-a-backups-file.md), [old clients miss a recall](bugs/old-clients-may-miss-a-recall.md), [an export's last line](bugs/an-exports-last-line-passes-for-whole.md), [a flipped bit](bugs/a-flipped-bit-in-placements-snapshot.md), [a standby named later](bugs/a-standby-named-later-on-an-old-release.md) | Fixed |
| Replaced nodes that run on; a command with one address; a second founding | [Open](bugs/open-bugs-of-storage-and-their-tests.md). No fix was built |
| [Every local user can read the data](bugs/every-local-user-can-read-the-data.md), [any user stalls the store](bugs/any-user-stalls-the-postgres-store.md), [one user gets a server barred](bugs/one-user-gets-a-sound-server-barred.md), [the example's answer is cached](bugs/the-examples-answer-may-be-cached.md) | Fixed |
| [Audit lines are dropped](bugs/a-log-that-nobody-reads.md) | Fixed for administrative acts. Denials can still be dropped |
| JRaft's old protobuf | Open. It needs a new release of JRaft |

## Crashes, hangs and outages

| Bug | Verdict |
|---|---|
| [Reads fill the gateway's heap](bugs/reads-filled-the-gateways-heap.md) | Fixed |
| [Abandoned pages stop a server](bugs/abandoned-pages-stopped-a-server.md) | Fixed |
| [A leader cannot hand over during a copy](bugs/a-leader-cannot-hand-over-during-a-copy.md) | Fixed |
| Flow control never recovers: [the window](bugs/a-write-window-never-reopens.md), [queued checks](bugs/queued-checks-commit-nothing.md) and [a stopped group](bugs/a-stopped-group-slows-a-whole-link.md) | Fixed |
| [A server with a closed port keeps its ranges](bugs/a-server-with-a-closed-port-keeps-its-ranges.md), and [a sound one fails its trial](bugs/a-sound-server-fails-its-trial.md) | Fixed |
| [A load never ends while ranges move](bugs/a-load-never-ends-while-ranges-move.md) | Fixed |
| [The cluster stays with a former primary](bugs/a-former-primary-that-runs-on-takes-no-commit.md) | Fixed |
| [The chart's upgrade takes a second node](bugs/an-upgrade-of-the-chart-takes-a-second-node.md) | Fixed |
| [Wide reads in the Java client](bugs/wide-reads-in-the-java-client.md), and `close()` after `drain()` | Fixed. A very wide snapshot still delays small reads |
| [Node and Python outlast their faults](bugs/connectors-outlasted-their-faults.md) | Fixed, but [some helpers still end Node](bugs/node-exits-over-a-derived-promise.md), where we tried and failed. A failed `WATCH` still fails the connection's next transaction |
| Ranges take no writes without controllers | [Fixed](bugs/a-range-that-is-granted-back-refuses-writes.md) for one that was granted back. [Open](bugs/a-range-stays-out-without-controllers.md) once versions run out, after a split, or if its server fails |
| A full heap breaks a Java client | [The leak](bugs/closed-clients-leak-after-a-full-heap.md) and [Netty 4.1's loops](bugs/a-passing-fault-breaks-the-client.md) are fixed. Open at a class's first use |
| Missed time limits | [Traced in part](where-the-missed-limits-went.md), and one cause is fixed. Open when CPU is short |
| Work fails that could be served | [One cause is fixed](bugs/one-heir-gets-more-than-it-can-serve.md). [Tried and failed](bugs/equal-writers-starve-each-other.md) for a cold cluster's writes. The rest is open |
| Smaller outages | Fixed for a paused backup helper, a blocked logger, a leader that cannot reach a group, and a failed lookup. The README has the others |

## Tools, documents and tests

| Bug | Verdict |
|---|---|
| [Going back runs the newer release](bugs/going-back-runs-the-newer-release.md) | Fixed |
| [The chart's job runs again](bugs/the-charts-job-runs-again.md) | Fixed |
| [A new node inherits a drain](bugs/a-new-node-inherits-a-drain.md) | Fixed |
| [A stopped backup drops copied parts](bugs/a-stopped-backup-drops-copied-parts.md) | Fixed |
| Wrong exit codes and advice, of [loads](bugs/a-loads-exit-codes-mislead.md), [drains](bugs/drain-reports-wrongly.md) and [health](bugs/health-calls-whole-data-lost.md) | Fixed for each case that was listed |
| The README lists no known issue, and the documents disagree | Fixed for the README. Nobody has checked the documents again as a whole |
| [The upgrade's histories cannot be tied](bugs/two-histories-of-one-clock.md) | Fixed. Other tests have failed now and then since |
| [Tests were dropped](the-56-tests-that-were-expected-to-fail.md) or [eased](bugs/eased-checks-brought-back.md) | Brought back, but for the audit's paused write |
| Three seeds of `HistoryTest`, and eight stale fronted reads | [The seeds are settled](what-rare-seeds-found.md#a-second-look-at-seeds-293-540-and-1216). [The reads did not recur](bugs/eight-stale-reads-after-a-fail-over.md). The other old suspicions were not reached |

## What the fixes cost

Each entry has its own cost. These are the ones that most users will meet.

| In | Cost |
|---|---|
| Speed of reads | None that three runs each can show. The figures are with [the first](testing-the-first-fixes-of-0.4.1.md#what-the-fixes-cost-reads), [the later](testing-the-later-fixes-of-0.4.1.md#what-the-fixes-cost-reads) and [the last](testing-the-last-fixes-of-0.4.1.md#what-the-fixes-cost-reads) tests. A fronted miss [looks at the catalog twice](bugs/a-fronted-read-follows-another-catalog.md), and [may flush the log](bugs/a-late-asynchronous-commit-is-read.md) |
| Speed of writes | PostgreSQL as the store [took about 12% fewer calls](bugs/any-user-stalls-the-postgres-store.md). Each commit to a fronted table waits for the disk. An import reads its files once more |
| Availability | The cluster stops, until an operator chooses, in more cases where it hears of another history. On PostgreSQL, a server that hears no controller stops reading in more cases. Unlogged fronted tables stay out of memory |
| Operators | `front setup` must run again, each change of the chart needs `deploy/roll`, and programs from before 0.4.0 are refused |

## Formats

| What is stored | Version | First commit |
|---|---|---|
| The fronting schemas | 2, from 1 | 06fbad05. Its routines changed again up to this release, so `front setup` must run once more |
| The store's routines in PostgreSQL. Its tables stay at 2 | 13, 14, 15 and 16, from 12 | abdb27f1, 003ffaf7, 45fafefc and c678cca1 |
| A storage node's `_set-aside` and `_disputed` | New | 886caa3a |
| Its `_ends` | New | d4d90fa8 |
| Its `_away-since` | New | 19b45ebb |
| The `annex` of a controller's snapshot | 1, new | a6950121 |
| The `placement-sum` of placement's snapshot | New | 4ec6e132 |
| A backup folder's `writer` | New | 717bf549 |

Raft's files (2), the roster (3), tablets (3), placement (2), the controller's state (2), backups (3) and the wire (2) keep their versions. The wire has new messages, which `cli/src/test/formats.txt` lists.
