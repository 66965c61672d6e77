# A restart moved the cluster to a server that had been given up

Found by a model that tested the operator's tools.

**How it showed.** A standby was promoted and began a life, but took no commit for want of a standby of its own. The operator went back to the former primary. When the abandoned server booted again,
a plain restart of the controller moved the cluster there, and a revoked grant was back. A restart of a cache server, or of the primary, had the cluster refuse the right database instead.

**Cause.** A process opens its gate to the first primary that it meets, with that one's life as its mark. The mark outlasted the first ruling and reached the controllers, where a later life covers and replaces everything.
And the choice among hosts let a later life excuse missing commits, which the controllers' own comparison did not.

**Fix.** That first opening is a trial, and the first ruling drops its mark. The choice of a host compares counts as the controllers do. The rules H2 and H3 are unchanged: the code had not kept them.

**Options.** To start with no life in the mark is shorter, but the trial's counts would still be merged into those of a cluster in its first life.

**Test.** `PromotionsTest.aLifeThatWasNeverAdmittedEntersNoMarkAndIsPassedOver`.
