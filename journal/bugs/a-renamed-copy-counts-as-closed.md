# A commit went unseen after a copy was renamed into place

Status: fixed for a new name, and open for a new address. Tests: three in `CrashesTest`, of which `aClosedCopyThatTakesOverTheAddressStartsAClosing` is expected to fail.

An independent test restored a dump beside the database, ran one `GRANT` there, swapped the names and revoked a row. Reads showed that row for up to 0.7 s, also on 0.4.0.
The copy had sat out its closing while the original still gave leases, so its writers no longer waited.

The closed state and the time of the last lease now depend on the version of the database's row in the catalog. The name alone would not do, since a swap can be undone. While no cluster runs, a `GRANT` on the database now costs one more closing.

Nothing in a database changes when an address moves to it, as after logical replication. It looks like any copy that no cluster serves, whose commits must not each wait 2.3 s. So we see no fix for that case.
