# A recovery went on with a database that lacked acknowledged writes

Found by a model that tested the operator's tools.

**How it showed.** After a fail-over the former primary booted again, and later the controller lost its disk. `recover` exited with 0 on the former primary, and a revoked grant was back.
It did the same on a lagging standby, though a cache server that had acknowledged the lost write ran throughout.

**Cause.** Empty controllers have no mark, and took the first primary in the address. They began a new life before any cache server had a lease again, and a later life covers every mark.

**Fix (H9).** A cache server that is told that the controllers are halted answers with its mark. A recovery listens for 5 s, and asks every named host for its latest admission, which tokens number.
It takes the latest, and waits while that lacks a mark. `accept-loss` works meanwhile. It then commits that admission as its mark, so that the next leader passes over a former primary too.

**Wrong guess.** That it was enough to wait for the servers' new leases before the new life. But the recovery's fence is a commit, in the slot that writes use first, so it would make up for exactly one lost write.

**Options.** To choose by the highest life would prefer a host on which a life was begun and never admitted. To refuse while any named host is down would be safer still, but that is the usual state after a fail-over.

That left [a latest primary that is down](#a-latest-primary-that-is-down).

**A suspicion that was dropped.** The check does not ask the mark of controllers whose state is old, not empty. But they rebuild only on a database with a token that was issued after that state.
A copy that has this token has every commit that was acknowledged before it, unless that loss was accepted or went unnoticed as above. So their mark adds nothing. This is by reasoning alone.

**Tests.** `HistoryTest.aRecoveryWaitsWhileTheDatabaseLacksWhatALiveServerAcknowledged`, `PromotionsTest.controllersWithNoMarkTakeThePrimaryThatWasAdmittedLastOnceTheOtherIsStopped`, and `model/recovery.pml`.

**Cost.** On PostgreSQL a recovery takes 5 s longer, and waits out the login to a named host that is switched off.

## Two primaries with the same admission

Found by a model that tested the fix above. After a power cut a lagging standby was promoted, the primary booted, and `recover` took the standby, which was named first. A revoked grant was back.

**Cause.** The choice compared admissions alone, and broke a tie by the order in the address.

**Fix.** Among equals it takes the one with the most commits. Only the admitted instance takes writes, so that one has all of the other's. `model/recovery.pml` missed it, since it named the first primary first. It now tries both.

**Test.** `PromotionsTest.ofTwoPrimariesWithTheSameAdmissionARecoveryTakesTheOneWithMoreCommits`.

## A fail-over that was given up

Found by the same model. A promoted standby began a life that was never confirmed, and the cluster went on with the primary, which had not restarted. When both were up and the cache server had restarted, `recover` took the standby.

**Cause.** The start of a life is numbered like an admission. The primary was the same instance throughout, so it was never admitted again, and has the lower number.

**Fix.** The order only proposes a primary now. It is taken if every other host that answers has the same life and admission, and no higher count. Otherwise the recovery names them and waits, and no flag overrides that:
the operator stops the wrong server. Standbys are asked too, since one may have what a restored primary lacks. The proposed primary is read last, so that commits made meanwhile do not seem to be missing.

**Options.** To admit the instance again when the leader returns to it leaves a gap if the leader dies first. To rank a life that was never admitted lower is another guess, since the host's earlier admission is overwritten.

**Wrong guess.** The first fix took a primary whose counts covered the others', whatever their admissions, since the later admission would be the one in use. [It need not be](#a-former-primary-with-higher-tokens).

**Tests.** `PromotionsTest.aRecoveryTakesNoPrimaryWhoseLifeWasGivenUp` and `aRecoveryTakesNoPrimaryWhoseStandbyHasMore`, `HistoryTest.aConsentCoversNoHostThatAnswersWithOtherCommits`, and `BUG_LATEST_LIFE_TAKEN` in the model.

**Cost.** Any former primary that is up stops a recovery too, and so does a standby that has yet to replay the latest admission.

## A latest primary that is down

**How it showed.** The controllers' disks were lost, every cache server had restarted, and only a lagging standby was up, promoted. `recover` took it.

**Wrong guess.** We wrote that no fix could close this, since nothing that answers knows of the writes. But the silence itself is known.

**Fix.** A named host that cannot be read is a doubt, and so is a standby that a lone host has had. The recovery waits for it, or for `recover --without-missing`.
That consent lapses 3 s after its command, holds only once the same hosts have been silent for 10 s, and does not cover a loss that a cache server knows of. `accept-loss` for such a loss covers the silent hosts too.

**Tests.** `HistoryTest.aRecoveryWaitsForASilentHostThoughEveryServerHasRestarted` and the two after it, `PromotionsTest.aRecoveryMissesAPrimaryThatIsDownWhetherOrNotItIsNamed`, and `BUG_SILENT_HOST_IGNORED`.

**Cost.** After a fail-over whose former primary stays down, and behind one name, a recovery needs the flag. The admin protocol has one more request.

**What no fix can close.** If the only database is rolled back as well, every disk and every process is as if the controllers had been lost before the write. The operator's `recover` is then the only consent there can be.
`HistoryTest.aRecoveryNoticesARollbackThoughEveryServerHasRestarted` is expected to fail.

## A leader that dies as its recovery ends

Found by reading, by the model that made the two fixes above, and shown with simulated controllers only.

**Cause.** A recovery committed only the chosen primary's admission as its mark. The rest came from the leader's own memory a moment after the recovery had ended.
If it died just then, the next leader would take a lagging standby that had been promoted, since that has the same admission.

**Fix.** The leader commits its mark as soon as the fence is in. Any other copy lacks that commit.

**Test.** `HistoryTest.aLeaderThatDiesAsItsRecoveryEndsLeavesWordOfTheDatabaseThatItChose`.

## A former primary with higher tokens

Found by a model that tested the operator's tools. A dump was restored on a second host and recovered. The first host booted, the controllers met it and halted as older than storage, and the `recover` that they advised took it. A revoked grant was back.

**Cause.** A recovery draws its tokens at random above the restored database's, so they can be below those that the first host had reached since the dump. That host then has the later life, the later admission and more commits.

**Fix.** Counts are compared only under one admission, as above. `PromotionsTest.aRecoveryTakesNoPrimaryWithHigherCountsOfOtherCommits` shows it.

**That was not enough.** On real processes the leader had begun a life on the first host in the second before it halted. It then refused the right host for lacking the wrong one's commits.
So no life begins on a database with a token above the fresh floor. `HistoryTest.noLifeBeginsOnADatabaseWithTokensThatTheseControllersNeverIssued` shows it.

That check misses the host once the cluster's tokens have passed its own. And controllers that had met it stayed halted, since only a working leader looks for another host.

### A mark names its admission exactly

**Fix (H3).** Each count that slot 0 leaves stays in the database, as a row of slot -1. A database whose admission is above the mark's must have the mark's among those rows. Otherwise it lacks a commit like any other, and is passed over or refused.
The leader, the choice of a host and a recovery all ask this. It costs one query, and only while the two admissions differ. No message and no table has a new shape.

A leader that is halted as older than storage now looks for the host with its mark, so the halt ends once the successor answers.

**Wrong guess.** [Above](#a-recovery-went-on-with-a-database-that-lacked-acknowledged-writes) we dropped the suspicion that a recovery should ask the mark of controllers that are not empty. A former database has tokens that they never issued, and lacks their commits. It is asked now.

**Options.**

| Option | Why not |
|---|---|
| Require the same admission | A leader that dies between its commit and its record would have the database refused after a plain crash. It is `BUG_ONLY_LATEST_ADMISSION_WILL_DO` in the model |
| Put the wall clock into a recovery's skip | A clock that is behind would lose writes, and controllers that are restored with their database make no recovery |
| Record only the life that a life began from | Two histories can share a life, if files and controllers are restored together |
| A new column or table | One stops subscribers, and the other stops `pg_restore --clean` of an older dump |

**Controllers that have all restarted stay halted** until the former database is stopped. To them it looks just as if they were a restored copy, whose mark only a former database still has: one host has the mark and no foreign token, and the other the reverse. To turn would then lose writes.

**Data of earlier releases** has no such rows. If its life is later than the mark's, it is refused. That is wrong, and needs `accept-loss`, if an old leader died just as it began a life and the upgrade came next, or if controllers are restored from before a fail-over that an old release made.
Within one life it passes, since a plain crash of an old release can leave the same state, and nothing tells the two apart. `PromotionsTest.aDatabaseWithNoRecordOfItsAdmissionsIsRefusedEvenInItsSuccessorsLife` was expected to fail. **Outdated:** [it is refused now](../doubt-about-a-database-stops-the-work.md).

**Tests.** `PromotionsTest.workingControllersPassOverAPrimaryWithHigherCountsOfOtherCommits` and the three after it, `HistoryTest.aFormerDatabaseIsRefusedThoughEachOfItsCountsIsHigher` and the two after it, `PlantedBugsTest`, and `model/lives.pml`.

**Cost.** One small row for each restart or fail-over, which is never deleted.

## A former primary that waits for its successor

Found by the same model. A synchronous standby was promoted, its primary booted, and `recover` took the primary, which was named first and could never commit the fence.

**Fix.** Among equals it takes the later timeline. `PromotionsTest.ofTwoWithTheSameCommitsTheyTakeThePromotedOne` shows it.

**If the former primary has one more commit,** it is still the one proposed. A primary that has fewer standbys than its commits wait for now gets no fence, and after 10 s `recover` and `status` name it and say what to do.
`PromotionsTest.aRecoveryLearnsThatTheFormerPrimaryTakesNoCommit` and `HistoryTest.aRecoveryNamesAPrimaryWhoseStandbyStaysAway` show that.

**Why it does not turn by itself.** The record of H6 says that each commit waited for some standby, not for which. A standby that was put back to an earlier copy of itself, and then promoted, has the same record and lacks acknowledged commits.
A working leader has its mark to tell the two apart, but a recovery may have none. So the operator decides, and `aRecoveryTakesThePromotedHostThoughTheOtherHasAnUnconfirmedCommit` is still expected to fail.

## A standby that has yet to replay

Found by a model that tested the stores. A delayed standby had confirmed a write, the primary was lost, and a lagging standby was promoted. `recover --without-missing` exited with 0 without that write, though the delayed standby answered.

**Cause.** The survey reads a standby's rows, and so sees only what it has replayed.

**Outdated:** [fixed since](../doubt-about-a-database-stops-the-work.md).

**Left, for lack of time.** No fix was tried. A standby that has received more than it has replayed could count as ahead. But a healthy one is often in that state under load, and one whose log ends in half a record may stay in it, so that needs a test of its own.
`PromotionsTest.aRecoveryTakesNoPrimaryWhoseStandbyHasYetToReplayMore` was expected to fail, and passes now.
