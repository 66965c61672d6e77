# supautils skipped the event triggers

Status: fixed. Test: `whileSupautilsSkipsTheEventTriggersForSomeSuperuserNothingIsKept` in `DdlTest`.

Supabase's library lets an administrator who is no superuser create event triggers. To keep that safe, it skips a trigger in the session of each superuser who does not own its function. The catalog still shows the trigger as always enabled.
With the real library on PostgreSQL 18, five of five reads after a superuser's migration of a fronted column were stale, for up to 430 ms.

None of our code runs in that session, so nothing can make it wait for the leases. A server therefore keeps nothing while the library's settings exist and some superuser does not own the function. `front status` names that superuser.
On Supabase itself this means that tables are read from the database: right, and no faster than SQL.

The check is in the cache server, and not beside the one for `event_triggers` in the schema. So it covers databases that are set up already. In the event triggers, any user could also have started a closing by inventing such a setting in its own session.
