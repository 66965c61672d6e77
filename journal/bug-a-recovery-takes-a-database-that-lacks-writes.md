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

**Test.** `PromotionsTest.ofTwoWithTheSameAdmissionTheyTakeTheOneWithMoreCommits`.

## A fail-over that was given up

Found by the same model. A promoted standby began a life that was never confirmed, and the cluster went on with the primary, which had not restarted. When both were up and the cache server had restarted, `recover` took the standby.

**Cause.** The start of a life is numbered like an admission. The primary was the same instance throughout, so it was never admitted again, and has the lower number.

**Fix.** The order only proposes a primary now. It is taken if every other host that answers has the same life and admission, and no higher count. Otherwise the recovery names them and waits, and no flag overrides that:
the operator stops the wrong server. Standbys are asked too, since one may have what a restored primary lacks. The proposed primary is read last, so that commits made meanwhile do not seem to be missing.

**Options.** To admit the instance again when the leader returns to it leaves a gap if the leader dies first. To rank a life that was never admitted lower is another guess, since the host's earlier admission is overwritten.

**Wrong guess.** The first fix took a primary whose counts covered the others', whatever their admissions, since the later admission would be the one in use. [It need not be](#a-former-primary-with-higher-tokens).

**Tests.** `PromotionsTest.norDoTheyTakeOneWhoseLifeWasGivenUp` and `norOneWhoseStandbyHasMore`, `HistoryTest.norAHostThatAnswersWithOtherCommits`, and `BUG_LATEST_LIFE_TAKEN` in the model.

**Cost.** Any former primary that is up stops a recovery too, and so does a standby that has yet to replay the latest admission.

## A latest primary that is down

**How it showed.** The controllers' disks were lost, every cache server had restarted, and only a lagging standby was up, promoted. `recover` took it.

**Wrong guess.** We wrote that no fix could close this, since nothing that answers knows of the writes. But the silence itself is known.

**Fix.** A named host that cannot be read is a doubt, and so is a standby that a lone host has had. The recovery waits for it, or for `recover --without-missing`.
That consent lapses 3 s after its command, holds only once the same hosts have been silent for 10 s, and does not cover a loss that a cache server knows of. `accept-loss` for such a loss covers the silent hosts too.

**Tests.** `HistoryTest.aRecoveryWaitsForASilentHostThoughEveryServerHasRestarted` and the two after it, `PromotionsTest.theyMissAPrimaryThatIsDownWhetherOrNotItIsNamed`, and `BUG_SILENT_HOST_IGNORED`.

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

**Fix.** Counts are compared only under one admission, as above. `PromotionsTest.norOneWithHigherCountsOfOtherCommits` shows it.

**That was not enough.** On real processes the leader had begun a life on the first host in the second before it halted. It then refused the right host for lacking the wrong one's commits.
So no life begins on a database with a token above the fresh floor. `HistoryTest.noLifeBeginsOnADatabaseWithTokensThatTheseControllersNeverIssued` shows it.

**Left, for lack of time.** By reasoning, that check misses the host once the cluster's tokens have passed its own with no admission since, and writes would then be lost. Until then the controllers halt if they meet that host, until it is stopped. `workingControllersPassOverSuchAPrimary` is expected to fail. A mark would have to name its admission exactly. The wall clock could order recoveries, but nothing else here trusts it.

## A former primary that waits for its successor

Found by the same model. A synchronous standby was promoted, its primary booted, and `recover` took the primary, which was named first and could never commit the fence.

**Fix.** Among equals it takes the later timeline. `PromotionsTest.ofTwoWithTheSameCommitsTheyTakeThePromotedOne` shows it.

**Left, for lack of time.** If the former primary has one more commit, it is still taken, and the recovery waits until it is stopped. `alsoIfTheOtherHasACommitThatItsSynchronousStandbyNeverConfirmed` is expected to fail. The record of H6 could show that the commit was never acknowledged.
