-- What else needs a superuser's rights, and who has them.

-- With the schema go the event triggers. Anybody may call it, since it does nothing while it guards anything.
create function uninstall() returns void language plpgsql security definer set search_path from current
set client_min_messages = warning as $$
begin
  if to_regnamespace('rangefence_front') is not null then raise 'rangefence_front is still in use'; end if;
  perform run_ddl('drop schema rangefence_guard cascade');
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

-- For trip(), where event triggers see a REINDEX. Only the fronting role can take that lock, and in a read-only
-- transaction no code that it may have put in the index can run other DDL unseen.
create function trip_unseen() returns void language plpgsql security definer set search_path from current as $$
declare
  was text := current_setting('event_triggers', true);
begin
  if not current_setting('transaction_read_only')::boolean or not exists (select from pg_locks
      where pid = pg_backend_pid() and relation = 'rangefence_front.lease_lock'::regclass
        and mode = 'ShareUpdateExclusiveLock') then
    raise insufficient_privilege using message = 'permission denied for the tripwire';
  end if;
  perform set_config('event_triggers', 'off', true);
  reindex index rangefence_front.tripwire;
  perform set_config('event_triggers', was, true);
end $$;

-- The record changes nobody's schema, so it runs as replication does, where ordinary event triggers do not fire.
-- The others would run with this function's rights, so they are off for that statement, which no other session sees.
-- Unlike a cast, concat() runs no function that the view's owner wrote.
create function record_opening() returns trigger language plpgsql security definer set search_path from current as $$
declare
  opening jsonb := concat(new.opening)::jsonb;
  was text := current_setting('session_replication_role');
  eager pg_event_trigger[] := '{}';
  one pg_event_trigger;
begin
  if tg_relid <> 'rangefence_front.next_opening'::regclass
      or current_setting('transaction_isolation') <> 'read committed' then
    raise insufficient_privilege;
  end if;
  if exists (select from pg_event_trigger where evtenabled in ('A', 'R') and not starts_with(evtname, 'rangefence_')) then
    -- A later ALTER EVENT TRIGGER waits here. It would fail if it waited for a row that we have changed.
    -- An earlier one is waited for, so that we put back no older state.
    lock table pg_event_trigger in share row exclusive mode;
    eager := array(select t from pg_event_trigger t
      where evtenabled in ('A', 'R') and not starts_with(evtname, 'rangefence_') for update);
  end if;
  set local session_replication_role = replica;
  foreach one in array eager loop execute format('alter event trigger %I disable', one.evtname); end loop;
  execute ddl_to_record(opening);
  foreach one in array eager loop
    execute format('alter event trigger %I enable %s', one.evtname,
      case one.evtenabled when 'A' then 'always' else 'replica' end);
  end loop;
  perform set_config('session_replication_role', was, true);
  return new;
end $$;
create trigger record instead of insert on rangefence_front.next_opening for each row execute function record_opening();

-- For setup, after adopt(). A table of another role gets back the triggers that it had, but never its first.
create function arm_again(were_armed oid[]) returns void language plpgsql set search_path from current as $$
declare
  f fronted;
begin
  for f in select * from fronted t
      where unfitness(t) is null and not exists (select from pg_trigger where tgfoid = trigger_function(t)) loop
    if exists (select from tree(f) part join pg_class c on c.oid = part
        where part <> all (were_armed) or not pg_has_role(relowner, 'usage')) then
      raise warning 'sql/% is not served from memory: the fronting role does not own % and its partitions',
        f.name, table_of(f);
    else
      perform arm(f);
    end if;
  end loop;
end $$;

-- The guard's owner can run code in any session that runs DDL, and must keep its rights. So before there are
-- event triggers, a superuser hands the guard to the one that initdb made, which cannot be demoted.
--
-- A restore also loads our functions into a schema that a lesser role has made, where they could call that role's
-- in place of built-in ones. None is left there that would run as a superuser, so no trigger gets one either.
-- For the same reason, this calls nothing of ours.
create function hand_over() returns boolean language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  ours pg_namespace;
  step text;
begin
  if not (select rolsuper from pg_roles where rolname = current_user)
      or exists (select from pg_event_trigger where starts_with(evtname, 'rangefence_')) then
    return true;
  end if;
  for ours in select * from pg_namespace where nspname in ('rangefence_front', 'rangefence_guard') loop
    if exists (select from pg_shdepend o join pg_roles r on r.oid = o.refobjid join pg_database d on d.oid = o.dbid
        where o.deptype = 'o' and not rolsuper and datname = current_database()
          and ((o.classid, o.objid) = ('pg_namespace'::regclass, ours.oid) or (o.classid, o.objid) in
            (select classid, objid from pg_depend where refclassid = 'pg_namespace'::regclass and refobjid = ours.oid))) then
      for step in select format('drop routine if exists %s cascade', p.oid::regprocedure)
          from pg_proc p join pg_roles r on r.oid = proowner
          where pronamespace = ours.oid and (prosecdef and rolsuper or prorettype = 'event_trigger'::regtype) loop
        raise warning 'a lesser role owns the schema % or something in it, so: %', ours.nspname, step
          using hint = 'Run "rangefence front setup" again.';
        execute step;
      end loop;
    elsif ours.nspname = 'rangefence_guard' and ours.nspowner <> 10 then
      for step in select 'schema rangefence_guard' union all
          select o.type || ' ' || o.identity from pg_depend, pg_identify_object(classid, objid, 0) o
            where refclassid = 'pg_namespace'::regclass and refobjid = ours.oid
              and o.identity <> 'rangefence_guard.restored' loop -- That view is in use.
        execute format('alter %s owner to %I', step, pg_get_userbyid(10));
      end loop;
    end if;
    -- Default privileges may have granted this.
    for step in select case grantee when 0 then 'public' else grantee::regrole::text end from aclexplode(ours.nspacl)
        where privilege_type = 'CREATE' and grantee not in (ours.nspowner, 10) loop
      execute format('revoke create on schema %I from %s cascade', ours.nspname, step);
    end loop;
  end loop;
  -- A restore that makes each object as its owner needs this for the trigger above, long before it grants anything.
  grant usage on schema rangefence_guard to public;
  return true;
end $$;

-- A restore without owners must do so too. It makes the rule below after all functions and before any trigger,
-- and to read that rule's constant it checks this domain.
create domain handed_over as boolean check (hand_over());
create view restored as select;

select shut_others_out();
grant usage on schema rangefence_guard to public;
grant execute on function uninstall, standbys_position, uptime, trip_unseen to public;
create rule hand_over as on insert to restored where '{t}'::handed_over[] is null do also nothing;
