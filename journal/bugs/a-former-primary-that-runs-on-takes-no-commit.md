# The cluster stayed with a former primary that could commit nothing

Found by an independent test on real processes.

**How it showed.** The primary lost the link to its synchronous standby, which was promoted with every acknowledged commit. The address named both. No write passed for 75 s, and every `/health` said 200.

**Cause.** Nodes sought another host only if the one in use lacked commits, or failed an admission. A primary that never restarts needs no admission, and every look at it is a read, which it answers.

**Fix.** Twice a second the leader makes a commit that changes nothing (`CommitWatch`). The primary counts as stalled if none has returned for 3 s, or if too few standbys are connected.
Each look then seeks a primary on a later timeline that has every commit. The verdict ends with the next commit that returns, or 3 s after the controller has stopped leading.

No answer rests on that timer. It only chooses which host the controllers look at, and they judge that one by H2 to H6 like any other. So the models are unchanged.

If the other primary lacks commits, only an operator can choose, and the leader's `/health` names both. The same holds if the other waits for a synchronous standby of its own.
Turning to that one would be a trap, since no search leads back to an earlier timeline when the former primary gets a new standby first.

| Option | Verdict |
|---|---|
| Count the rows of `pg_stat_replication`, and no more | A standby behind a cut link keeps its row for `wal_sender_timeout`, which is 60 s, or never |
| Look for sessions that wait for the standby | Real writes would be the probe, and an idle cluster would fail its first ones |
| Probe on the inspector's connection | A commit that hangs would hold up every look |
| Always prefer the later timeline | It hands the cluster to a standby that was promoted for a trial |

**Cost.** With a synchronous standby, an idle cluster makes two commits a second. The leading controller is not ready while that standby is away.

**Tests.** `PromotionsTest.alsoIfItNeverRestarted`, `alsoIfItTakesItsStandbyForConnectedAndNobodyWrites`, `healthNamesBothIfNeitherWillDoUntilOneCommits` and `aPrimaryThatCommitsIsNotLeftForAStandbyThatWasPromotedOnTrial`.

## Left: `recover` beside such a primary

Controllers that have lost their disks do not know what was acknowledged. If the former primary has a commit that the promoted one lacks, two histories leave the same rows on both hosts.
In one, that commit waited in vain. In the other, a new standby confirmed it, it was acknowledged, and that standby has died since. Taking the promoted host loses a confirmed write in the second, so `recover` waits and says why.
`PromotionsTest.aRecoveryTakesThePromotedHostThoughTheOtherHasAnUnconfirmedCommit` stays marked.
