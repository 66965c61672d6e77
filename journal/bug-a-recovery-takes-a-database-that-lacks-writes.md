# A recovery went on with a database that lacked acknowledged writes

Found by a model that tested the operator's tools.

**How it showed.** After a fail-over the former primary booted again, and later the controller lost its disk. `recover` exited with 0 on the former primary, and a revoked grant was back.
It did the same on a lagging standby, though a cache server that had acknowledged the lost write ran throughout.

**Cause.** Empty controllers have no mark, and took the first primary in the address. They began a new life before any cache server had a lease again, and a later life covers every mark.

**Fix (H9).** A cache server that is told that the controllers are halted answers with its mark. A recovery listens for 5 s, and asks every named host for its latest admission, which tokens number.
It takes the latest, and waits while that lacks a mark. `accept-loss` works meanwhile. It then commits that admission as its mark, so that the next leader passes over a former primary too.

**Wrong guess.** That it was enough to wait for the servers' new leases before the new life. But the recovery's fence is a commit, in the slot that writes use first, so it would make up for exactly one lost write.

**Options.** To choose by the highest life would prefer a host on which a life was begun and never admitted. To refuse while any named host is down would be safer still, but that is the usual state after a fail-over.

**What no fix can close.** If the controllers' disks are lost, every cache server has restarted or is cut off, and the latest primary is down, nothing that answers knows of its writes. The promises exclude that.
`HistoryTest.aRecoveryNoticesALossThoughEveryServerHasRestarted` shows it, and is expected to fail.

**A suspicion that was dropped.** The check does not ask the mark of controllers whose state is old, not empty. But they rebuild only on a database with a token that was issued after that state.
A copy that has this token has every commit that was acknowledged before it, unless that loss was accepted or went unnoticed as above. So their mark adds nothing. This is by reasoning alone.

**Tests.** `HistoryTest.aRecoveryWaitsWhileTheDatabaseLacksWhatALiveServerAcknowledged`, `PromotionsTest.controllersWithNoMarkTakeThePrimaryThatWasAdmittedLast`, and `model/recovery.pml`.

**Cost.** On PostgreSQL a recovery takes 5 s longer, and waits out the login to a named host that is switched off.

## Two primaries with the same admission

Found by a model that tested the fix above. After a power cut a lagging standby was promoted, the primary booted, and `recover` took the standby, which was named first. A revoked grant was back.

**Cause.** The choice compared admissions alone, and broke a tie by the order in the address.

**Fix.** Among equals it takes the one with the most commits. Only the admitted instance takes writes, so that one has all of the other's. `model/recovery.pml` missed it, since it names the first primary first, and it still does.

**Test.** `PromotionsTest.ofTwoWithTheSameAdmissionTheyTakeTheOneWithMoreCommits`.

## A fail-over that was given up

Found by the same model, and open. A promoted standby began a life that was never confirmed, and the cluster went on with the primary, which had not restarted. When both were up and the cache server had restarted, `recover` took the standby.

**Cause.** The start of a life is numbered like an admission. The primary was the same instance throughout, so it was never admitted again, and has the lower number.

**Not tried, for lack of time.** The leader could admit the instance again when it returns to it. Or `recover` could refuse while neither of two primaries has all of the other's writes.

**Test.** `PromotionsTest.norDoTheyTakeOneWhoseLifeWasGivenUp` is expected to fail.
