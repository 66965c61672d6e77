-- What else needs a superuser's rights, and who has them.

-- With the schema go the event triggers. Anybody may call it, since it does nothing while it guards anything.
create function uninstall() returns void language plpgsql security definer set search_path from current
set client_min_messages = warning as $$
begin
  if to_regnamespace('rangefence_front') is not null then raise 'rangefence_front is still in use'; end if;
  drop schema rangefence_guard cascade;
end $$;

-- For replicated(). PostgreSQL hides it from plain roles, which can all see the primary's own position.
-- An archiver such as pg_receivewal replays nothing, and is no standby.
create function standbys_position() returns bigint language sql security definer set search_path from current
  return (select case when bool_or(state is null) is not true then
      coalesce(min(flush_lsn - '0/0') filter (where state = 'streaming' and replay_lsn is not null),
        9223372036854775807) end
    from pg_stat_get_wal_senders()
    where not exists (select from pg_replication_slots where active_pid = pid and slot_type = 'logical'));

-- The machine's uptime in hundredths of a second, or 0. It is the only clock in reach that cannot be set.
create function uptime() returns bigint language plpgsql security definer set search_path from current as $$
begin
  return split_part(pg_read_file('/proc/uptime'), ' ', 1)::numeric * 100;
exception when others then
  return 0; -- Writers then sleep through each closing.
end $$;

-- The record changes nobody's schema, so it runs as replication does, where ordinary event triggers do not fire.
-- Unlike a cast, concat() runs no function that the view's owner wrote.
create function record_opening() returns trigger language plpgsql security definer set search_path from current as $$
declare
  was text := current_setting('session_replication_role');
begin
  -- An event trigger that fired all the same would run with this function's rights.
  if tg_relid <> 'rangefence_front.next_opening'::regclass or current_setting('transaction_isolation') <> 'read committed'
      or exists (select from pg_event_trigger where evtenabled in ('A', 'R') and not starts_with(evtname, 'rangefence_')) then
    raise insufficient_privilege;
  end if;
  set local session_replication_role = replica;
  execute ddl_to_record(concat(new.opening)::jsonb);
  perform set_config('session_replication_role', was, true);
  return new;
end $$;
create trigger record instead of insert on rangefence_front.next_opening for each row execute function record_opening();

-- The guard's owner can run code in any session that runs DDL, and must keep its rights. So a superuser
-- hands the guard to the one that initdb made, which cannot be demoted.
create function hand_over() returns boolean language plpgsql set search_path from current as $$
declare
  object text;
begin
  if (select rolsuper from pg_roles where rolname = current_user)
      and (select nspowner <> 10 from pg_namespace where nspname = 'rangefence_guard') then
    for object in select 'schema rangefence_guard' union all
        select o.type || ' ' || o.identity from pg_depend, pg_identify_object(classid, objid, 0) o
          where refclassid = 'pg_namespace'::regclass and refobjid = to_regnamespace('rangefence_guard')
            and o.type <> 'materialized view' loop
      execute format('alter %s owner to %I', object, pg_get_userbyid(10));
    end loop;
  end if;
  return true;
end $$;

-- A restore without owners must do so too. The only code that each restore runs is an index's predicate,
-- which must claim to be immutable.
create function is_handed_over() returns boolean language sql immutable return hand_over();
create materialized view on_restore as select 1 id with no data;

select shut_others_out();
grant usage on schema rangefence_guard to public;
grant execute on function uninstall, standbys_position, uptime to public;
create index on on_restore(id) where is_handed_over();
