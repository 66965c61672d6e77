-- The event triggers (F9). DDL that changes a fronted table's shape commits while no lease runs.
-- They run in everybody's session, and so call nothing that a lesser role could replace.

-- The user's own event triggers run with our rights here, so they must not get a search path that a lesser role
-- has chosen. If one misses a name, this DDL, which only follows from the caller's, runs as replication does.
create function run_ddl(ddl text) returns void language plpgsql as $$
declare
  was text := current_setting('session_replication_role');
begin
  execute ddl;
exception when undefined_table or undefined_function or undefined_object then
  set local session_replication_role = replica;
  execute ddl;
  perform set_config('session_replication_role', was, true);
end $$;

-- DETACH PARTITION CONCURRENTLY hides the partition's rows in a commit of its own, long before the
-- command ends. It cannot run in a function, and keywords cannot be escaped, so the text of the query
-- always has these two words. From that commit on, the catalog shows the partition as being detached.
--
-- That command is the only one of its transaction, so the text of a long script is searched once.
create function may_detach_concurrently() returns boolean language plpgsql as $$
begin
  if current_setting('rangefence_front.searched', true) = statement_timestamp()::text then return false; end if;
  if current_query() ~* 'detach.*concurrently' then return true; end if;
  perform set_config('rangefence_front.searched', statement_timestamp()::text, true);
  return false;
end $$;

create function before_ddl() returns event_trigger
language plpgsql security definer set search_path from current set lock_timeout = 0 as $$
begin
  if tg_tag = 'ALTER TABLE' and may_detach_concurrently() then
    -- Its table may be fronted while it waits for a lock.
    begin
      lock table rangefence_front.open_ddl in row exclusive mode;
    exception when invalid_schema_name then
      if to_regnamespace('rangefence_guard') is null then return; end if; -- It has waited for uninstall().
      raise;
    end;
    -- PostgreSQL has not yet checked the user's right.
    if exists (select from fronted f, tree(f) part join pg_class c on c.oid = part
        where c.relkind = 'p' and pg_has_role(session_user, c.relowner, 'member')) then
      perform await_release(), suspend();
    end if;
  end if;
end $$;

-- A restore without privileges lets anybody put our functions on a table of its own.
create function refuse_if_foreign(made oid) returns void language plpgsql as $$
begin
  if exists (select from pg_trigger where oid = made
      and (pg_identify_object('pg_proc'::regclass, tgfoid, 0)).schema = 'rangefence_front'
      and has_schema_privilege((select relowner from pg_class c where c.oid = tgrelid), 'rangefence_front', 'create')
        is not true) then
    raise insufficient_privilege using message = 'Rangefence''s triggers are only for the fronting role''s tables';
  end if;
end $$;

-- A partition inherits the row trigger, but not the one for TRUNCATE. That gets the usual name, by which
-- a restore with --clean drops it. But a dump that attaches the partition goes on to make the trigger that it
-- had, so there ours is named for the partition's id. Every dump turns check_function_bodies off.
create function arm_new_partition(part oid) returns void language plpgsql as $$
declare
  f fronted;
begin
  for f in select * from fronted loop
    if (select bool_and(tgparentid <> 0) from pg_trigger where tgrelid = part and tgfoid = trigger_function(f)) then
      begin
        perform arm_truncate(f, part,
          case when current_setting('check_function_bodies')::boolean then 'truncate' else part::text end);
      exception when others then
        raise warning 'sql/% is read from the database until "rangefence front resume %": %',
          f.name, f.name, sqlerrm;
      end;
    end if;
  end loop;
end $$;

-- A table whose triggers are disabled is read from the database, which must be the one that takes its writes (F14).
create function keep_fence(part oid) returns void language plpgsql as $$
declare
  called name;
begin
  for called in select tgname from pg_trigger, fronted f
      where tgrelid = part and tgfoid = trigger_function(f) and tgtype = 62 and tgenabled <> 'A' loop
    perform run_ddl(format('alter table only %s enable always trigger %I', part::regclass, called));
  end loop;
exception when others then
  raise warning '% takes writes on a new primary at once, until "rangefence front resume": %', part::regclass, sqlerrm;
end $$;

-- A snapshot goes on showing a row that another transaction has replaced, as a GRANT does, whatever this
-- one then does to the new row. The shape has the versions of columns and triggers, but not of these.
create function snapshot_may_hide_ddl() returns boolean language plpgsql as $$
begin
  if current_setting('transaction_isolation') = 'read committed' then return false; end if;
  return exists (select from fronted f, tree(f) part,
    lateral (select from pg_class c join pg_namespace n on n.oid = c.relnamespace
      where c.oid = part and (c.xmax <> 0 or n.xmax <> 0) offset 0) replaced);
end $$;

-- Whether this relation, its parent or a descendant may have one of our triggers. If not, no generation
-- keeps it, and the lock of the caller's DDL lets it get none.
create function may_be_armed(relation oid) returns boolean language plpgsql as $$
declare
  kin oid[] := array(select tree(relation) union all select inhparent from pg_inherits where inhrelid = relation);
