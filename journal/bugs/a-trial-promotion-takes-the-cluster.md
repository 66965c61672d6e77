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

If the primary was out of reach as well, the trial [passed for a fail-over](#while-the-primary-is-away).

## The count was wrong both ways

An independent test of the fix found both.

| What showed | Fix | Test |
|---|---|---|
| A true promotion passed for a trial, since a `pg_receivewal` or an old connection of the standby still counted | The leader forgets a sender that has left, while commits can do without it | `norIsOneThatLeftBeforeThePromotion` |
| A trial host that had restarted won, since a `pg_receivewal` that came later was subtracted | Only those are subtracted that the promoted host had counted | `butOneThatCameAfterATrialBeganIsNoReasonToLeave` |

## While the primary is away

We had left this as a caveat in the manual. Real processes showed what it costs.

**How it showed.** A named host was promoted while nobody wrote. The primary was down for 6 s, and the cluster went on with the trial host, every `/health` at 200.
A revocation was acknowledged there alone. Once that host was thrown away, the cluster refused the primary for lacking it. No stale value was served, but the write was gone.
If all nodes restarted too, and the trial host was named first, they turned to it although the primary was up.

**Cause.** Only a write makes a trial host lack something. In an idle cluster it stayed fit to succeed the primary for ever.

**Fix.** The leader asks every named host each 2 s (`Trials`). If one is another primary on a copy of the same files, and lacks nothing, the primary in use makes a counted commit that changes no key.
We first asked for a later timeline, and an independent test got past that with a copy that was started without a promotion (`norForACopyThatWasStartedOnTheSameTimeline`).
A loaded dump is left alone, since that is how a cluster moves to another host.
An uncounted commit goes first, so a primary whose synchronous standby was promoted hangs before it has counted anything.

| Option | Verdict |
|---|---|
| A counted commit every second | Every reload of an idle cluster's dump would need `accept-loss` |
| Remember the trial host in the controllers' log | A new format, and a recovery forgets it |
| Prefer the admitted lineage at a start | It does nothing while the primary is down |
| Count at once without a synchronous standby too | To promote first and stop the primary a moment later would need `accept-loss` |

**Tests.** `PromotionsTest.norWhileItIsDownThoughNobodyHasWrittenSinceTheTrialBegan` and `butAPrimaryCountsNoCommitOnceItsSynchronousStandbyIsPromoted`.

**Cost.** One login to each named host every 2 s. A primary that runs on for over 10 s beside its promoted asynchronous standby makes `accept-loss` necessary, as any write did before.
So does one that commits through another synchronous standby for 2 s.

**Left.** A primary that goes down within seconds of the promotion, before or after it, is what a fail-over looks like. So is one whose trial began while no controller led. The writes are then on the promoted host, and the former primary is refused.
`norIfItGoesDownAsTheTrialBegins` is expected to fail.

## The end of the guesses

All of the above, with its tests, was replaced: a promoted host now waits for [the operator's word](../never-choose-a-primary.md).
