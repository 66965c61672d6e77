# A release of PostgreSQL that skips its standby was taken if the standby was named later

[An earlier entry](../checking-postgres.md) left it open, and a review of the journal listed it.

**Cause.** Only a node's start compared the minor release with those that mended the fault. After a restart of such a database, a fail-over could take an acknowledged write back.

**Fix.** Naming a standby needs an admission, and the admission now makes the same check.

**Cost.** On such a release the cluster stops, and says why, until PostgreSQL is updated or the name is taken back.

**Test.** `PromotionsTest.aReleaseThatSkipsItsStandbyIsRefusedAlsoIfThatIsNamedLater`, on a real server whose connection reports 15.12.
