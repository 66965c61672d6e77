# `pg_restore --clean` of an older dump leaves nothing

Found by an independent test, which followed the manual with a dump of 0.3.2. The restore dropped every table, and stopped at `DROP SCHEMA`. The dump was unharmed.

**Cause.** `--clean` drops only the objects that the dump knows, and 0.4.0 had added two procedures.

**Fix.** We cannot change what an existing dump drops. The manual now says to drop the schema first, which works for every release's dump. This release adds no object to the schema, so `--clean` of a 0.4.0 dump has nothing new to stop at.

**Why the product cannot mend it.** A dump of 0.3.2 stops if the two procedures are there, and one of 0.4.0 stops if they are not, since it drops them by name. PostgreSQL drops no routine along with a table unless told to `cascade`.
So no schema suits both, and we keep the one that suits the later release. `MigrationTest.aCleanRestoreThatStopsAtErrorsLoadsIt` is expected to fail. Nodes refuse the emptied schema, so no answer is wrong.

## Without `--exit-on-error`

Found by a review of the code, while that test was written. Such a restore goes on past `DROP SCHEMA`, so whatever the dump does not know stays, and two leftovers were believed.

| Leftover | Harm | Fix | Test |
|---|---|---|---|
| The schema's comment, which names the routines' revision, if the dump has none | Nodes ran on the dump's old routines, with every bug that was fixed since | The revision is also a comment on a routine, which goes with it | `RestoresTest.olderRoutinesAreReplacedAlsoIfTheSchemaOutlivesTheRestore` |
| The table `slots`, under a dump of 0.1.0 | Its counts of rows, and the comment, spared the dump its check. A dump that had loaded in part passed for whole | The check ignores `slots` beside tables of format 1 | `MigrationTest.whatACleanRestoreLeavesDoesNotVouchForAPartOfTheDump` |

**Cost.** A dump of 0.1.0 can no longer be loaded with `--clean` over newer tables. It needs one transaction, as the manual already said, and so a dropped schema.
