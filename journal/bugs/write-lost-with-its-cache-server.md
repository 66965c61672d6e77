# An acknowledged write vanished when its cache server died with the primary

**Outdated in part.** A write no longer goes on without the controllers, and H6 has another purpose: see [no-write-without-a-record](../no-write-without-a-record.md).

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

That left a disk that is rolled back on the same timeline. [The second fix](#a-rollback-that-looks-like-a-restart) is for that.

**Tests.** `HistoryTest.aCopyIsRefusedIfAServerDiedWithItsMark` and its neighbours, `PromotionsTest.aPromotedStandbyVouchesOnlyIfEveryStandbyWasAwaited`, and `model/promotion.pml`.

**Cost.** An operator has to confirm an asynchronous fail-over or a reload during which a cache server died, or the cluster was stopped, even if nothing was lost. The lease protocol has one more message.

## A rollback that looks like a restart

**How it showed.** A copy of the database's folder was taken, a grant was revoked, and the database and the owner were killed. The database started on the copy, and the grant was back.

**Cause.** The disk is then exactly what a crash a moment earlier would have left. Only somebody else can know better, and nobody had been told yet.

**Fix (H8).** The first option above, with a way out. A write's outcome, an install's, and any read that rests on a commit wait until the controllers have committed a mark that covers it.
The leader has one such commit on its way at a time, which all servers share. A server that has waited 500 ms in vain stops waiting until the controllers answer again.

Three details matter, and each is a planted bug in `model/rollback.pml`.
The leader's memory is not enough, since it may die in the same power cut. A record counts only for the instance of the commit, since after a rollback other commits take the same counts.
And a wait also ends in vain when the server itself was paused, perhaps for so long that the rollback was admitted without it. So it then asks the database once more before it answers.

**Options.** Stopping writes whenever the controllers are silent closes everything, and breaks promise 4. Waiting until the lease's term is over, in place of 500 ms, fails the writes of 2 to 12 s at the start of each outage.
Having the controllers reserve counts ahead costs no latency, and tells nothing: a crash also leaves reserved counts unused.
Telling another cache server would narrow what is left, but those keep nothing on disk, and a cluster may have only one.

**What no fix can close.** Let the controllers be down, a write be acknowledged, and every process crash. The only durable trace of the write is on the database's disk. If that is rolled back, every disk is as after a crash just before the write,
and that crash must recover unaided. So one of three has to give: writes while the controllers are down, recovery without an operator, or noticing this.
`HistoryTest.soIsOneOfAWriteThatNoControllerCouldRecord` ([since replaced](../the-56-tests-that-were-expected-to-fail.md) by a test that passes) showed it.

The same holds if only that server is cut off from the controllers. It cannot tell this from their outage, so it goes on. They read the database's counts at each look, so what can be lost is the writes since the last one.
To them the rollback is a restart beside a dead server, which is one machine's power cut and must recover unaided.

A second reading looked for a way round this, and found none. Cache servers could keep their mark on a disk of their own, which breaks the premise that only the database has a durable trace. But a server may die with its machine and never return,
and the database's restart beside it must still recover unaided, so the same two histories remain. A synchronous standby has the write, but the database need not have one, and all its disks may be rolled back together.

**Tests.** `HistoryTest.aRollbackThatLooksLikeARestartIsRefused` and the three after it, `RestoresTest.noAnswerLeavesBeforeTheControllersHaveItsMark` and `aWriteThatTheyNeverRecordCountsOnlyIfTheDatabaseIsStillTheSame`.

**Cost.** One commit of the controllers in each write, install and listing from storage. Single writes through a gateway went from a median of 7 to 15 ms, on a machine at a load of over 100.
When the controllers fall silent, those wait 500 ms once, and then each takes one more round trip to the database. The lease protocol is version 4.
