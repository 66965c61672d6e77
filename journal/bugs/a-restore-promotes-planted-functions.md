# A restore made a planted function a superuser's

Status: fixed in part. Tests: `PlantedSchemasTest`.

A review of the code suspected it, and it was real. A role that may create schemas made `rangefence_guard` in the empty database, with a `SECURITY DEFINER` function. A superuser restored a dump with `--no-owner`, past the error that the schema exists.
`hand_over()` then gave everything in that schema to the first superuser. Our own functions also took planted overloads, such as `format(text, text, name)`, for built-in ones, in both schemas and in a restore with owners too.
And default privileges in the target let others create functions there afterwards.

`hand_over()` now searches only `pg_catalog`. If a lesser role owns one of our schemas or anything in it, it hands nothing over, and drops the functions there that would run as a superuser. The restore then makes no triggers for them. It also revokes `CREATE`.
To raise an error would not do, since this restore ignores errors. To drop the planted objects would delete what is not ours.

## What stays open

The role can plant a function with the very name of ours, `hand_over()` included. Our `CREATE FUNCTION` then fails, and the restore itself calls the planted one, or makes it an event trigger.
An independent test showed it with `uptime()`, which a restore with owners gives to the superuser before we look, and with a view named like ours, which keeps `hand_over()` from running.
Any dump with a superuser's trigger has this weakness. A restore that stops at its first error is safe. `aRestoreTakesNoPlantedFunctionForOurs` is expected to fail.

We tried three ways on PostgreSQL 15, and shipped none.

| Attempt | Result |
|---|---|
| Keep the guard out of dumps, as members of the extension `plpgsql` | The role planted `rangefence_front.last_word` with a trigger, which the restore's `COPY` ran as the superuser. |
| Keep both schemas out | The fronted table's own triggers are still dumped, so a restore that stops at an error now fails. |
| A domain in `public`, whose check runs before any of our functions is made, and ends a restore that finds planted ones | It stopped a role that may only create schemas. The database's owner planted that check too. And it put a superuser's objects into each dump of `public`, which gave errors when a plain role restored it. |

A database with no Rangefence, and one empty table in a schema of its own, gave the role the same power.

No fix can stop the database's owner. A dump must make the function that the fronted table's trigger calls, and finds each object by its name. The owner can first take any name in any schema that is dumped, that of any check of ours included.
The restore skips our `CREATE`, and then uses the owner's object. Only the one who restores can make it stop.
