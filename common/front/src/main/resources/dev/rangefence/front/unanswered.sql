-- How a writer with no receipt makes sure that no cache serves its keys (F8).

-- Without the event triggers, a schema of that name could be anybody's.
create function may_call_guard(called name) returns boolean language sql stable
  return has_event_triggers() and exists (select from pg_proc
    where proname = called and pronamespace = to_regnamespace('rangefence_guard')
      and has_schema_privilege(pronamespace, 'usage') and has_function_privilege(oid, 'execute'));

create function uptime() returns bigint language plpgsql as $$
begin
  if may_call_guard('uptime') then return rangefence_guard.uptime(); end if;
  return 0;
end $$;

create function stamp_lease() returns bigint language sql volatile
  return seal('rangefence_front.last_lease'::text::regclass, place() + uptime());

-- Whether the last lease is known to be 2.3 s old. The caller holds lease_lock.
create function leases_have_lapsed() returns boolean language plpgsql as $$
begin
  if secret() is null then return false; end if; -- The signals may be unreadable.
  return exists (select from last_lease where log_cnt > 0 and last_value - place() between 1 and uptime() - 230);
end $$;

create function close_if_lapsed() returns void language plpgsql as $$
begin
  lock table lease_lock in share update exclusive mode nowait;
  lock table state_lock in share update exclusive mode;
  if leases_have_lapsed() then perform setval('state', closed()); end if;
  raise sqlstate 'RF999';
exception when sqlstate 'RF999' or lock_not_available then null;
end $$;

-- A read-only transaction cannot set the state. So it lets no lease be given until it ends, and the first
-- request after its commit finds the tripwire changed.
create function trip() returns void language plpgsql as $$
begin
  lock table lease_lock in share update exclusive mode;
  begin
    reindex index tripwire;
  exception when others then
    -- An event trigger has refused that, or has tried to write.
    begin
      if not may_call_guard('trip_unseen') then raise insufficient_privilege; end if;
      perform rangefence_guard.trip_unseen();
    exception when others then
      cluster no_rows using tripwire; -- None sees this either, but it waits for any dump.
    end;
  end;
  for nap in 1 .. naps() loop
    exit when leases_have_lapsed();
    perform nap();
  end loop;
end $$;

-- What close_generation() does, but it may wait less, and it also works in a read-only transaction.
create function outwait_leases(spare_open boolean) returns boolean language plpgsql as $$
begin
  if not current_setting('transaction_read_only')::boolean then
    if state() <> closed() then perform close_if_lapsed(); end if;
    return close_generation(spare_open);
  elsif close_generation(spare_open => true) then
    return true;
  elsif not spare_open then
    perform trip();
  end if;
  return not spare_open;
end $$;