begin
  if current_setting('transaction_isolation') = 'read committed' then
    return exists (select from pg_trigger where tgrelid = any (kin) and starts_with(tgname, 'rangefence_'));
  end if;
  -- An old snapshot hides newer triggers. But a table's first trigger replaces its row.
  return exists (select from unnest(kin) part
    where (select bool_and(relpersistence = 't' or not relhastriggers and xmax = 0)
      from pg_class where oid = part) is not true);
end $$;

-- Suspends if DDL on these relations has changed the shape. Null stands for any relation. It returns false
-- if the DDL cannot concern a fronted table. Otherwise it first waits for the release, since a table that is
-- read from the database has no shape.
--
-- It compares the shape with the one that the generation was opened on, which no snapshot hides. So a
-- transaction whose snapshot is too old to show a fronted table finds a difference too. While none is
-- open there is nothing to compare with, and suspending costs little.
create function suspend_if_changed(relations oid[]) returns boolean language plpgsql
set jit = off set lock_timeout = 0 set exit_on_error = off set quote_all_identifiers = off
set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
  -- DDL that is harmless to this generation's tables may not be to those of the next, so none may open.
  -- Whoever drops our schemas takes this lock first, so nothing goes from under the rest.
  begin
    lock table rangefence_front.open_ddl in row exclusive mode;
    if relations is not null and not exists (select from unnest(relations) r where may_be_armed(r)) then
      raise sqlstate 'RF999';
    end if;
  exception
    when sqlstate 'RF999' then return false;
    when invalid_schema_name then
      -- It has waited for uninstall(), which comes after the last lease.
      if to_regnamespace('rangefence_guard') is null then return false; end if;
      raise;
  end;
  if not is_released() and exists (select from fronted) then perform await_release(); end if;
  if state() > 0 and shape() = opened('shape') and not snapshot_may_hide_ddl() then return true; end if;
  perform suspend();
  return true;
end $$;

-- Only this event tells what a command has dropped. With a table go its triggers.
create function after_drop() returns event_trigger language plpgsql security definer
set search_path from current set jit = off as $$
begin
  -- A restore of a dump from 0.4.0 drops the other two event triggers, and then our functions.
  if to_regnamespace('rangefence_front') is null or current_setting('transaction_isolation') = 'read committed'
      and not exists (select from pg_event_trigger where evtfoid = to_regproc('rangefence_guard.after_ddl')) then
    return;
  elsif exists (select from pg_event_trigger_dropped_objects()
      where address_names[1] in ('rangefence_front', 'rangefence_guard')
        or object_type = 'trigger' and starts_with(address_names[3], 'rangefence_')) then
    perform suspend_if_changed(null);
  elsif exists (select from pg_event_trigger_dropped_objects() where objsubid <> 0) then
    perform suspend_if_changed(array(select objid from pg_event_trigger_dropped_objects() where objsubid <> 0));
  end if;
end $$;

create function after_ddl() returns event_trigger language plpgsql security definer
set search_path from current set jit = off set lock_timeout = 0 set exit_on_error = off
set quote_all_identifiers = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
  relations oid[];
begin
  if tg_tag = 'REINDEX' then return; end if; -- It changes no shape, and trip() could not suspend.
  if to_regnamespace('rangefence_front') is null and starts_with(tg_tag, 'DROP') then
    perform nap() from generate_series(1, naps()); -- The state is gone, so no further lease is given.
    perform uninstall();
    return;
  end if;
  if tg_tag = 'CREATE SUBSCRIPTION' then
    perform setval(to_regclass('rangefence_front.subscribed'), 1) where not is_released();
  end if;
  perform refuse_if_foreign(objid) from pg_event_trigger_ddl_commands() where command_tag = 'CREATE TRIGGER';
  if (select bool_and(schema_name is not distinct from 'pg_temp') from pg_event_trigger_ddl_commands()) then
    return;
  end if;
  -- A change to a schema, an extension, an enum or a table's type reaches tables that the command does not name.
  if not exists (select from pg_event_trigger_ddl_commands()
      where schema_name in ('rangefence_front', 'rangefence_guard')
        or starts_with(command_tag, 'ALTER') and object_type ~ '^(schema|extension|composite type)'
        or command_tag = 'ALTER TYPE' and object_type = 'type') then
    relations := array(
      select objid from pg_event_trigger_ddl_commands() where classid = 'pg_class'::regclass
      union
      select (select tgrelid from pg_trigger where oid = objid limit 1) from pg_event_trigger_ddl_commands()
        where classid = 'pg_trigger'::regclass);
  end if;
  if not suspend_if_changed(relations) then return; end if;
  perform arm_new_partition(part) from pg_event_trigger_ddl_commands(), tree(objid) part
    where command_tag in ('CREATE TABLE', 'ALTER TABLE') and classid = 'pg_class'::regclass
      and exists (select from pg_trigger where tgrelid = part and starts_with(tgname, 'rangefence_')
        group by tgfoid having count(*) = 1);
  perform keep_fence(part) from pg_event_trigger_ddl_commands(), tree(objid) part
    where command_tag = 'ALTER TABLE' and classid = 'pg_class'::regclass
      and (select bool_or(tgtype = 62 and tgenabled <> 'A') from pg_trigger where tgrelid = part);
end $$;
