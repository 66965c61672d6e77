-- The event trigger of 0.4.0 fails its caller's DDL if its objects go while it runs. So a commit of its own
-- first has it wait for a lock, and then look whether they are still there.
set local search_path = pg_catalog, pg_temp;
set local exit_on_error = off;
declare
  old_trigger pg_catalog.oid := (select evtfoid from pg_event_trigger where evtname = 'rangefence_after_ddl');
  body pg_catalog.text := (select prosrc from pg_proc where oid = old_trigger);
  in_a_transaction pg_catalog.text;
  here pg_catalog.text;
begin
  -- The change fires the event triggers, so no lesser role may have written what they run.
  if strpos(body, 'opened_on') > 0 and strpos(body, 'lock table') = 0
      and not exists (select from pg_proc p join pg_namespace n on n.oid = pronamespace
        join pg_roles r on r.oid in (proowner, nspowner)
        where not rolsuper and rolname <> current_user and (nspname = 'rangefence_guard'
          or p.oid in (select evtfoid from pg_event_trigger where starts_with(evtname, 'rangefence_')))) then
    -- No COMMIT succeeds under a handler, but its error tells whether one could without.
    begin execute 'do $$ begin commit; end $$'; exception when others then in_a_transaction := sqlerrm; end;
    begin commit; exception when others then here := sqlerrm; end;
    if here <> in_a_transaction then
      -- Even to compile a variable of the table's type, a session would wait for that table.
      execute format(under_usual_path, usual_path, replace(pg_get_functiondef(old_trigger), body, $$
        begin
          lock table rangefence_guard.fronted in access share mode;
          if to_regclass('rangefence_guard.opened_on') is null then perform suspend(); return; end if;
        $$ || replace(replace(replace(body, 'f fronted;', 'f record;'),
          'select * from fronted', 'select whole, name from fronted whole'), '(f', '(f.whole') || '; end'));
      commit;
    end if;
  end if;
end;
