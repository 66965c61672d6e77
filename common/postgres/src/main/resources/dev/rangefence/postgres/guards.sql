-- Installs, writes, and the sweeping of tombstones (G2 to G6, G10).
--
-- The slots order writes against installs: a write holds one before it reads a guard, and an install
-- holds them all. They are rows, which only a user with rights on the table can lock.
-- Each procedure commits by itself, so that a client that stalls mid-call never holds a lock.
--
-- A pooler may run each call in a session that other programs share, so no routine relies on a
-- setting of the session, or leaves one behind. That is why each procedure starts with a commit:
-- only a new transaction can choose its isolation level.

-- Opens the tables to this transaction. Settings can be reloaded, so they are checked each time.
create or replace function rangefence.unlock() returns void language plpgsql as $$
begin
  if current_setting('fsync') = 'off' or current_setting('full_page_writes') = 'off'
      or current_setting('synchronous_commit') = 'off' then
    raise exception 'fsync, full_page_writes and synchronous_commit must be on';
  end if;
  if rangefence.awaited_standbys() > 0 and current_setting('max_wal_senders') = '0' then
    raise exception 'max_wal_senders is 0, so no commit would wait for the synchronous standby'
      using errcode = 'object_not_in_prerequisite_state';
  end if;
  if current_setting('transaction_isolation') <> 'read committed' then
    raise exception 'a snapshot older than the lock would hide an install';
  end if;
  -- These two levels would confirm a commit that the synchronous standby has not saved.
  if current_setting('synchronous_commit') in ('local', 'remote_write') then
    perform set_config('synchronous_commit', 'on', true);
  end if;
  -- Only a warning tells of a commit whose wait for the standby was cancelled.
  perform set_config('client_min_messages', 'warning', true);
  -- Plans are kept, so none may scan a table that was small when it was made.
  perform set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true),
    set_config('plan_cache_mode', 'force_generic_plan', true);
  -- A session that waits for a lock outlives a caller that has given up, and they would pile up.
  -- A lock on a table is another program's, so the caller is told of it sooner, and by name.
  perform set_config('lock_timeout', '1s', true);
  begin
    lock table rangefence.objects, rangefence.guards, rangefence.slots in row exclusive mode;
  exception when lock_not_available then
    raise exception 'another session holds a lock on a table of schema rangefence'
      using errcode = 'object_in_use';
  end;
  -- A policy must fail the call, and not hide a guard or a row from it. But other programs' triggers
  -- run here too, and may rely on the policies of their own tables.
  perform set_config('row_security', 'on', true);
  if row_security_active('rangefence.objects') or row_security_active('rangefence.guards')
      or row_security_active('rangefence.slots') or row_security_active('rangefence.meta') then
    raise exception 'row-level security applies to a table of schema rangefence'
      using errcode = 'insufficient_privilege';
  end if;
  perform set_config('lock_timeout', '2500ms', true);
  perform set_config('rangefence.guarded', 'yes', true);
end $$;

-- The procedures of 0.4.0 took other locks, which they named by this. One that was already running when
-- it was replaced would not be ordered against today's, so it ends here. See Schema.migrate.
create or replace function rangefence.lock_id() returns bigint language plpgsql as $$
begin
  raise exception 'the routines of schema rangefence have just been replaced'
    using errcode = 'serialization_failure';
end $$;

-- The last step before a commit. An error that reaches the caller without this message ahead of it
-- has certainly rolled everything back. No setting keeps a message of this level from the client.
create or replace function rangefence.announce_commit() returns void language plpgsql as $$
begin
  set constraints all immediate;
  raise info 'committing' using errcode = 'RF000';
end $$;

-- A key's record or tombstone. The planner inlines it; the limit keeps it to one probe a key. The
-- body is a string, so that a restore can drop the table without it.
create or replace function rangefence.row_of(p bigint, k bytea)
returns table (version bigint, value bytea, commit_id bigint) language sql stable as $$
  select version, value, commit_id from rangefence.objects
  where pos = p and substr(key, 1, 256) = substr(k, 1, 256) and sha256(key) = sha256(k) limit 1
$$;

-- The guard at a position. A gap reads as a lost guard.
create or replace function rangefence.guard_at(p bigint) returns rangefence.guards
language plpgsql stable as $$
declare
  g rangefence.guards;
