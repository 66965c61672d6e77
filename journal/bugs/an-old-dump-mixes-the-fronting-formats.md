# A dump from 0.4.0 mixes the two fronting formats

Status: fixed. Test: `anOldDumpMayBeRestoredOverTheNewSchemas` in `UpgradeTest`.

An independent test restored such a dump with `--clean` over a migrated database. The dump drops only the objects that it has, so two functions named `close_generation` remain.
All DDL then fails, as do `front status` and `front resume`. Commits and reads were right, and `front setup` mended it.

The newer function no longer has a default, so the old calls are not ambiguous. The mixture now counts as format 1: servers read from the database, and `front status` asks for `front setup`.
The restore still reports errors for objects that it cannot drop, so it fails as a whole with `--single-transaction`. Only other names for the schemas would avoid that. The fronted names stay those from before the restore.
