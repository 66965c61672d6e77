# What became of the 56 tests that 0.3.2 expected to fail

Status: current as of 0.4.1. The verdicts are model-labelled.

Release 0.3.2 (780bd9c6) marked 56 tests as expected to fail, and 0.4.0 marked 15. A review compared the two lists by name, and read the tests that had gone or lost their mark.
Ten of those 41 were fixed. Twenty-four had been deleted while their bug stayed, mostly because a promise was reworded.

## Deleted while the bug stayed, and now back, marked (24)

The gateway's old tests each named a gap in one of its guesses about resent writes. The guesses are gone, so tests that differed only in the gap now share one successor in `PlainWriteHazardsTest`.

| In 0.3.2 | Now |
|---|---|
| `LostRepliesTest.aBreakJustAfterAReplyIsRecognisedToo`, `RestartTest.norDoesOneWhoseReplyWasLostOnItsWay` | `aResentWriteUndoesNoRevocation` |
| `LostRepliesTest.anotherGatewayRecognisesItToo` | `aWriteThatIsResentAtAnotherGatewayUndoesNoRevocation` |
| `LostRepliesTest.soDoesOneThatTakesTheOldConnectionToBeOpen` | `aResentWriteWhoseFirstConnectionSeemsOpenUndoesNoRevocation` |
| `LostRepliesTest.norDoesOneWhoseMultiArrivesAlone` | `norAResentTransaction` |
| `LostRepliesTest.orToBegin`, `RepeatedResendsTest.evenIfItPausesBetweenTwoCommands` | `aResentSlowPipelineUndoesNoRevocation` |
| `LostRepliesTest.howeverLongItIs` | `aResentLongPipelineUndoesNoRevocation` |
| `ReconnectTest`: `aLostWatchCountsHoweverLateItsClientComesBack`, `aLostWatchCountsWhereverItsClientComesBackFrom` | `aTransactionThatLostItsWatchUndoesNoRevocation` |
| `ReconnectTest.aLostWatchCountsThoughItsKeyIsWatchedAgain` | `aTransactionThatWatchesItsKeyAgainUndoesNoRevocation` |
| `ReconnectTest.soDoesOneWhoseClientThenTimedOutAgainAndUnwatched` | `aTransactionWhoseFailureWasLostUndoesNoRevocation` |
| `ReconnectTest`: `soIsItIfTheGatewayHasNotHeardOfTheBreak`, `soIsItIfTheMultiCouldNotBeMarked`; `RestartTest.theRestOfACutTransactionIsRefusedHoweverLateItsEndComes` | `theRestOfACutTransactionIsNotAppliedAlone` |
| `ReconnectTest`: `andAtAnotherGatewayIfItIsCutBetweenTwoCommands`, `orIsSlow`, `orIsTooLargeToBeReadAhead`, `orIsClosedHalfWay` | `theRestOfACutTransactionUndoesNoRevocationAtAnotherGateway` |
| `TransactionsTest.aTransactionThatChangesNothingSaysSoWhereSpringLooks` | The same name |
| `TransactionsTest.norThatOfAnyOtherNextUser` | `TransactionsTest.aFailedWatchLeavesThePoolsNextUserAlone` |
| `HistoryTest.aRecoveryNoticesARollbackThoughEveryServerHasRestarted` | The same test, in `HistoryTest` |
| `OvertakenImportIT.byADeleteThatANewTokenFollows` | `OvertakenImportIT.norDoesItUndoADeleteFromThen`. It needs no new token now |
| `WriteStoriesTest.aGrantOfAClientThatWasKilledDoesNotUndoTheRevocation` | `WriteStoriesTest.aGrantWithNoConditionOfAClientThatWasJustKilledDoesNotUndoTheRevocation` |

## Pass under the same name (6)

