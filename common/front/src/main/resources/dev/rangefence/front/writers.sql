-- What a transaction does at its commit, if it has changed a fronted table (F1, F2).
--
-- Nothing that it writes can be seen before it commits, except its locks. So it spells its keys out in
-- shared advisory locks on two integers, whose 64 bits are 0x53, a slot of 8 bits, and 48 bits of data.
-- Slots 0 to n - 1 hold the keys, each ended by a zero byte. Slot 127 + n, which is taken last, holds a
-- random ticket. Every user can see locks, so the keys are masked with a secret.
create sequence secret;
select setval('secret', 1 + random_bits());

-- The relay's process id above the number of its next round.
create unlogged sequence next_round;
-- 1 if somebody waits for that round.
create unlogged sequence called minvalue 0;

-- The lock by which the relay acknowledges a ticket (F4).
create function twin(pid int, ticket bigint) returns bigint language sql immutable
  return ((pid & 32767)::bigint << 48) | ticket;

create function post(slot int, bits bigint) returns void language sql volatile
  return pg_advisory_xact_lock_shared((1392508928 | (slot << 16) | (bits >> 32))::int, bits::bit(32)::int);

-- Returns once no cache has a value of these keys from before the call. The caller holds their intents,
-- and has waited this many seconds for earlier keys. The result is false if it took a closing.
create function tell(list text, waited float8) returns boolean
language plpgsql set lock_timeout = '100ms' set plan_cache_mode = force_generic_plan as $$
declare
  keys text := replace(substr(list, 2), ',', '00');
  parts int := (octet_length(keys) + 11) / 12;
  ticket bigint := random_bits() >> 14;
  seed bytea := int8send(pg_sequence_last_value('secret')) || int8send(ticket);
  deadline timestamptz := clock_timestamp() + interval '10 s' - waited * interval '1 s';
  passes int := 0;
  acknowledged boolean := false;
  round bigint;
  mask bytea := '';
  masked varbit;
  bits bigint;
  done text; -- An assignment costs a fraction of what PERFORM does.
begin
  for block in 0 .. (6 * parts - 1) / 64 loop
    mask := mask || sha512(seed || int4send(block));
  end loop;
  masked := ('x' || rpad(keys, 12 * parts, '0'))::varbit # ('x' || encode(substr(mask, 1, 6 * parts), 'hex'))::varbit;
  -- A bulk job with slow rounds gives up sooner, since it holds its rows' locks all the while.
  while not acknowledged and waited < 5 and state() > 0 and clock_timestamp() < deadline loop
    begin
      for slot in 0 .. parts - 1 loop
        bits := substring(masked, 1 + 48 * slot, 48)::bit(48)::bigint;
        done := post(slot, bits);
      end loop;
      done := post(127 + parts, ticket);
      if passes > 1 then done := pg_sleep(least(passes, 20) / 1000.0); end if;

      round := coalesce(pg_sequence_last_value('next_round'), 0);
      done := setval('called', 1);
      -- The bell is free only while the relay sleeps, or is gone. Its gate tells which.
      if pg_try_advisory_xact_lock(1380339202, round::bit(32)::int) then
        if not pg_try_advisory_xact_lock_shared(1380339201, round::bit(32)::int) then
          done := pg_cancel_backend((round >> 32)::int);
        end if;
      end if;
      -- All who wait for this round wake together. That proves nothing: only the twin does.
      done := pg_advisory_xact_lock_shared(1380339201, round::bit(32)::int);
      acknowledged := not pg_try_advisory_xact_lock_shared(twin(pg_backend_pid(), ticket));
      raise sqlstate 'RF999';
    exception when sqlstate 'RF999' or lock_not_available then
      passes := passes + 1;
    end;
  end loop;
  if not acknowledged then perform close_generation(); end if;
  return acknowledged;
end $$;

-- The seconds that this transaction has spent in tell(). It is -1 once a generation has closed under its
-- intent on all keys: nothing has been kept since, so nothing is left to drop.
create function waited() returns float8 language sql volatile
  return coalesce(nullif(current_setting('rangefence_front.waited', true), '')::float8, 0);

-- A row here puts flush() at the end of the commit's queue of triggers, so that all keys go together.
create unlogged table last_word();

-- Runs at commit for each changed key. The keys that are yet to be told are in a setting, in hex between
-- commas, which a rollback to a savepoint takes back together with the intents.
create function note(key bytea) returns void language plpgsql as $$
declare
  item text := encode(key, 'hex');
  list text := coalesce(current_setting('rangefence_front.list', true), '');
  noted bigint := coalesce(nullif(current_setting('rangefence_front.noted', true), '')::bigint, 0) + 1;
  since timestamptz;
  done text;
begin
  -- No longer key can be read.
  if key is null or length(key) > 508 or strpos(list, ',' || item || ',') > 0 then return; end if;
  if noted <= 32 then
    done := pg_advisory_xact_lock_shared(intent(key));
  elsif noted = 33 then
    -- A probe tries one of these, so that probes seldom get in each other's way.
    perform pg_advisory_xact_lock_shared(1380339200, stripe) from generate_series(16, 23) stripe;
  end if;
  -- The table of locks has room for 64 a connection, so only a bulk job posts more than 24 at once.
  if octet_length(list) > 1
      and octet_length(list) + octet_length(item) > (case when noted > 1000 then 1100 else 260 end) then
    since := clock_timestamp();
    if waited() >= 0 then
      done := set_config('rangefence_front.waited', case
        when tell(list, waited()) then waited() + greatest(0, extract(epoch from clock_timestamp() - since))
        when noted > 32 then -1 else 0 end::text, true);
    end if;
    list := ',';
  end if;
  done := set_config('rangefence_front.noted', noted::text, true);
  done := set_config('rangefence_front.list', coalesce(nullif(list, ''), ',') || item || ',', true);
  if list = '' then
    -- After SET CONSTRAINTS ALL IMMEDIATE, each row would otherwise wait for a round of its own.
    if noted > 1 then set constraints rangefence_front.flush deferred; end if;
    insert into last_word default values;
  end if;
end $$;

create function intent(key bytea) returns bigint language sql immutable
  return hashtextextended(encode(key, 'hex'), 1380339200);

create function flush() returns trigger language plpgsql security definer set lock_timeout = 0
set search_path from current set enable_seqscan = off set enable_tidscan = on set jit = off as $$
declare
  list text := coalesce(current_setting('rangefence_front.list', true), '');
  done text;
begin
  if list = '' then
    perform close_generation(); -- RESET ALL has taken the keys, but not their intents.
  elsif waited() >= 0 then
    done := tell(list, waited());
  end if;
  done := set_config('rangefence_front.list', '', true);
  delete from last_word where ctid = new.ctid;
  return null;
end $$;
create constraint trigger flush after insert on last_word deferrable initially deferred
  for each row execute function flush();
alter table last_word enable always trigger flush;
