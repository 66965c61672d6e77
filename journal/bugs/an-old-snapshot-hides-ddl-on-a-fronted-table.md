# An old snapshot hid DDL on a fronted table

Status: fixed. Test: `aGrantSinceTheSnapshotHidesNoDdl` in `DdlTest`.

An independent test suspected it from the code. A migration runs at `REPEATABLE READ`, and another session commits a `GRANT` on the table or its schema. The migration then changes the new row of the catalog, but its snapshot goes on showing the old one.
Renaming the schema, or enabling row security, so left the generation open. Renaming the table failed with "more than one row", and on 0.4.0 gave a stale read.

We first thought of comparing names with the latest catalog, but that would miss row security. The old row always has an `xmax`. So above `READ COMMITTED`, the event trigger now closes the generation if the row of any fronted table, partition or schema has one.
The cost: a change that was rolled back leaves an `xmax` too, so harmless DDL at those levels may take a closing until that row is replaced or frozen.
