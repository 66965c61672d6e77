-- No fronted table changes in a run of the database that has not been released (F14). Cache servers may still be
-- reading the database that this one was copied from. The event triggers have a copy of this file.

create function this_run() returns bigint language plpgsql stable as $$
begin
  return {run};
end $$;

-- A database whose schema is being dropped or restored has no fence.
create function is_released() returns boolean language plpgsql as $$
declare
  released constant regclass := to_regclass('rangefence_front.released');
begin
  return released is null or pg_sequence_last_value(released) is not distinct from this_run();
end $$;

create function is_full() returns boolean language plpgsql as $$
begin
  perform pg_stat_clear_snapshot();
  return (select count(*) >= current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
        - coalesce(current_setting('reserved_connections', true)::int, 0)
      or count(*) filter (where datname = current_database())
        >= (select nullif(datconnlimit, -1) from pg_database where datname = current_database())
    from pg_stat_activity where datid is not null and usesysid is not null);
end $$;

-- Waits for a cluster, and fails if none comes. The 15 s count once for all writers, from when the first came.
create function await_release() returns void language plpgsql as $$
declare
  now bigint := extract(epoch from clock_timestamp());
  since bigint;
begin
  if is_released() or current_setting('rangefence_front.unfenced', true) = 'on' then return; end if;
  since := pg_sequence_last_value('rangefence_front.wanted') # this_run();
  if (since between 1 and now) is not true then
    since := now;
    if not current_setting('transaction_read_only')::boolean then
      perform setval('rangefence_front.wanted', since # this_run());
    end if;
  end if;
  for nap in 1 .. 20 * (since + 15 - now) loop
    perform pg_sleep(0.05);
    if is_released() then return; end if;
  end loop;
  -- A release needs a login, so a writer gives up its connection if the database has no other.
  if is_full() then set local exit_on_error = on; end if;
  raise object_not_in_prerequisite_state using
    message = 'this database was restarted, promoted, copied or replaced, and its fronted tables take no writes '
      'until their cache cluster has moved to it: if it should be the primary, run "rangefence front release"',
    hint = 'Add --without-cluster for a copy that no cluster serves, or if the cluster is down.';
end $$;