| Test | Change |
|---|---|
| `PromotionsTest.aDatabaseWithNoRecordOfItsAdmissionsIsRefusedEvenInItsSuccessorsLife`, `RestoresTest.howeverManyRowsThatOneHas`, Raft's `AdmissionTest.abandonedDisksDoNotOutvoteTheirSuccessorThoughTheWallClockWasSetBack` | None in their bodies |
| `RetryWindowTest`: `aServerThatStaysColdForLongerCostsNoRead`, `nearCapacityAStallCostsNoReadThatHasTime` | Moved to the client's `AdmissionTest`, with the same bodies |
| `PromotionsTest.aRecoveryTakesNoPrimaryWhoseStandbyHasYetToReplayMore` | It delays the replay where it paused it, looks three times, and also restarts the standby |

## Fixed, and replaced by a test that passes (4)

| In 0.3.2 | Fix | Now |
|---|---|---|
| `LostRepliesTest.aLateFirstGrantWithThePlainVersionUndoesNoDelete` | The version 0 is refused | `ExactBatchTest` |
| `FoundingTest.emptiedControllersAndSparesCreateNoClusterUnasked` | Only `create` founds a cluster | `CreateIT.nodesWithoutTheirDisksAnswerNothingUntilTheDataIsBack` |
| `HistoryTest.soIsOneOfAWriteThatNoControllerCouldRecord` | Such a write is not acknowledged | `aWriteThatNoControllerCanRecordIsNotAcknowledgedSoItsRollbackLosesNothing` |
| `RocksEngineTest.onAFullDiskTheSpaceOfHalfOfTheSmallValuesComesBack` | Compaction in steps | `ReclaimerTest.deletesFreeRoomThoughTheTablesThatStayDoNotFit` |

## Went with their mechanism (5)

In each, one of the gateway's guesses refused or held an innocent write:
`LostRepliesTest.whateverItsLibrary`, `RepeatedResendsTest.orNotAtAll`, and `ReconnectTest`'s `norDoesOneWaitForThoseThatKeepTheirsOpen`, `butAnyOtherWriteGoesAhead` and `norAnyOtherWriteOnceItsClientHasClosedIt`.

## Still fail, and are not back, since passing would be unsafe (2)

| In 0.3.2 | Why |
|---|---|
| `TransactionsTest.aDeleteOfAKeyWithNoValueBreaksNoWatch` | The delete may be a revocation that races a first grant. `aDeleteOfAKeyWithNoValueBreaksAWatchSinceThatMayBeOfAFirstGrant` asks the opposite |
| `WritesTest.withNoControllerItsKeyStillTakesOtherWrites` | Its cause is a constraint of PostgreSQL, where [no write is acknowledged without the controllers](no-write-without-a-record.md) any more |

## Were still marked in 0.4.0 (15)

- `AdmissionTest.aCopyAtTheSameAddressAndASecondDiskThatGoesBackLoseNothing`
- `PromotionsTest.aRecoveryTakesThePromotedHostThoughTheOtherHasAnUnconfirmedCommit`
- `SnapshotTest.aGroupWhoseCopiesShareOldRotRefillsAReplica`
- `ClusterTrackerTest.aSuccessorWhoseClocksAreAnHourBehindIsFollowedHoweverSoonItCame`
- `LoopsTest.aLoopOfTheOlderKindOutlivesAFullHeap`
- `OwnProcessTest`: `noMessageIsLeftToBeLinkedAtItsFirstUse`, `noLibrarysInitializerIsLeftForTheFirstCall`
- `FallbackTest`: `aRangeTakesAnyNumberOfWritesWithNoController`, `aMoveThatWasSplitAndHalfRecordedFallsBackToo`, `aReleasedRangeFallsBackIfTheNextLeaderCanGrantItToNobody`
- `TakeoverTest.hitsGoOnWithNoControllerWhileStorageTakesMostOfASecond`
- `MemoryTest.stalledReadersOfManyValuesKeepNobodyFromReadingLargeOnes`
- `TransactionsTest.norDoesOneThatComesFromElsewhere`
- `FanOutTest.leasesRelieveTheOwnerOfACrowdsKeyThatIsWrittenOnceASecond`
- `SnapshotStoriesTest.aDeadOwnersPagesOfATagWithManyDeletedKeysAreASnapshotLongBeforeItsLeaseEnds`
