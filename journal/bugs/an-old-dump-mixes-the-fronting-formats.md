# A dump from 0.4.0 mixes the two fronting formats

Status: open. Test: `anOldDumpMayBeRestoredOverTheNewSchemas` in `UpgradeTest`, which is expected to fail.

An independent test restored such a dump with `--clean` over a migrated database. The dump drops only the objects that it has, so two functions named `close_generation` remain.
All DDL then fails, as do `front status` and `front resume`. Commits and reads were right, and `front setup` mended it. We have tried no fix.
