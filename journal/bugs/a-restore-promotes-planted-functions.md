# A restore made a planted function a superuser's

Status: fixed in part. Tests: `PlantedSchemasTest`.

A review of the code suspected it, and it was real. A role that may create schemas made `rangefence_guard` in the empty database, with a `SECURITY DEFINER` function. A superuser restored a dump with `--no-owner`, past the error that the schema exists.
`hand_over()` then gave everything in that schema to the first superuser. Our own functions also took planted overloads, such as `format(text, text, name)`, for built-in ones, in both schemas and in a restore with owners too.
And default privileges in the target let others create functions there afterwards.

`hand_over()` now searches only `pg_catalog`. If a lesser role owns one of our schemas or anything in it, it hands nothing over, and drops the functions there that would run as a superuser. The restore then makes no triggers for them. It also revokes `CREATE`.
To raise an error would not do, since this restore ignores errors. To drop the planted objects would delete what is not ours.

## What no fix can reach

The role can plant a function with the very name of ours, `hand_over()` included. Our `CREATE FUNCTION` then fails, and the restore itself calls the planted one, or makes it an event trigger. None of our code runs first, whatever the dump holds.
An independent test showed it with `uptime()`, which a restore with owners gives to the superuser before we look, and with a view named `on_restore`, which keeps `hand_over()` from running.
Any dump with a superuser's trigger has this weakness. A restore that stops at its first error is safe. `norDoesARestoreTakeItsFunctionForOurs` is expected to fail.
