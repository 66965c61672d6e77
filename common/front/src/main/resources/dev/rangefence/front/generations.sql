-- Generations (F7 to F9). Cache servers keep values only under a lease on the open generation.
--
--   open --a writer gives up, or DDL--> closing --2.3 s--> closed --the relay--> open
--
-- Advisory locks, with C = 1380339200: (C, 1) is the relay's seat, (C, 2) bars opening, (C, 3) guards
-- the state, (C, 4) orders operators, and (C, 16..23) are the intent on all keys. (C + 1, n) is the
-- gate of round n, and (C + 2, n) its bell. writers.sql has the rest.
--
-- A block that ends in the error RF999 gives back the locks that it took. A session lock would
-- outlive a cancel, in a session that a pooler then hands to somebody else.

-- Sequences ignore snapshots and rollbacks. These are unlogged, so a crash or a promotion resets them.
-- Nothing calls nextval, which would change what the application's lastval() returns.
create unlogged sequence state minvalue -9223372036854775808;
create unlogged sequence opened_on minvalue -9223372036854775808;
create unlogged sequence served_cluster minvalue -9223372036854775808;

create function random_bits() returns bigint language sql volatile
  return uuid_hash_extended(gen_random_uuid(), 0) & 4611686018427387903;

-- Tells this run of this server, on this copy of the schema, from any other. A dump or a cold copy
-- keeps the state, and must not pass for the original. A backend's crash keeps this, but resets the state.
create function instance() returns bigint language sql stable
  return hashtextextended(pg_relation_filepath('state'),
    (extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint) & 4611686018427387903;

-- Above 0 it is open. Any other value but closed() is one closing.
create function state() returns bigint language sql volatile
  return coalesce(pg_sequence_last_value('state'), 0);
create function closed() returns bigint language sql stable return -1 - instance();

-- What cache servers call the generation, or 0 if none is open.
create function generation(state bigint) returns bigint language sql stable
  return case when state > 0 then (state # instance()) | 4611686018427387904 else 0 end;

create function swap_state(expected bigint, next bigint) returns void
language plpgsql set lock_timeout = 0 as $$
begin
  perform pg_advisory_xact_lock(1380339200, 3);
  if state() = expected then perform setval('state', next); end if;
  raise sqlstate 'RF999';
exception when sqlstate 'RF999' then null;
end $$;

-- Ends the generation, and returns once every lease from before the call has run out.
create function close_generation() returns void language plpgsql as $$
declare
  closing bigint := state();
begin
  while closing >= 0 loop
    perform swap_state(closing, -1 - random_bits());
    closing := state();
  end loop;
  -- In slices, so that a step of the wall clock shortens only one.
  for nap in 1 .. 46 loop
    if closing = closed() or state() <> closing then return; end if;
    perform pg_sleep(0.05);
  end loop;
  perform swap_state(closing, closed());
end $$;

-- No lease runs from its return until this transaction ends.
create function suspend() returns void language plpgsql set lock_timeout = 0 as $$
begin
  perform pg_advisory_xact_lock_shared(1380339200, 2);
  perform close_generation();
end $$;
