# `VACUUM FULL` was taken for a restore

Found by a model that reviewed the PostgreSQL store. The cluster emptied its cache, though nothing had changed.

**Cause.** The lineage included the file of `objects`, and `VACUUM FULL` and `CLUSTER` give the same rows a new file.

**Fix.** The lineage has the table's identity, its TOAST table's, and the transaction that last changed its trigger. A new file only makes a new instance, as a restart does.

**Tests.** `RestoresTest.maintenanceThatMovesTheSameRowsKeepsTheLineage`, and `aRewriteThatMayChangeRowsStartsANewLineage` for the other direction.

**Cost.** The upgrade changes the lineage once, and so begins a life.
