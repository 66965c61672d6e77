# A commit went unseen after a copy was renamed into place

Status: fixed for a new name, and [an assumption](../../docs/promises.md#fronted-tables) for a new address. Tests: three in `CrashesTest`, of which `aClosedCopyThatTakesOverTheAddressStartsAClosing` is expected to fail.

An independent test restored a dump beside the database, ran one `GRANT` there, swapped the names and revoked a row. Reads showed that row for up to 0.7 s, also on 0.4.0.
The copy had sat out its closing while the original still gave leases, so its writers no longer waited.

The closed state and the time of the last lease now depend on the version of the database's row in the catalog. The name alone would not do, since a swap can be undone. While no cluster runs, a `GRANT` on the database now costs one more closing.

Nothing in a database changes when an address moves to it, as after logical replication. It looks like any copy that no cluster serves, whose commits must not each wait 2.3 s. So we see no fix for that case.

Take two runs in which the copy has long been closed. In one, the address moved just before a commit, and in the other it never moves. The copy has seen the same in both, so it commits at once in both.
The cache has seen the same too, since its old connection still leads to the original. Only a question at each read, or a wait at each commit with no cluster, tells them apart.
The first would end hits, and the second would make every restored copy unusable. So the case is stated with the assumptions, and no longer among the bugs.

## Each DDL after a `GRANT` on the database waited anew

Status: fixed. Test: `aTransactionWaitsOnceThoughTheRelaySeesOtherGrantsOnTheDatabase` in `DdlTest`.

An independent test found that eight new partitions took 56 s. The transaction saw its own version of the database's row and the relay saw the old one, so each began the other's closing anew. An old snapshot did the same.

No function shows that version past a snapshot. But no database is renamed while it has a session, so a transaction now notes the opening that it has outwaited, and waits once for each. A note that is lost only costs another wait.
Three partitions took 20.9 s before, and 2.4 s after.
