# Bugs that were only read, or that the manual excused

A review of the journal and the code listed them for 0.4.1. We tried to show each in a held test, and ran each test without its mark to see that it fails at its last assertion.
None of these was run on a whole cluster of real processes this time, except the import.

## No fix is possible

In each case the system sees exactly what it sees in a harmless one, where it must go on.

| Bug | Its harmless twin | Test |
|---|---|---|
| A resent or late plain write undoes a revocation | A program that means to grant again sends the same bytes. [Guessing](guards-for-resends-have-gaps.md) refused revocations | `PlainWriteHazardsTest` |
| A transaction goes on without its `WATCH` or `MULTI` after a reconnect | A new client that never sent them | The same |
| `recover` takes a database that went back while every controller's disk was lost and every server restarted | That database before the lost write | `HistoryTest.aRecoveryNoticesARollbackThoughEveryServerHasRestarted` |
| A cut-off server reads a former primary after the cluster has gone on from a backup | An outage of all controllers. Only stopping every read in such an outage would close it | `PromotionsTest.aServerThatIsCutOffStopsOnceTheClusterGoesOnFromABackup` |
| A command with one address and no `--cluster` reaches another cluster | The same command, meant for that cluster | None: nothing in the command says which answer is right |

## Shown, and left open

We weighed these fixes, and built none.

| Bug | A fix would need | Test |
|---|---|---|
| Spring hides a failed `EXEC` | To fail `MULTI`, the only reply that it reads, before the keys are known | `PlainWriteHazardsTest.aTransactionThatChangesNothingSaysSoWhereSpringLooks` |
| `import --if-absent` brings back a deleted key | Storage that remembers every delete for good | `OvertakenImportIT.norDoesItUndoADeleteFromThen` |
| An order of `recover --without-missing` lands after the command has ended. In the test the disks were back by then, and 105 of 200 keys were given up | A fence at the group for orders of a lapsed consent. An interrupted command could still not know which came first. It [was fixed later](a-consent-outlives-its-command.md) in another way | `LostDisksStoriesTest.aWordWhoseOrderIsHeldOnItsWayLapsesWithItsCommand` |
| Controllers that go back to just after `create`, beside empty storage, found the cluster again. A log of two entries is enough | A word that lapses at any restart, so that a crash during a founding needs another `create` | `SecondFoundingTest` |
| A bit that flips in a controller's snapshot before it is summed passes. The test opens a closed cluster so | A new format, which 0.4.0 could not read during an upgrade | `ClosedSnapshotTest.aBitThatFlipsBeforeASnapshotIsSummedIsNoticed` |
| A user with one prefix can complain of a server until it is barred | Proof of the owner's silence. One complaint for each backup read would pass the test, but such a user can also make the reads | `PrefixesTest.aComplaintCountsForNoMoreReadsThanItsUserMade` |
| Audit lines are dropped behind 4 MiB of unread log | To refuse admin acts while the log is full. A queue of their own would fill with a stranger's denials | `LogQueueTest.aFloodOfOtherLinesPushesOutNoAuditLine` |
| The cluster stays with a former primary that runs on and can commit nothing | To seek a successor whenever commits stall. A standby that was promoted for a trial would then win | `PromotionsTest.alsoIfItNeverRestarted` |
| A new leader that alone cannot reach one group gives its ranges no owners | To resign on others' word that the group answers | `SilentGroupTest.aDeadOwnersRangeIsTakenOverThoughTheLeaderAloneCannotReachItsGroup` |
| From 15 s after a third of nine servers died, about 97% of queries of 20 KB values are answered, not all | Not traced | `OverloadTrialTest.allQueriesAreAnsweredAgainAfterAThirdWasKilled` |
| `create` takes its own release's version, so an older cache server gets no lease | The check of `finish-upgrade`, before the founding | `ClusterVersionTest.aNewClusterShutsOutNoNodeOfAnOlderRelease` |
| A range takes no writes if its server restarts while all controllers are down | A second source of tokens | `FallbackTest.aRangeWhoseServerRestartsWithNoControllerTakesWritesAgain` |
| An `RF.STEP` read never ends while its choice of keys keeps changing. The test gives it 100 rounds | To pause writes between two commands, which may reach different gateways. The test's fake client would have to learn that too | `ExactReadsTest.aReadEndsThoughItsChoiceOfKeysChangesInEveryRoundTrip` |
| Raising the chart's `storage.disk` changes a field that Kubernetes keeps fixed | Claims outside the StatefulSet | `test_chart.py`, on the rendered chart only |
| A cache server or gateway on an unreachable machine is not replaced | Deployments, and an upgrade that changes the kind without stopping all pods | The same |

## Wrong guesses

- Our first test cut a sitting leader from one group, and the takeover worked. The leader must never have heard that group in its term.
- "`recover` takes a blank group beside one that is down for a certain loss" [was already fixed](recover-takes-a-guess-for-a-certain-loss.md). The older entry still listed it.

## Not reached

A new replica that borrowed an older snapshot could replace a voter while it was still behind, which [was fixed later](a-newcomer-votes-while-it-is-behind.md).
The limits that were missed on starved machines have no held test, since nobody has traced them.