begin
  select * into g from rangefence.guards where low <= p order by low desc limit 1;
  if g.high >= p then
    return g;
  end if;
  return (
    coalesce(g.high + 1, -9223372036854775808),
    coalesce((select min(low) - 1 from rangefence.guards where low > p), 9223372036854775807),
    (select highest_token from rangefence.meta),
    true,
    0::bigint);
end $$;

-- The same, but it fixes a gap's floor, which would otherwise rise with every install elsewhere.
create or replace function rangefence.settled_guard_at(p bigint) returns rangefence.guards
language plpgsql as $$
declare
  g rangefence.guards := rangefence.guard_at(p);
begin
  if g.lost then
    insert into rangefence.guards select g.* on conflict do nothing;
  end if;
  return g;
end $$;

-- Sets an interval's guard, and merges it with equal neighbours.
create or replace function rangefence.set_guard(lo bigint, hi bigint, t bigint, h bigint)
returns void language plpgsql as $$
declare
  below rangefence.guards;
  above rangefence.guards;
begin
  if lo > -9223372036854775808 then below := rangefence.settled_guard_at(lo - 1); end if;
  if hi < 9223372036854775807 then above := rangefence.settled_guard_at(hi + 1); end if;
  delete from rangefence.guards where low between coalesce(below.low, lo) and coalesce(above.low, hi);
  if below.token = t and below.holder = h and not below.lost then
    lo := below.low;
  elsif below.low is not null then
    insert into rangefence.guards values (below.low, lo - 1, below.token, below.lost, below.holder);
  end if;
  if above.token = t and above.holder = h and not above.lost then
    hi := above.high;
  elsif above.low is not null then
    insert into rangefence.guards values (hi + 1, above.high, above.token, above.lost, above.holder);
  end if;
  insert into rangefence.guards values (lo, hi, t, false, h);
  update rangefence.meta set highest_token = t where highest_token < t;
end $$;

-- An outcome is four numbers: its kind, an interval's ends, and a token.
-- Kinds: 0 done, 1 a higher token is in the way, 2 guards are lost, 3 the token is not installed,
-- 4 another session holds a lock on a key's row.

-- Raises the guard from the start of an interval, as far as no higher token is in the way (G2, G3),
-- nor the same token for another holder (G10). When done, it names the guard that it replaced, if
-- that was one throughout (M1).
create or replace function rangefence.install_one(lo bigint, hi bigint, t bigint, h bigint)
returns bigint[] language plpgsql as $$
declare
  g rangefence.guards := rangefence.settled_guard_at(lo);
  replaced bigint := case when g.high >= hi and not g.lost then g.token else 0 end;
  upto bigint;
begin
  if g.lost and g.token >= t then
    return array[2, g.low, g.high, g.token];
  elsif g.token > t or (g.token = t and g.holder <> h) then
    return array[1, lo, least(g.high, hi), g.token];
  end if;
  loop
    upto := least(g.high, hi);
    exit when upto = hi;
    g := rangefence.settled_guard_at(upto + 1);
    exit when g.token > t or (g.token = t and (g.lost or g.holder <> h));
  end loop;
  perform rangefence.set_guard(lo, upto, t, h);
  return array[0, lo, upto, replaced];
end $$;

-- Changes all of the keys or none: all if the token is the guard and the version is above each
-- key's (G4, G5). A write that every key already shows is a resend, and is answered as before.
-- When done, its last number is how many rows it has added.
create or replace function rangefence.write_one(
  p bigint, v bigint, keys bytea[], vals bytea[], id bigint)
returns bigint[] language plpgsql as $$
declare
  g rangefence.guards := rangefence.guard_at(p);
  t bigint := v >> 24;
  changed int := 0;
  added int := 0;
  fits boolean := t > 0 and g.token = t and not g.lost;
