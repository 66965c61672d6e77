-- The event triggers (F9). DDL that changes a fronted table's shape commits while no lease runs.
-- They run in everybody's session, and so call nothing that a lesser role could replace.

-- DETACH PARTITION CONCURRENTLY hides the partition's rows in a commit of its own, long before the
-- command ends. It cannot run in a function, and keywords cannot be escaped, so the text of the query
-- always has these two words. From that commit on, the catalog shows the partition as being detached.
create function before_ddl() returns event_trigger
language plpgsql security definer set search_path from current set lock_timeout = 0 as $$
begin
  if tg_tag = 'ALTER TABLE' and current_query() ~* 'detach.*concurrently' then
    -- Its table may be fronted while it waits for a lock.
    lock table rangefence_front.open_ddl in row exclusive mode;
    -- PostgreSQL has not yet checked the user's right.
    if exists (select from fronted f, tree(f) part join pg_class c on c.oid = part
        where c.relkind = 'p' and pg_has_role(session_user, c.relowner, 'member')) then
      perform suspend();
    end if;
  end if;
end $$;

-- With the schema go the event triggers. Anybody may call it, since it does nothing while it guards anything.
create function uninstall() returns void language plpgsql security definer set search_path from current
set client_min_messages = warning as $$
begin
  if to_regnamespace('rangefence_front') is not null then raise 'rangefence_front is still in use'; end if;
  drop schema rangefence_guard cascade;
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

-- A partition inherits the row trigger, but not the one for TRUNCATE.
create function arm_new_partition(part oid) returns void language plpgsql as $$
declare
  f fronted;
begin
  for f in select * from fronted loop
    if exists (select from pg_trigger
          where tgrelid = part and tgname = trigger_name(f, 'row') and tgfoid = trigger_function(f))
        and not exists (select from pg_trigger where tgrelid = part and tgname = trigger_name(f, 'truncate')) then
      begin
        perform arm_truncate(f, part);
      exception when others then
        raise warning 'sql/% is read from the database until "rangefence front resume %": %',
          f.name, f.name, sqlerrm;
      end;
    end if;
  end loop;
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

-- It compares the shape with the one that the generation was opened on, which no snapshot hides. So a
-- transaction whose snapshot is too old to show a fronted table finds a difference too. While none is
-- open there is nothing to compare with, and suspending costs little.
create function after_ddl() returns event_trigger language plpgsql security definer
set search_path from current set jit = off set lock_timeout = 0 set exit_on_error = off
set quote_all_identifiers = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
  if to_regnamespace('rangefence_front') is null and starts_with(tg_tag, 'DROP') then
    -- The state is gone, so no lease is given. "front remove" has outwaited the others already.
    if current_setting('rangefence_front.suspended', true) is distinct from 'on' then
      perform pg_sleep(0.05) from generate_series(1, 46);
    end if;
    perform uninstall();
    return;
  end if;
  perform refuse_if_foreign(objid) from pg_event_trigger_ddl_commands() where command_tag = 'CREATE TRIGGER';
  if (select bool_and(schema_name is not distinct from 'pg_temp') from pg_event_trigger_ddl_commands()) then
    return;
  end if;
  -- DDL that is harmless to this generation's tables may not be to those of the next, so none may open.
  begin
    lock table rangefence_front.open_ddl in row exclusive mode;
  exception when invalid_schema_name then
    -- It has waited for uninstall(), which comes after the last lease.
    if to_regnamespace('rangefence_guard') is null then return; end if;
    raise;
  end;
  if state() > 0 and shape() = opened('shape') and not snapshot_may_hide_ddl() then return; end if;
  perform suspend();
  perform arm_new_partition(part) from pg_event_trigger_ddl_commands(), tree(objid) part
    where command_tag in ('CREATE TABLE', 'ALTER TABLE') and classid = 'pg_class'::regclass
      and exists (select from pg_trigger where tgrelid = part and starts_with(tgname, 'rangefence_')
        group by tgfoid having count(*) = 1);
end $$;

-- For replicated(). PostgreSQL hides it from plain roles, which can all see the primary's own position.
-- An archiver such as pg_receivewal replays nothing, and is no standby.
create function standbys_position() returns bigint language sql security definer set search_path from current
  return (select case when bool_or(state is null) is not true then
      coalesce(min(flush_lsn - '0/0') filter (where state = 'streaming' and replay_lsn is not null),
        9223372036854775807) end
    from pg_stat_get_wal_senders()
    where not exists (select from pg_replication_slots where active_pid = pid and slot_type = 'logical'));

select shut_others_out();
grant usage on schema rangefence_guard to public;
grant execute on function uninstall, standbys_position to public;
