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

**Tests.** `RestoresTest.soIsOneOfTheObjectsAlone`, `RestoresTest.aRestoreThatLeftATableEmptyIsUnfit` and `soIsOneThatAViewKeptFromDroppingATable`, and `MigrationTest.anOldDumpThatWasRestoredWithoutItsRowsIsNotMigrated`.

**Options.** A count of rows in `slots` would also catch a dump made with `--inserts` of which only some rows load. It needs a `count(*)` of the whole table at the upgrade, with writes held, and at each restore,
and a drift of one would refuse a good backup for ever. It was not built, and that case is still open (`RestoresTest.aDumpOfInsertsThatLoadedInPartIsUnfit`).

**What failed.** The row first had version 0, and a test's `check (version % 2 = 1)` could no longer be added. Users' constraints do see this row.

**Cost.** One index probe in each look. A dump of an earlier release that really had no keys is refused, with the remedy.
