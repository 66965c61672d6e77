# The PostgreSQL store acknowledged writes on a former primary

Found by an independent test of 0.5.0, with real servers behind a forwarder that stood in for a name.

**How it showed.** A standby was promoted and the store's only name moved to it, while the former primary ran on. A revocation was acknowledged there 41 s later, and every `/health` was up. It was gone once that host was. If the former primary was read-only, or waited for the promoted standby, no write succeeded for as long as the test watched.

**Cause.** The leader looked at the database through one connection, and kept that while it answered. With one host in the address nothing ever logged in again.

**Fix.** Rule H11. The leader logs in anew before it records commits, and twice a second besides. A cache server whose connection shows another instance than the admitted one now searches behind a lone name too, as it did among several. [The decision](../a-login-for-each-record.md) has the options and the cost.

**Tests.** `HistoryTest.noCommitIsAcknowledgedWhileTheNameLeadsElsewhere`, the first three of `PretendersTest`, the simulation's `MovedName`, and the model `former-primaries`. In the test's read-only and synchronous variants, writes now go on 2 s after the move.

**A bug of the first fix.** A write that reached the former primary in the half second before the leader noticed ended as unknown, but the cluster then asked for `accept-loss`. We had listed that as rare. An independent test met it in three switch-overs of three with no writer at all, since the cluster writes a record of its own when a fronted database moves too.
The leader now goes on if the successor lacks only what it never recorded (`HistoryTest.aWriteThatEndedAsUnknownOnAFormerPrimaryNeedsNoAcceptedLoss`).
