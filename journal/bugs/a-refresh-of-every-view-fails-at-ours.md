# A script that refreshed every materialized view failed at ours

Status: fixed. Test: `theOwnerMayRefreshEveryMaterializedView` in `AdministrationTest`.

An independent test found it. The guard had an empty materialized view, since a restore runs an index's predicate, and that is how we hand the guard to a superuser who cannot be demoted. A table would have needed a grant for each dump.

We had believed that a restore runs no other code. But to read a constant of an array of a domain, PostgreSQL runs the domain's check. A rule on an ordinary view now has such a constant, and a restore makes rules after functions and before triggers.
`RestoresTest` and `PlantedSchemasTest` pass unchanged. We also tried `pg_restore` with four jobs, and `pg_upgrade` from 15 to 18. We know of no cost.
