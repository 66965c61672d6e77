# A standby vouched although commits no longer waited for it

Found by a model that tested the operator's tools.

**How it showed.** `synchronous_standby_names` went from two standbys to one, because the other had lost its link. Then a zone died with the primary, that one standby and a cache server. The lagging standby was promoted and admitted, and a revocation was gone.

**Cause.** The lagging standby still had the record that both were awaited. The record is withdrawn when more standbys follow than are awaited, and here both numbers had fallen to one.

**Fix.** The setting's text is part of the instance. So any change is an admission, whose counted commit the lagging standby lacks, before the next write is acknowledged.

**Test.** `PromotionsTest.anyChangeToTheStandbysThatAreAwaitedNeedsAnAdmission`.

**Cost.** A change of the setting needs the controllers, and pauses writes as a restart does.