begin
  if fits and cardinality(keys) > 1 then
    fits := not exists (select from unnest(keys) k, rangefence.row_of(p, k) o where o.version >= v);
  end if;
  if fits then
    with written as (
      insert into rangefence.objects as o select p, k, v, val, id from unnest(keys, vals) u(k, val)
        on conflict (pos, substr(key, 1, 256), sha256(key))
        do update set version = v, value = excluded.value, commit_id = id where o.version < v
        returning o.xmax = 0 as is_new) -- A row that was updated keeps the lock of its conflict.
    select count(*), count(*) filter (where is_new) into changed, added from written;
  end if;
  if changed = cardinality(keys) then
    return array[0, 0, 0, added];
  elsif fits and changed = (select count(*) from unnest(keys) k, rangefence.row_of(p, k) o where o.version >= v) then
    raise exception 'a trigger on rangefence.objects has skipped the write'
      using errcode = 'triggered_action_exception';
  elsif changed > 0 then
    raise exception 'another write changed a key of the batch meanwhile'
      using errcode = 'serialization_failure';
  elsif cardinality(keys) = (
      select count(*) from unnest(keys, vals) u(k, val), rangefence.row_of(p, k) o
      where o.version = v and o.value is not distinct from val) then
    return array[0, 0, 0, 0];
  elsif t = 0 or t > g.token then
    return array[3, 0, 0, 0];
  end if;
  insert into rangefence.refused values (nextval('rangefence.refused_slot'), p, v)
    on conflict (slot) do update set pos = p, version = v;
  return array[case when g.lost then 2 else 1 end, g.low, g.high, g.token];
end $$;

-- Whether this transaction could lock the keys' rows without waiting.
create or replace function rangefence.try_rows(p bigint, keys bytea[]) returns boolean
language plpgsql as $$
begin
  perform from unnest(keys) k join rangefence.objects
    on pos = p and substr(key, 1, 256) = substr(k, 1, 256) and sha256(key) = sha256(k)
    for update of objects nowait;
  return true;
exception when lock_not_available then
  return false;
end $$;

-- Write i has the next sizes[i] keys and values. Sizes may go on with the length of each run: those are
-- writes of the same keys that apply together, and whose last outcome is that of all (C5). Each write
-- must pass other programs' constraints by itself. If wary, it leaves out the runs that would wait.
create or replace function rangefence.write_all(
  positions bigint[], versions bigint[], sizes int[], keys bytea[], vals bytea[], id bigint, wary boolean)
returns bigint[] language plpgsql as $$
declare
  n int := cardinality(positions);
  outcomes bigint[] := '{}';
  outcome bigint[];
  done int := 0;
  added int := 0;
  lo int;
  hi int := 0;
  size int;
  upto int;
  own bytea[];
  judged boolean := false;
  acts boolean := false;
  only_last boolean;
begin
  -- Every row version slows a key's later writes while a long snapshot lasts. So a run's earlier writes
  -- are left out unless somebody has added to the table, which nobody can under the lock of unlock().
  -- If all that was added only judges a write, and does not act on it, they are tried and taken back.
  if cardinality(sizes) between n + 1 and 2 * n - 1 then
    select relhasrules or relchecks > 0
        or exists (select from pg_trigger where tgrelid = c.oid and tgname <> 'refuse_bypass')
        or exists (select from pg_index where indrelid = c.oid and indexrelid::regclass::text
          !~ '^(rangefence[.])?(objects_by_key|tombstones|keys_by_head|keys_by_tail)(_cc(new|old)[0-9]*)?$')
        or exists (select from pg_attribute where attrelid = c.oid and attnum > 0 and not attisdropped
          and (attnum > 5 or atttypid not in ('int8'::regtype, 'bytea'::regtype)
            or (attname = 'value' and attnotnull))),
      relhasrules or exists (select from pg_constraint where confrelid = c.oid)
        or exists (select from pg_trigger
          where tgrelid = c.oid and tgname <> 'refuse_bypass' and not tgisinternal)
      into strict judged, acts from pg_class c where oid = 'rangefence.objects'::regclass;
  end if;
  for run in 1 .. n loop
    exit when hi = n;
    lo := hi + 1;
    hi := hi + coalesce(sizes[n + run], 1);
    size := sizes[lo];
    upto := done + size * (hi - lo + 1);
    own := keys[done + 1 : done + size];
    if wary then
      begin
        if not rangefence.try_rows(positions[lo], own) then
          raise lock_not_available;
        end if;
        outcomes := outcomes || rangefence.write_all(positions[lo : hi], versions[lo : hi],
          sizes[lo : hi] || (hi - lo + 1), keys[done + 1 : upto], vals[done + 1 : upto], id, false);
      exception when lock_not_available then
        for i in lo .. hi loop
          outcomes := outcomes || array[4, 0, 0, 0]::bigint[];
        end loop;
      end;
      done := upto;
      continue;
    end if;
    only_last := not judged;
    if judged and hi > lo then -- A resend has been judged.
      only_last := exists (
        select from unnest(own) k, rangefence.row_of(positions[lo], k) o where o.version = versions[hi]);
    end if;
    for i in lo .. hi loop
      if i < hi and not only_last and not acts then
        begin
          perform rangefence.write_one(positions[i], versions[i], own, vals[done + 1 : done + size], id);
          set constraints all immediate;
          raise sqlstate 'RF003';
        exception when sqlstate 'RF003' then
        end;
      end if;
      outcome := case when i < hi and (only_last or not acts) then array[0, 0, 0, 0]
        else rangefence.write_one(positions[i], versions[i], own, vals[done + 1 : done + size], id) end;
      set constraints all immediate; -- At the commit, a check would pass over a row that is overwritten.
      set constraints all deferred;
      outcomes := outcomes || outcome;
      done := done + size;
      added := added + case when outcome[1] = 0 then outcome[4] else 0 end;
    end loop;
  end loop;
  if added > 0 then
    perform rangefence.take_slot(32 + (id % 32)::int, 1, added); -- See count-rows.sql.
  end if;
  return outcomes;
