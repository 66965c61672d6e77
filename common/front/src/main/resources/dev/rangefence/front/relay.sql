-- The relay's side (F3, F4, F8), on a direct connection. Its locks end with its session.

-- For operators, and for servers that might do better. No answer rests on it.
create unlogged table relay(pid int not null, server text not null, trouble text);

create view advisory_locks as
  select pid, classid::bigint, objid::bigint, mode from pg_locks
  where locktype = 'advisory' and objsubid = 2 and granted
    and database = (select oid from pg_database where datname = current_database());

-- The session that has the seat, or null. It is the one that began the next round, while it holds a gate.
create function relay_pid() returns int language plpgsql set search_path from current as $$
begin
  return (select min(pid) from advisory_locks join pg_stat_activity using (pid)
    where classid = 1380339201 and mode = 'ExclusiveLock' and usename = session_user
      and pid = (select pg_sequence_last_value('next_round') >> 32));
exception when internal_error then
  return null; -- The signals are yet to be mended.
end $$;

-- Closes the gate of a new round, and has the writers that come from now on wait there. The gate is the
-- advisory lock (1380339201, n), for an n that nobody can foresee.
create function begin_round() returns void language plpgsql as $$
declare
  gate int;
  done text;
begin
  loop
    gate := 1 + (random_bits() >> 32);
    exit when pg_try_advisory_lock(1380339201, gate);
  end loop;
  done := setval('called', 0);
  done := setval('next_round', (pg_backend_pid()::bigint << 32) | gate);
end $$;

create function own_round() returns bigint language plpgsql as $$
declare
  round bigint := pg_sequence_last_value('next_round');
begin
  if round >> 32 is distinct from pg_backend_pid() then
    raise 'this session is not the relay: the schema is new or restored, or the connection is a pooler''s';
  end if;
  return round;
end $$;

-- False if another session is the relay. The seat only saves work: nothing is stale if two have it.
create function sit(server text) returns boolean language plpgsql set search_path from current as $$
begin
  lock table seat_lock in share update exclusive mode;
  if relay_pid() is not null then return false; end if;
  if secret() is null then perform mend_signals(); end if;
  perform begin_round();
  delete from relay;
  insert into relay values (pg_backend_pid(), server);
  return true;
end $$;

-- After a crash or a restore. No intent is taken under a secret that is not sealed, so the old ones drain.
create function draw_secret() returns void language plpgsql as $$
begin
  lock table some_keys in share mode nowait;
  perform seal('secret', 1 + random_bits());
  raise sqlstate 'RF999';
exception when sqlstate 'RF999' or lock_not_available then null;
end $$;

-- If the guard lacks the rights to keep the record, the user's own event triggers see this DDL.
create function record_opening(opening jsonb) returns void language plpgsql set search_path from current as $$
begin
  insert into next_opening values (opening);
exception when others then
  perform run_ddl(ddl_to_record(opening));
end $$;

-- The state's lock is held until the commit, so whoever has it next finds the state with its record.
create function open_generation(cluster bigint) returns void language plpgsql as $$
declare
  found_shape bigint;
  kept text[];
  closed bigint;
begin
  lock table open_ddl in share mode nowait;
  select digest(string_agg(shape, ' ' order by name)), array_agg(name) filter (where problem is null)
    into found_shape, kept from survey();
  lock table state_lock in share update exclusive mode;
  closed := closed();
  if state() <> closed then return; end if;
  set local synchronous_commit = local; -- No lease is given on an opening that a crash could undo.
  -- An event trigger may write a fronted table, and the relay cannot answer itself. Under this intent, it need not.
  lock table all_keys in row exclusive mode;
  perform set_config('rangefence_front.waited', '-1', true);
  begin
    delete from opened_here;
    insert into opened_here values (seal('state', 1 + random_bits()), cluster, found_shape,
      pg_relation_filenode('tripwire'));
    perform stamp_lease();
    perform record_opening(jsonb_build_object('id', random_bits(), 'cluster', cluster, 'shape', found_shape, 'kept', kept));
  exception when others then
    -- Nobody has seen the row in opened_here, so no lease was given. But a rollback leaves a sequence as it is.
    perform setval('state', closed);
    update relay set trouble = 'the database refuses the DDL that opens a generation: ' || sqlerrm;
  end;
exception when lock_not_available then null; -- The relay tries again.
end $$;

-- Opens a generation if this cluster has none, unless drops do not work: each commit would then wait
-- for it to close.
create function tend(cluster bigint, why_not text) returns void language plpgsql set search_path from current as $$
begin
  perform own_round();
  if why_not is null then perform setval('heartbeat', extract(epoch from clock_timestamp())::bigint); end if;
  if secret() is null then perform draw_secret(); end if;
  update relay set trouble = why_not where trouble is distinct from why_not;
  if is_open_for(cluster) then return; end if;
  perform close_generation(spare_open => false);
  if why_not is null and secret() is not null and guard_problem() is null then
    perform open_generation(cluster);
  end if;
end $$;

-- Returns when a writer has called for the round, or after 200 ms.
create function sleep_before(round bigint) returns void language plpgsql as $$
declare
  done text;
begin
  done := setval('asleep', round);
  if pg_sequence_last_value('called') = 0 then done := pg_sleep(0.2); end if;
  lock table bell_lock in share update exclusive mode;
  -- A writer has rung, and its signal must not hit a later statement.
  if pg_sequence_last_value('asleep') = 0 then done := pg_sleep(0.2); end if;
  done := setval('asleep', 0);
  raise sqlstate 'RF999';
exception when sqlstate 'RF999' or query_canceled then null;
end $$;

-- Ends one round and begins the next: it acknowledges, opens the gate, sleeps until a writer calls,
-- and returns the locks of all who wait. Whoever waits at the gate that it returns is among them.
create function turn(cluster bigint, writers int[], receipts bigint[], inout gate int,
    out secret bigint, out pids int[], out posts bigint[])
language plpgsql set search_path from current as $$
declare
  round bigint := own_round();
  done text;
begin
  -- This relay's drops do not reach another cluster, and do not undo commits that a crash has lost.
  if writers <> '{}' and is_open_for(cluster) then
    for n in 1 .. cardinality(writers) loop done := setval(receipt_box(writers[n]), receipts[n]); end loop;
  end if;
  if gate <> 0 then done := pg_advisory_unlock(1380339201, gate); end if;

  gate := round::bit(32)::int;
  if pg_sequence_last_value('called') = 0 then done := sleep_before(round); end if;
  done := begin_round();
  secret := secret();
  select coalesce(array_agg(pid), '{}'), coalesce(array_agg((classid << 32) | objid), '{}') into pids, posts
    from advisory_locks where classid >> 24 = 83 and mode = 'ShareLock' and pid is not null;
end $$;
