# A user's event trigger slowed every fronted commit

Status: fixed. Tests: `UsersEventTriggersTest`.

An independent test added an ordinary trigger that audits DDL. Each commit then took up to 2.5 s.
The relay seals the state and then runs DDL, under our search path, where the trigger did not find its table. The rollback left the sequence open, so writers sat out one closing after another.

That DDL now runs under the role's usual search path. If it still fails, the relay sets the state back to closed while it holds the state's lock, and `front status` shows the error. No lease can have been given, since a lease needs the row that was rolled back.
We did not move the DDL before the seal, since our own event trigger would then need an exception.

A trigger that refused all DDL still kept tables out of memory. We found no record that can replace the function's text: a restore sets a sequence back, a snapshot hides a row, and any reader can block a relation's new file.
So if the relay's DDL is refused, the guard runs it with `session_replication_role = replica`. It runs that one statement, whose body is a comment. A trigger on a view starts it, since a restore can lose a grant.

The guard first declined while any trigger of the user's would fire all the same, since that would run as a superuser. It now disables those around the statement, within its transaction. An `ALTER EVENT TRIGGER` in those milliseconds failed, as an independent test showed: it had read the row before it waited for ours.
The guard now first locks `pg_event_trigger`, so that command waits before it reads (`anAlwaysEnabledTriggerMayBeAlteredDuringAnOpening`). If the guard does not get the lock in 500 ms, the relay runs the DDL itself.
A review of that fix found that such a command lets go of the table before it commits, so the guard could have put back an older state. It now locks the rows too (`anAlwaysEnabledTriggerMayBeAlteredJustBeforeAnOpening`). It takes no lock where it has nothing to disable.

## A trigger that writes a fronted table

Another independent test counted DDL in a fronted table. The relay's commit then waited for the relay, gave up, and closed what it had opened, for ever. Every commit took 9 s.

The guard now keeps the record whenever it can, so no trigger of the user's sees an opening. Where it lacks the rights, the relay takes the intent on all keys before it opens, and so has nothing to drop.
We looked again for a record without DDL. A writer would have to seal the closed state, which changes its `lastval()`.
