# `recover` closed a cluster that had served

An independent test found it on real processes. PostgreSQL failed over to a standby that lacked the end of the first import, and the operator accepted the loss. When the controllers were lost later, `recover` left the cluster closed.
Its errors asked for the import to be run again, which brought back two grants that had been deleted.

**Cause.** Only the loader wrote "opened" to the banners. The loss took that back, and the recovery trusted them.

**Fix.** The controllers keep the opening in their [charter](../the-controllers-charter.md), and write that again after a loss. Any one sign of the opening now settles it: the charter, a banner, or an old copy of the log.

**Tests.** `OpeningTest.recoveredControllersKeepItOpenThoughEveryBannerHasGoneBack`, and `HistoryTest.afterAnAcceptedLossNoCommitIsAcknowledgedBeforeTheCharterIsBack`.
The script that showed it filled the gap with `import --if-absent`, which is [now refused](an-import-that-is-run-again.md#in-060), so [it uses `--overwrite`](../scripts/recover-closes-a-cluster-that-has-served.patch).
