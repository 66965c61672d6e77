# `pg_restore --clean` of an older dump leaves nothing

Found by an independent test, which followed the manual with a dump of 0.3.2. The restore dropped every table, and stopped at `DROP SCHEMA`. The dump was unharmed.

**Cause.** `--clean` drops only the objects that the dump knows, and 0.4.0 had added two procedures.

**Fix.** We cannot change what an existing dump drops. The manual now says to drop the schema first, which works for every release's dump. This release adds no object to the schema, so `--clean` of a 0.4.0 dump has nothing new to stop at. There is no new test.
