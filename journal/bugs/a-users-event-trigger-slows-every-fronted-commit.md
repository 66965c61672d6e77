# A user's event trigger slowed every fronted commit

Status: fixed, except that a trigger which refuses all DDL keeps tables out of memory. Tests: `UsersEventTriggersTest`.

An independent test added an ordinary trigger that audits DDL. Each commit then took up to 2.5 s.
The relay seals the state and then runs DDL, under our search path, where the trigger did not find its table. The rollback left the sequence open, so writers sat out one closing after another.

That DDL now runs under the role's usual search path. If it still fails, the relay sets the state back to closed while it holds the state's lock, and `front status` shows the error. No lease can have been given, since a lease needs the row that was rolled back.
We did not move the DDL before the seal, since our own event trigger would then need an exception.

A generation still cannot open without DDL. `oneThatRefusesAllDdlKeepsNoTableOutOfMemory` is expected to fail.
