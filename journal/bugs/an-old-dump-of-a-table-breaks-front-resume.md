# A table's dump from 0.4.0 broke `front resume`

Status: fixed. Test: `resumeReplacesTheDeferredTriggerInAnOldDumpOfTheTable` in `RestoresTest`.

An independent test restored a `pg_dump -t` from 0.4.0 after the upgrade. `front resume` then failed with "is a constraint trigger", and commits that had turned read-only failed too.

The dump brings the deferred row trigger of 0.4.0. Our check took it for today's, and `CREATE OR REPLACE` cannot replace it.
A deferred trigger now counts as missing, and `front resume` drops it. The cost is that the table is read from the database until then.
