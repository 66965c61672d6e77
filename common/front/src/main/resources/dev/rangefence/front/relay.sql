-- The relay's side (F3, F4, F8), on a direct connection. Its locks end with its session.

-- Only for operators to read.
create unlogged table relay(server text not null, trouble text);

create view advisory_locks as
  select pid, classid::bigint, objid::bigint, mode from pg_locks
  where locktype = 'advisory' and objsubid = 2 and granted
    and database = (select oid from pg_database where datname = current_database());
create view own_locks as select * from advisory_locks where classid = 1380339200;

-- Closes the gate of a new round, and has the writers that come from now on wait there.
create function begin_round() returns void language plpgsql as $$
declare
  number int := coalesce(pg_sequence_last_value('next_round'), 0)::bit(32)::int;
  done text;
begin
  number := number % 2147483647 + 1;
  done := pg_advisory_lock(1380339202, number);
  done := pg_advisory_lock(1380339201, number);
  done := setval('called', 0);
  done := setval('next_round', (pg_backend_pid()::bigint << 32) | number);
end $$;

-- The next round. A session that sat in an earlier schema would unmask the keys with the wrong secret.
create function own_round() returns bigint language plpgsql as $$
declare
  round bigint := pg_sequence_last_value('next_round');
begin
  if round >> 32 is distinct from pg_backend_pid() then
    raise 'this session is not the relay: the schema is new, or the connection is a pooler''s';
  end if;
  return round;
end $$;

-- Returns the secret that masks the keys, or null if another session is the relay.
create function sit(cluster bigint, server text) returns bigint language plpgsql set search_path from current as $$
begin
  if not pg_try_advisory_lock(1380339200, 1) then
    return null;
  end if;
  if cluster is distinct from pg_sequence_last_value('served_cluster') then
    perform close_generation(); -- This relay's drops would not reach the other cluster.
    perform setval('served_cluster', cluster);
  end if;
  perform begin_round();
  delete from relay;
  insert into relay values (server);
  return pg_sequence_last_value('secret');
end $$;

-- Opens a generation if none is open, unless drops do not work: each commit would then wait for it to close.
create function tend(why_not text) returns void language plpgsql set search_path from current as $$
begin
  if state() > 0 then return; end if;
  perform own_round(), close_generation();
  update relay set trouble = why_not where trouble is distinct from why_not;
  if why_not is null and pg_try_advisory_xact_lock(1380339200, 2) then
    perform setval('opened_on', shape());
    perform swap_state(closed(), 1 + random_bits());
  end if;
end $$;

-- Ends one round and begins the next: it acknowledges, opens the gate, sleeps until a writer calls,
-- and returns the locks of all who wait. Whoever waits at the gate that it returns is among them.
create function turn(twins bigint[], spent bigint[], inout gate int, inout has_bell boolean,
    out locked bigint[], out pids int[], out posts bigint[])
language plpgsql set search_path from current as $$
declare
  round bigint := own_round();
  twin bigint;
  done text;
begin
  locked := '{}';
  foreach twin in array twins loop
    if pg_try_advisory_lock(twin) then locked := locked || twin; end if;
  end loop;
  if gate <> 0 then
    -- The gate first, so that nobody rings for a round that is over.
    done := pg_advisory_unlock(1380339201, gate);
    if has_bell then done := pg_advisory_unlock(1380339202, gate); end if;
  end if;
  foreach twin in array spent loop done := pg_advisory_unlock(twin); end loop;

  gate := round::bit(32)::int;
  has_bell := pg_sequence_last_value('called') <> 0;
  if not has_bell then
    begin
      done := pg_advisory_unlock(1380339202, gate);
      if pg_sequence_last_value('called') = 0 then done := pg_sleep(0.2); end if;
      -- Whoever has the bell is about to signal, which must not hit a later statement.
      for attempt in 1 .. 20 loop
        has_bell := pg_try_advisory_lock(1380339202, gate);
        exit when has_bell;
        done := pg_sleep(0.01);
      end loop;
    exception when query_canceled then null;
    end;
  end if;
  done := begin_round();
  select coalesce(array_agg(pid), '{}'), coalesce(array_agg((classid << 32) | objid), '{}') into pids, posts
    from advisory_locks where classid >> 24 = 83 and mode = 'ShareLock' and pid is not null;
end $$;