end $$;

-- These two count their commit even if it changes nothing. It then waits for the standby like any
-- other, so that no outcome rests on what the standby lacks (H5).

create or replace procedure rangefence.install(
  instance bigint, known bigint[], lows bigint[], highs bigint[], tokens bigint[], holders bigint[],
  inout id bigint default null, inout outcomes bigint[] default '{}')
language plpgsql as $$
begin
  commit; set transaction isolation level read committed;
  perform rangefence.unlock();
  perform rangefence.take_slot(1, 27, null);
  perform rangefence.require(instance, known);
  id := rangefence.take_slot(1, 27, 1);
  for i in 1 .. cardinality(lows) loop
    outcomes := outcomes || rangefence.install_one(lows[i], highs[i], tokens[i], holders[i]);
  end loop;
  perform rangefence.announce_commit();
  commit;
end $$;

-- The caller sorts the writes and their keys, so that two calls lock rows in the same order. A row
-- that another program has locked costs the other writes one short wait.
create or replace procedure rangefence.write(
  instance bigint, known bigint[],
  positions bigint[], versions bigint[], sizes int[], keys bytea[], vals bytea[],
  inout id bigint default null, inout outcomes bigint[] default '{}')
language plpgsql as $$
begin
  commit; set transaction isolation level read committed;
  perform rangefence.unlock();
  begin -- Waits at the turnstile of take_slot. Only an error gives a row's lock back.
    perform from rangefence.slots where slot = 32 for update;
    raise sqlstate 'RF003';
  exception when sqlstate 'RF003' then
  end;
  perform rangefence.require(instance, known);
  id := rangefence.take_slot(1, 27, 1);
  perform rangefence.require(instance, '{}'); -- A life may have begun while it waited.
  begin
    set local lock_timeout = '200ms';
    outcomes := rangefence.write_all(positions, versions, sizes, keys, vals, id, false);
  exception when lock_not_available then
    set local lock_timeout = '15ms';
    outcomes := rangefence.write_all(positions, versions, sizes, keys, vals, id, true);
  end;
  perform rangefence.announce_commit();
  commit;
end $$;

-- Removes the tombstones that no write can get past any more, since a higher token is installed.
-- That install is on the standby, and so are they: a reader needs no word of them.
create or replace procedure rangefence.sweep(
  instance bigint, known bigint[], lows bigint[], highs bigint[], tokens bigint[])
language plpgsql as $$
declare
  removed int;
begin
  for i in 1 .. cardinality(lows) loop
    loop
      commit; set transaction isolation level read committed;
      perform rangefence.unlock();
      perform rangefence.require(instance, known);
      delete from rangefence.objects where ctid = any (array(
        select ctid from rangefence.objects
        where value is null and pos between lows[i] and highs[i]
          and version >> 24 between 1 and tokens[i] - 1
        limit 1000 for update skip locked));
      get diagnostics removed = row_count;
      exit when removed = 0;
      perform rangefence.take_slot(60, 4, removed); -- See count-rows.sql.
    end loop;
  end loop;
  commit;
end $$;

-- For tests of guard loss.
create or replace procedure rangefence.drop_guards() language plpgsql as $$
begin
  commit; set transaction isolation level read committed;
  perform rangefence.unlock();
  perform rangefence.take_slot(1, 27, null);
  delete from rangefence.guards;
  commit;
end $$;
