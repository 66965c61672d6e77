# An acknowledged write vanished when its cache server died with the primary

Found by a model that tested PostgreSQL as the store. The manual had excused it.

**How it showed.** A revocation was acknowledged, the machine with the primary and the owner died, and a standby that lagged was promoted. The grant was back, and `accept-loss` said that nothing was lacking.

**Cause.** Marks reach the controllers up to 0.3 s after the acknowledgement, and a lease that had run out counted as having reported.

**Fix (H6).** A lease that ended in silence is a doubt until its ranges are fenced, since a fence is a later commit that the controllers do know. The map names such a lease, so the doubt outlives a leader with no new state.
While there is one, a database of another lineage is refused, and the message names the servers. It ends when the process comes back and reports for its former leases, when the former database returns, or by `accept-loss`.

A promoted standby needs nobody's word if every commit waited for it. The primary records in `meta`, at each admission, whether it waits for all of its standbys, and withdraws that when another connects.
Both are counted commits, so a standby has the latest record or is refused for lacking it. A recovery from an archive, or a dump, does not count as a standby.

**Wrong guess.** That `synchronous_standby_names` being set was enough. With one synchronous and one asynchronous standby, the wrong one may be promoted.
Nor was counting the primary's standbys, as a model that tested this fix showed. A standby's own standby is not among them, and `pg_receivewal` may confirm commits in a standby's place.
Now whatever could confirm a commit counts, and the address must name exactly the standbys that were awaited. Behind one name no standby is exempt.

**Options.** Reporting each mark before the acknowledgement closes every case, but puts a commit of the controllers into each write, and stops writes while they are down.
Keeping the record in the controllers' log would have changed their format.

**Still open.** A disk that is rolled back on the same timeline, just as the only server that knew dies, leaves exactly what a crash of both leaves, and a crash must recover unaided. Only the first option could tell them apart.
`HistoryTest.soIsARollbackThatLooksLikeARestart` shows it.

**Tests.** `HistoryTest.aCopyIsRefusedIfAServerDiedWithItsMark` and its neighbours, `PromotionsTest.aPromotedStandbyVouchesOnlyIfEveryStandbyWasAwaited`, and `model/promotion.pml`.

**Cost.** An operator has to confirm an asynchronous fail-over or a reload during which a cache server died, or the cluster was stopped, even if nothing was lost. The lease protocol has one more message.
