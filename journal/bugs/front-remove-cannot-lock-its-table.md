# `front remove` failed if it could not lock its table

Status: fixed. Tests: `removeNeedsNoRightOnTheTable` and `setupAndRemoveTakeANameThatIsNoTableAnyMore` in `AdministrationTest`.

An independent test gave a fronted table to another role, and replaced one with a materialized view. `LOCK TABLE` then failed in `front remove`, and for the view in `front setup` too.
That lock only avoids a deadlock with queries, since `DROP` takes its own. Both commands now lock only tables, and `remove` only one that it may lock. We catch no error.
