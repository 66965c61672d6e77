# A database that was restored in part was served

Found by a model that tested PostgreSQL as the store.

**How it showed.** `pg_restore --clean` ran out of disk while it loaded `objects`, went on, and made the triggers. The cluster began a new life, and every key read as absent, with health at 200.
With a report's view on `objects`, the table could not be dropped, the dump's rows were appended, and reads mixed the dump with the present.

**Cause.** "The triggers exist" stood for "the restore is whole". But `pg_restore` goes on after any error, so any part may be missing. Nothing tied the counts in `slots` to the rows of `objects`.

**Fix.** `Defects` checks every part in the statement that looks at the database: each table and index, the validity of the indexes, one row in `meta`, all rows of `slots`, and a witness row in `objects`.
`COPY` is all or nothing, so that row stands for all. Rows that are loaded twice make a unique index fail, and the witness row is always among them.

Tables of earlier releases get the row when they are first opened. They are refused if `objects` is empty and was not made in one transaction with its trigger, which means that it was loaded.
The format stays 2. A new column of `meta` says that the row must be there. The schema's comment could not, since `--no-comments` drops it.

A model that tested this fix restored `objects` alone, with its witness row, beside current counts. So each admission records which two tables it saw, and it is a defect if just one of them is another now.
The record includes the server's identifier, since a fresh server may give a table its former number by chance.

**Tests.** `RestoresTest.aRestoreOfTheObjectsAloneIsUnfit`, `RestoresTest.aRestoreThatLeftATableEmptyIsUnfit` and `aRestoreThatAViewKeptFromDroppingATableIsUnfit`, and `MigrationTest.anOldDumpThatWasRestoredWithoutItsRowsIsNotMigrated`.

**Options.** A count of rows in `slots` would also catch a dump made with `--inserts` of which only some rows load. It needs a `count(*)` of the whole table at the upgrade, with writes held, and at each restore,
and a drift of one would refuse a good backup for ever. It was not built then.

**What failed.** The row first had version 0, and a test's `check (version % 2 = 1)` could no longer be added. Users' constraints do see this row.

**Cost.** One index probe in each look. A dump of an earlier release that really had no keys is refused, with the remedy.

## Rows that load one by one

The count of rows was built after all, without a drift that could last.

**Fix.** Each write adds the rows that it inserted to a number of its slot, and each sweep those that it removed, in the same commit. Whenever `origin()` has changed, one node counts `objects` and records the difference, so a restart costs nothing.
Tables with no numbers, which are new or from an earlier release, get their present count. That is also the operator's way past a wrong number: delete the numbers.

A model that tested the first fix emptied `objects` and reloaded only its rows. The table kept its number, and with as many keys as before the count agrees too.
So a count also records which transaction wrote the witness row. It is a defect if that has changed while the table was not rewritten and `slots` was not reloaded.

**Options.** New columns or a new table would be plainer than further rows of `slots`, but stop every logical subscriber of all tables, as the new columns of `meta` did in 0.3.0.
A new function would make `pg_restore --clean` of a 0.3.0 dump fail at `drop schema`. Counting live keys only would spare the sweeps, but an upsert cannot return the former value.
Telling a reload by the trigger's row, as the model proposed, would refuse for good a table whose trigger was only switched off and on.

**Older dumps.** One from 0.3.0 or earlier holds no number to compare with, and we first wrote that nothing could be done. But the tables show how they were loaded: every row is younger than the table and older than its trigger.
If those rows come from several transactions, some may have failed, so nodes refuse the tables and ask for a load in one. That also refuses such a load that happened to be whole,
and a table whose trigger was switched off and on with no write since, until the earlier release has written one key. `RestoresTest.aDumpWithNoCountIsFitOnlyIfItLoadsInOneTransaction` shows it.

**Tests.** `RestoresTest.aDumpOfInsertsThatLoadedInPartIsUnfit`, `aWholeDumpIsFitAfterResendsOverlapsDeletesAndSweeps` and `aRestoreOfTheRowsAloneIsUnfit`.

**Cost.** One more small update in a commit that adds keys. One `count(*)` of `objects` at the upgrade, with writes held, and after each reload.

## An old dump whose tables get a new owner

Found by a model that tested the stores. A part of a `--inserts` dump from 0.3.0 passed for whole once `alter table ... owner to` had run. The check dated the table by its type's row, which that rewrites.

**Fix.** It dates the table by the catalog's row for its column `ctid`, which no change of owner, grant or rewrite touches. The check for old tables with no rows had the same mistake.
A load of which only one statement succeeded passed too, since its rows have one transaction. The 32 rows of `slots` now show that it was a dump of inserts.

**Tests.** `RestoresTest.aPartOfItIsUnfitUnderANewOwnerToo` and `aDumpWithNoCountIsUnfitIfOnlyOneOfItsStatementsLoads`.

**What is left.** With `--rows-per-insert` of 32 or more, or in a dump of 0.1.0, which has no `slots`, one surviving statement leaves the same rows, from one transaction, as the `COPY` of a whole, smaller dump.
A statement that fails to parse takes no transaction number and leaves no dead row, so nothing in the database tells the two apart. The only check that refuses the one also refuses every old dump that is restored as the manual says,
with `pg_restore --jobs`, which cannot use one transaction. Those must keep opening. `RestoresTest.howeverManyRowsThatOneHas` was expected to fail.
**Outdated:** it passes now, since such a dump [must be loaded in one transaction](../doubt-about-a-database-stops-the-work.md).
