# The upgrading `front setup` ran a demoted superuser's code

Status: fixed before its release. Test: `setupRunsNoCodeOfADemotedSuperuser` in `UpgradeTest`.

In an independent test, the role that had run the setup of 0.4.0 was demoted, and rewrote the event trigger's function, which it still owned. The next setup made it a superuser again.

Setup had begun to [patch that function first](other-ddl-fails-beside-front-setup-or-remove.md). The patch is DDL, so it fired the old event triggers before setup had checked their owner or dropped them.
Setup now skips the patch if a lesser role owns the guard's schema or one of those functions. The cost is that other DDL can fail beside such a setup.
