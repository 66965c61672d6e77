-- What a transaction does if it changes a fronted table (F1). It notes the keys as it goes, and at its
-- commit takes their intents and tells the relay.

-- Each row queues a call of flush() for the commit. The table's own trigger is not deferred, since
-- PostgreSQL can neither alter nor truncate a table that has such calls queued.
create unlogged table last_word(list text);

create function enqueue(list text) returns void language plpgsql
set enable_seqscan = off set enable_tidscan = on set jit = off as $$
declare
  place tid;
begin
  insert into last_word values (list) returning ctid into place;
  delete from last_word where ctid = place; -- Now, since the transaction may be read-only by its commit.
end $$;

create function tally(name text) returns float8 language sql volatile
  return coalesce(nullif(current_setting('rangefence_front.' || name, true), '')::float8, 0);

-- Whether this is a security-restricted operation, such as the refresh of a materialized view, or a row that a
-- subscription applies as another role. PostgreSQL keeps its writes, but takes back its settings and lets it
-- defer no trigger. Only a refusal tells it.
create function is_restricted() returns boolean language plpgsql as $$
declare
  trial refcursor := 'rangefence_trial';
begin
  open trial for select;
  execute 'close rangefence_trial';
  return false;
exception when insufficient_privilege then
  return true;
end $$;

-- A list has keys in hex between commas. The one that is not yet full is in a setting, which a rollback
-- to a savepoint takes back. A row with no list stands for it. No restricted operation may change it.
create function note(key bytea) returns void language plpgsql as $$
declare
  item text := encode(key, 'hex');
  list text := coalesce(current_setting('rangefence_front.list', true), '');
  noted bigint := tally('noted') + 1;
  done text;
begin
  -- No longer key is kept.
  if key is null or length(key) > 508 or strpos(list, ',' || item || ',') > 0 then return; end if;
  if is_restricted() then
    if tally('intents') <= 32 then -- The count may have been taken back.
      done := set_config('rangefence_front.intents', count(*)::text, true) from pg_locks
        where pid = pg_backend_pid() and locktype = 'advisory' and mode = 'ShareLock';
    end if;
    done := have_dropped(',' || item || ',');
    return;
  end if;
  -- The table of locks has room for 64 a connection, so only a bulk job posts more than 24 at once.
  if octet_length(list) > 1
      and octet_length(list) + octet_length(item) > (case when noted > 1000 then 1100 else 260 end) then
    done := enqueue(list);
    list := ',';
  end if;
  done := set_config('rangefence_front.noted', noted::text, true);
  done := set_config('rangefence_front.list', coalesce(nullif(list, ''), ',') || item || ',', true);
  if list = '' then
    -- After SET CONSTRAINTS ALL IMMEDIATE, each row would otherwise wait for a round of its own.
    if noted > 1 then set constraints rangefence_front.flush deferred; end if;
    done := enqueue(null);
  end if;
end $$;

-- For TRUNCATE, or a row whose key could not be worked out. That ends the generation, unless it leaves the table out.
create function lose_key(name text) returns void language plpgsql as $$
begin
  lock table open_ddl in row exclusive mode;
  if state() <= 0 or opening()::jsonb -> 'kept' @> to_jsonb(name) then perform suspend(); end if;
end $$;

-- A partition keeps its trigger when it is detached. The table's name comes from the latest catalog, whatever
-- the snapshot.
create function is_part_of(part regclass, fronted_table text[]) returns boolean language sql volatile
  return fronted_table = (pg_identify_object_as_address('pg_class'::regclass,
    coalesce(pg_partition_root(part), part), 0)).object_names;

-- No generation opens under this lock, so the name cannot come to stand for the part unnoticed.
create function truncated(name text, part regclass, fronted_table text[]) returns void language plpgsql as $$
begin
  lock table open_ddl in row exclusive mode;
  if is_part_of(part, fronted_table) then perform lose_key(name); end if;
end $$;

create function intent(key bytea, secret bigint) returns bigint language sql immutable
  return ('x' || encode(sha256(int8send(secret) || key), 'hex'))::bit(64)::bigint;

-- Takes the intents of a list, and says whether it took the one on all keys. It only tries a key's own,
-- so that nobody can hold up a commit with an advisory lock.
create function intend(list text) returns boolean language plpgsql as $$
declare
  items text[] := string_to_array(trim(list, ','), ',');
  intents bigint := tally('intents') + cardinality(items);
  secret bigint;
  item text;
  has_each boolean := false;
  done text := set_config('rangefence_front.intents', intents::text, true);
begin
  if intents <= 32 then
    lock table some_keys in row exclusive mode; -- The relay draws no other secret while this is held.
    secret := secret();
    has_each := secret is not null;
    foreach item in array items loop
      has_each := has_each and pg_try_advisory_xact_lock_shared(intent(decode(item, 'hex'), secret));
    end loop;
  end if;
  if not has_each then lock table all_keys in row exclusive mode; end if;
  return not has_each;
end $$;

-- No cache has these keys from its return until the commit. An empty list stands for keys that are lost.
create function have_dropped(list text) returns void language plpgsql as $$
declare
  -- The seconds that this transaction has spent in tell(). It is -1 once a generation has closed under its
  -- intent on all keys: nothing has been kept since, so nothing is left to drop.
  waited float8 := tally('waited');
  since timestamptz := clock_timestamp();
  has_all boolean;
  done text;
begin
  done := await_release_of_rows(); -- A subscription fires no trigger for its statements.
  -- The next fill would otherwise have to flush it (F5).
  if current_setting('synchronous_commit') = 'off' then set local synchronous_commit = local; end if;
  if list = '' then
    lock table all_keys in row exclusive mode;
    perform outwait_leases(spare_open => false);
  elsif waited >= 0 then
    has_all := intend(list);
    done := set_config('rangefence_front.waited', case
      when tell(list, waited) then waited + greatest(0, extract(epoch from clock_timestamp() - since))
      when has_all then -1 else 0 end::text, true);
  end if;
end $$;

create function flush() returns trigger language plpgsql security definer
set search_path from current set lock_timeout = 0 set exit_on_error = off as $$
declare
  list text;
  done text;
begin
  if tg_relid <> 'rangefence_front.last_word'::regclass then raise insufficient_privilege; end if;
  list := new.list;
  -- RESET ALL loses the keys. So does a restricted operation that fires this: the list comes back with no row.
  if list is null and not is_restricted() then
    list := current_setting('rangefence_front.list', true);
    done := set_config('rangefence_front.list', '', true);
  end if;
  done := have_dropped(coalesce(list, ''));
  return null;
end $$;
create constraint trigger flush after insert on last_word deferrable initially deferred
  for each row execute function flush();
alter table last_word enable always trigger flush;
