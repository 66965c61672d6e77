# A switch to a running copy went unseen

Status: fixed for writes. Tests: `CrashesTest.aCopyTakesNoCommitWhileItsOriginalGivesLeases`, and in `FormerPrimariesTest` `aDatabaseThatIsSetUpBesideThePrimaryWaitsForItsRelease` and `aNameThatMovesIsFollowedAndItsFormerPrimaryTakesNoMoreWrites`.

We knew of it, and told operators to wait 2 s. An independent test moved an address from a database to its logical replica, revoked a grant there, and read the grant for 0.9 s more.

The replica had long since waited out its closing, and nothing told it that the address had moved. Now a copy [takes no write until the cluster has moved to it](../the-successor-fences.md), however long it has run. Only its subscription may write it before.

We looked for the same mistake elsewhere:

- A copy that got its own `front setup` starts released. `front add` now takes that back if the cluster reads another database.
- The address may move back. The servers take the original's release back as they leave it, if it still answers.
- After a fail-over to a standby that was not streaming, a revocation of a grant that the standby never got changes no row. It waits for the release too.

Until that release, reads may still show commits that the successor lacks. [No cache can know of those](a-lost-commit-is-still-read.md), and the README lists it.
