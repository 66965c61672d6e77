# A cache server knew of lost commits, and returned unheeded

Found by an independent test on real processes.

**How it showed.** PostgreSQL and the controller went back to a snapshot, while the cache server that had acknowledged later revocations was paused. Other keys were written. The server woke, and the cluster went on serving the revoked grants.

**Cause.** Counts compare commits only while nobody writes to the new instance. That holds for the servers which an admission waits for, but not for one that comes later. The new writes had taken the lost ones' counts.

**Fix (H10).** Each admission stores the counts with which the one before it ended, and `accept-loss` stores the mark that it gives up. A server with a new lease asks whether those cover the last mark that it knows the controllers to have recorded.
If not, it reports an admission that no database has had. The controllers commit that like any mark, so the stop outlasts the server and the leader, and no message is new.

| Option | Why not |
|---|---|
| Ask about the gate's mark | It counts commits that were never acknowledged, which a fail-over may lose |
| Let the leader compare the first report | The server merges the ruling's mark into its own, so a leader that died just then would take the evidence along |
| Keep the counts in the controllers' state | It needs a new format of their log and snapshots, and a recovery loses them |
| Go on by itself if the former database returns | It lacks the writes since the rollback |

**Tests.** `HistoryTest.aServerThatReturnsTellsOfALossThoughOtherCommitsHaveTakenItsCounts` and `aServerThatReturnsTellsOfNoLossThatWasAcceptedWhileItWasAway`, `PromotionsTest.aCopyAccountsForNoCommitWhoseCountAnotherTookUntilItIsGivenUp`, and `model/testimony.pml` with two planted bugs.

**Cost.** Up to 32 small rows for each admission, which are never deleted. `accept-loss` is needed once more if a server returns with a lost mark from [an admission that an earlier leader ended](an-accepted-loss-stops-the-cluster-again.md), or if a leader of an earlier release took the consent.
A cache server of an earlier release asks nothing, and one that has restarted remembers nothing.
