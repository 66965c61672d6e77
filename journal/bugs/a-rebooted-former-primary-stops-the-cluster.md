# A former primary that had rebooted stopped the cluster

Found by two models, which tested the database's history and the operator's tools.

**How it showed.** After a clean fail-over the former primary's machine booted, and PostgreSQL started there as a primary. At the next change of the controllers' leader every request was refused for lacking commits.
The message advised `accept-loss`, which would have given up every write since the fail-over.

**Cause.** A new process took the first host that was no standby, and stayed there.

**Fix.** When a look draws an objection, `OtherPrimaries` asks each named host whether it has the mark, and the look waits a second for that. The pool follows the inspector's choice, and drops connections that lead to another instance.

**Options.** Having each login try all hosts is less code. But a host that is switched off would then hold up every look, and with them `accept-loss`, in just the case of a true loss.

**Test.** `PromotionsTest.aFormerPrimaryThatIsNamedFirstIsPassedOverForTheOneWithTheCommits`.

## If it reboots before its standby is admitted

A model that read the fix suspected it, and real processes showed it: with the controller paused, the primary was killed, its synchronous standby promoted, and the primary started again. No write passed in the 70 s that we watched.

**Cause.** The former primary lacked nothing, so it drew no objection and no search. Its admission is a commit, which waited for a standby that was now a primary itself.

**Fix.** An admission that fails starts the same search, for a primary on a later timeline. The choice of host decides nothing about safety: the controllers judge that one like any other.

**Options.** Turning to any other primary would let one slow commit on the true primary lead back to the former one. Always preferring the later timeline would hand the cluster to a standby that was promoted only for a trial.

**Test.** `PromotionsTest.soIsOneThatLacksNothingButWaitsForTheStandbyThatSucceededIt`.

## If it reboots just after `accept-loss`

Found by the model that made the fix above, by reading. The window lasts from the new life to its admission, which a paused or dead cache server holds up.

**Cause.** The leader's gate took a mark only when it opened. So it still wanted the commits that had been given up, and its search turned to the former primary, which has them.
The leader refused that one for its earlier life. The gate had no objection to it, so no search led back.

**Fix.** The gate takes the new life's mark as soon as the controllers have committed it, as that of a new leader already did.

**Test.** `HistoryTest.onceALossIsAcceptedTheLeaderSeeksNoHostThatHasIt`.
