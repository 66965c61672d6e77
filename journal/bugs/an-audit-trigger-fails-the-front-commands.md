# An event trigger that audits DDL failed the `front` commands

Status: fixed. Tests: `anAuditingTriggerFindsItsTableInEachCommand`, `anAuditingTriggerFindsItsTableInSetup` and `anAuditingTriggerKeepsNoNewPartitionFromOurTriggers` in `UsersEventTriggersTest`, and `setupRunsBesideAnAuditThatNamesNoSchema` in `UpgradeTest`.

An independent test logged DDL to a table that its trigger named without a schema. Our DDL ran under our own search path, so `resume`, `pause` and `remove` failed, and a new partition left its table out of memory.
[An earlier fix](a-users-event-trigger-slows-every-fronted-commit.md) had covered only the relay's DDL.

All DDL of the fronting role now runs under that role's usual search path. The guard's cannot: the trigger would run as a superuser, under a path that the session's user has chosen.
So if a name is not found there, the guard repeats its statement as replication would. The audit then lacks that statement. A trigger that is enabled always still fails it.

Setup binds its routines to the search path under which it makes them, so it cannot use the usual one. We did not want to hide all of setup from an audit either.
So setup gives the session's search path to each event trigger's function that has none, and takes it away again before its commit. The trigger then runs as it does for any other DDL of that superuser.
The cost is two `ALTER FUNCTION` statements for each such function, which the audit sees. Another session that replaces the function during those seconds fails.
