# What became of the 90 tests that 0.4.1 expected to fail

The verdicts are model-labelled, and are of commit ad8adc9a.

Release 0.4.1 (a18392f2) marked 90 Java tests as expected to fail, and this commit marks 77. Of the 90, 44 could no longer be found by name, because tests that began with "nor" or "and" were renamed.
[Once before](the-56-tests-that-were-expected-to-fail.md), 24 such tests had been deleted while their bug stayed. So we matched all 44, first by the mark's reason, and the rest through the commit that removed the name.

| What became of it | Tests |
|---|---|
| Still marked, under its name | 36 |
| Still marked, with the same reason under a new name | 23 |
| Still marked, with a new name and a reworded or shared reason | 10 |
| Passes under its name | 10 |
| Passes under a new name, or as a test of the refusal that replaced the feature | 10 |
| Gone with its feature | 1 |

No test was deleted while its bug stayed.

## The 21 that the reason did not match

| In 0.4.1 | Now | Marked |
|---|---|---|
| `WholeJobIT.norDoesItIfItIsTheOnlyOne` | `aPutWithOneAddressAndNoNameReachesNoStranger` | Yes |
| `OvertakenImportIT.norDoesItUndoADeleteFromThen` | `aLineWithNoVersionUndoesNoDelete`. For lines with versions, `anOldExportUndoesNoRevocationAndNoDelete` passes | Yes |
| `ReplacedNodesTest.norDoesOldStorageAfterTheClusterWasCreatedAnew` | `oldStorageLetsNoServerAnswerAfterTheClusterWasCreatedAnew` | Yes |
| `PredecessorStoriesTest.alsoIfItsClocksWereSetBack` | `aClusterWhoseClocksWereSetBackStopsAtAPredecessorOfAFormerRelease`, for ids from before 0.5 | Yes |
| `FanOutTest.theyDoSoTooIfThatKeyIsWrittenOnceASecond` | `leasesRelieveTheOwnerOfACrowdsKeyThatIsWrittenOnceASecond` | Yes |
| Four resends and one cut transaction in `PlainWriteHazardsTest` | Names that begin with `aResent`, `aWriteThatIsResent` and `theRestOfACutTransaction` | Yes |
| `PlainWriteHazardsTest`: `norAResentTransaction`, `norDoesOneThatWatchesItsKeyAgain`, `norOneWhoseFailureWasLost` | `aResentTransactionUndoesNoRevocation`, `aTransactionThatWatchesItsKeyAgainUndoesNoRevocation`, `aTransactionWhoseFailureWasLostUndoesNoRevocation` | No |
| `TransactionsTest.aFailedWatchLeavesThePoolsNextUserAlone` | `aRefusedWatchLeavesThePoolsNextUserAlone` | No |
| `PromotionsTest.norIfItGoesDownAsTheTrialBegins` | `aCopyOnANamedHostIsNotUsedWhileThePrimaryIsDownUntilItIsAdopted` | No |
| `ProtobufTest.aMessageWithARepeatedPartIsParsedInProportionToItsSize` | `aMessageWithARepeatedPartIsRefusedInProportionToItsSize` | No |
| `BatchesTest.theyDoSoTooOnAServerThatHasJustStarted` | `batchesThatOnlyCheckTheSameKeyCommitSideBySideOnAServerThatHasJustStarted` | No |
| `HistoryTest.evenIfTheLeaderHasChangedInBetween` | `oneAcceptanceCoversTwoAdmissionsThoughTheLeaderHasChangedInBetween` | No |
| `RollbackStoriesTest.norIfAnOlderGroupIsOfTheNewerHistory` | `noRecoveryMixesHistoriesIfAnOlderGroupIsOfTheNewerOne` | No |
| `FrontedReadsTest.aKeyWithNoRowsHasNoValue` | `aKeyWithNoRowsIsMissingForReadersInPlaceAlsoOnceItIsLeased` | No |
| `TransactionsTest.norDoesOneThatComesFromElsewhere` | None. It showed a starved transaction that reads and writes, and [a transaction can no longer write](transactions-only-read.md) | |

This compared names and marks. It did not compare the tests' bodies.
