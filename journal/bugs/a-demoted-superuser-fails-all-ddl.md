# All DDL failed once the superuser who ran `front setup` was demoted

Status: fixed. Test: `theSuperuserWhoRanSetupMayBeDemotedAndDropped` in `AdministrationTest`.

An independent test found it, and 0.4.0 did not have it. The event triggers ran as that role, which has no grant on the fronting role's schema.
Setup now hands the guard to the superuser that `initdb` made. It alters each object's owner, since `SET ROLE` would fail for a user who is a superuser only by `SET ROLE`.

An administrator who is no real superuser keeps the guard.

## After a restore without owners

Status: fixed. Tests: the three about a demoted superuser in `RestoresTest`.

The guard belonged to whoever had restored it. Once demoted, that role could still change the event triggers' functions, and so run code as any superuser who ran DDL. Setup refused to take the schemas from it.

An event trigger cannot hand the guard over, since a restore makes those last. The refresh of a materialized view comes later still, but not in a restore of the schema alone.
Every restore evaluates an index's predicate. So an index on an empty materialized view now calls the function that hands over, and setup uses the same index.
That role keeps the view and the event triggers, as it keeps every table that it restored. Setup now accepts a guard that belongs to the event triggers' owner.
