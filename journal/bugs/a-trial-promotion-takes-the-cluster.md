# The cluster left a sound primary for a host that was promoted for a trial

Found by an independent test of the fix that leaves a primary which takes no commit. Release 0.4.0 does not have it.

**How it showed.** The trial host was named in the store's address, awaited no standby, and had every commit. The synchronous standby restarted for 2 s, or `CREATE INDEX` locked the store's table for 10 s.
The next acknowledged write was then only on the trial host. Once that was stopped, the cluster refused reads and asked for `accept-loss`.

**Cause.** Any stall was put down to any promotion. A failed admission, as after a restart of the primary, started the same search.

**Fix.** A probe that fails before the verdict is due, as for a lock, ends the count. And the leader turns only to a host whose promotion explains the stall (`Stall.isDueTo`):

- The host has the log up to the last probe that was confirmed. Otherwise some other standby has confirmed commits since it left.
- Too few standbys remain that could come back. We count those that the address names or the primary had, less the promoted one, its followers, and those that are connected under a name which may confirm nothing.

Otherwise only an operator can choose. The leader's `/health` names both hosts, and says to stop the first to go on with the second.

| Option | Verdict |
|---|---|
| Wait longer before turning | A standby's restart may take any time |
| Never turn without an operator | An ordinary promotion would stop writes until somebody came |
| The position in the log alone | A new leader has seen no probe, and a host that has restarted has forgotten where it was promoted |
| The count alone | The primary does not see a standby's own standby |

**Tests.** In `PromotionsTest`: `norWhileItsSynchronousStandbyRestarts`, `norIfItRestartsTooAndTheRefusalNamesBoth`, `norForAHostWithoutWhichItHasCommitted` and `probesThatFailForALockShowNoStall`. `aStandbyWhichMayConfirmNoCommitIsNoReasonToStay` guards the other side.

**Cost.** If either of two standbys may confirm, one is promoted, the other is away and the former primary runs on, writes wait. They go on once that primary is stopped, or the other standby follows one of the two.

## A node that starts

A review of the code found another way, and real processes showed it. The trial host was named first, and the controller restarted. The primary was sound throughout, but the next write was only on the trial host.

**Cause.** A process starts with the first primary that it meets, and sought another only if that lacked commits.

**Fix.** A look that finds another instance than the admitted one first asks each host for that. `PromotionsTest.norByANodeThatStartsAndMeetsThatHostFirst` shows it.

**Cost.** A fail-over takes up to a second longer if the former host does not even refuse connections.

If the primary is out of reach as well, the trial looks just like a fail-over, and is taken for one.

## The count was wrong both ways

An independent test of the fix found both.

| What showed | Fix | Test |
|---|---|---|
| A true promotion passed for a trial, since a `pg_receivewal` or an old connection of the standby still counted | The leader forgets a sender that has left, while commits can do without it | `norIsOneThatLeftBeforeThePromotion` |
| A trial host that had restarted won, since a `pg_receivewal` that came later was subtracted | Only those are subtracted that the promoted host had counted | `butOneThatCameAfterATrialBeganIsNoReasonToLeave` |
