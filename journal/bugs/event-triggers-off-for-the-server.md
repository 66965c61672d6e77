# Tables stayed in memory while the server had event triggers off

Status: fixed. Tests: the two `whileEventTriggersAreOff` tests in `DdlTest`, on PostgreSQL 17 and later.

An independent test left `event_triggers=off` in the server's configuration. The table's ordinary owner detached a partition, and reads showed its rows until the next lease.

We checked only the catalog's rows for the event triggers. Each lease now checks the setting too, and whether it is set for the database or any role. A role's "on" counts as well, since it could hide the server's "off" from us.
Tables are then read from the database, and `front status` says why. That is the cost.

A session that sets it for itself, and DDL within 2 s of the change, stay unseen. [The first design's entry](../fronting-tables.md#a-superuser-who-turns-event-triggers-off) shows why no lock can prevent that.

We looked again at the first 2 s. `ALTER SYSTEM`, `ALTER DATABASE` and `ALTER ROLE` fire no event trigger, so none of our code runs between the change and the DDL's commit, while a lease from before still does.
`ddlWithEventTriggersOffOutwaitsTheLeases` in `DdlTest` shows it, and is expected to fail.
