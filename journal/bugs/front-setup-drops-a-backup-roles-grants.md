# `front setup` dropped a backup role's grants

Status: fixed. Tests: `aRoleThatCouldDumpStillCan` in `UpgradeTest`, and its longer namesake in `AdministrationTest`.

An independent test found that a backup role's `pg_dump` failed after the upgrade from 0.4.0. Setup makes our objects anew, and so does the mending of the signals.
A role that was granted `SELECT` on all our tables and sequences now gets it on the new ones. One that had only some gets nothing from setup, or it would gain the secret. Each signal that is mended keeps its readers.
