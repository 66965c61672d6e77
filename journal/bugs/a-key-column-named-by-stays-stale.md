# A fronted table whose key column was named `by` stayed stale

Status: fixed. Tests: `aKeyColumnMayHaveAnyWordOfPlPgSqlAsItsName` and `aKeyThatCannotBeWorkedOutEndsTheGeneration` in `WritersTest`.

An independent test fronted a table by a column named `by`. `front status` said "memory", and a deleted row was served for good.

The trigger's text had `old.by`. `%I` quotes SQL's keywords, but PL/pgSQL reserves a few more, and the expression failed with "undefined column". The trigger took that error to mean that the column had been renamed, and so that the table was out of memory. It noted no key.

Every column is now quoted. The worse half was the handler, which guessed what an error meant. Any error in working out a key now ends the generation, unless the record of the open generation shows that it leaves the table out.
We did not end it in every case, since each commit would then wait 2.3 s for as long as a key column stayed renamed. An ordinary commit pays nothing for this fix.
