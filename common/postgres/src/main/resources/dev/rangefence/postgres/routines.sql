-- The rules that guard the tables. A node replaces older ones when it starts, while others still
-- call them: so keep each signature, and raise Schema.ROUTINES with every change.
--
-- One advisory lock orders writes against installs: writes share it, an install has it alone.
-- PostgreSQL grants it in order of arrival, so a stream of writes cannot starve an install.
-- Each procedure commits by itself, so that a client that stalls mid-call never holds the lock.

-- Opens the tables to this transaction. Settings can be reloaded, and a pooler may run each call in
-- another session, so they are checked and set each time.
create or replace function rangefence.unlock() returns void language plpgsql as $$
begin
  if current_setting('fsync') = 'off' or current_setting('full_page_writes') = 'off'
      or current_setting('synchronous_commit') = 'off' then
    raise exception 'fsync, full_page_writes and synchronous_commit must be on';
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
  -- A session that waits for a lock outlives a caller that has given up, and they would pile up.
  perform set_config('lock_timeout', '5s', true);
  perform set_config('rangefence.guarded', 'yes', true);
end $$;

create or replace function rangefence.lock_id() returns bigint language sql immutable
  return x'52464e4300000001'::bigint;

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
    true);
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
create or replace function rangefence.set_guard(lo bigint, hi bigint, t bigint) returns void
language plpgsql as $$
declare
  below rangefence.guards;
  above rangefence.guards;
begin
  if lo > -9223372036854775808 then below := rangefence.settled_guard_at(lo - 1); end if;
  if hi < 9223372036854775807 then above := rangefence.settled_guard_at(hi + 1); end if;
  delete from rangefence.guards where low between coalesce(below.low, lo) and coalesce(above.low, hi);
  if below.token = t and not below.lost then
    lo := below.low;
  elsif below.low is not null then
    insert into rangefence.guards values (below.low, lo - 1, below.token, below.lost);
  end if;
  if above.token = t and not above.lost then
    hi := above.high;
  elsif above.low is not null then
    insert into rangefence.guards values (hi + 1, above.high, above.token, above.lost);
  end if;
  insert into rangefence.guards values (lo, hi, t, false);
  update rangefence.meta set highest_token = t where highest_token < t;
end $$;

-- An outcome is four numbers: its kind, an interval's ends, and a token.
-- Kinds: 0 done, 1 a higher token is in the way, 2 guards are lost, 3 the token is not installed.

-- Raises the guard from the start of an interval, as far as no higher token is in the way (G2, G3).
create or replace function rangefence.install_one(lo bigint, hi bigint, t bigint) returns bigint[]
language plpgsql as $$
declare
  g rangefence.guards := rangefence.settled_guard_at(lo);
  upto bigint;
begin
  if g.lost and g.token >= t then
    return array[2, g.low, g.high, g.token];
  elsif g.token > t then
    return array[1, lo, least(g.high, hi), g.token];
  end if;
  loop
    upto := least(g.high, hi);
    exit when upto = hi;
    g := rangefence.settled_guard_at(upto + 1);
    exit when g.token > t or (g.lost and g.token = t);
  end loop;
  perform rangefence.set_guard(lo, upto, t);
  return array[0, lo, upto, t];
end $$;

-- Applies a write if its token is the guard, and its version is not below the record's (G4, G5).
-- A repeat writes the row again, so that its commit too waits for synchronous standbys.
create or replace function rangefence.write_one(p bigint, k bytea, v bigint, val bytea) returns bigint[]
language plpgsql as $$
declare
  g rangefence.guards := rangefence.guard_at(p);
  t bigint := v >> 24;
begin
  if t = 0 then
    return array[3, 0, 0, 0];
  elsif g.token = t and not g.lost then
    insert into rangefence.objects as o values (p, k, v, val)
      on conflict (pos, substr(key, 1, 256), sha256(key))
      do update set version = excluded.version, value = excluded.value
      where o.version <= excluded.version;
  else
    update rangefence.objects set version = v where pos = p and key = k and version = v;
  end if;
  if found then
    return array[0, 0, 0, 0];
  elsif t > g.token then
    return array[3, 0, 0, 0];
  end if;
  insert into rangefence.refused values (nextval('rangefence.refused_slot'), p, v)
    on conflict (slot) do update set pos = p, version = v;
  return array[case when g.lost then 2 else 1 end, g.low, g.high, g.token];
end $$;

create or replace procedure rangefence.install(
  lows bigint[], highs bigint[], tokens bigint[], inout outcomes bigint[] default '{}')
language plpgsql as $$
begin
  perform rangefence.unlock();
  perform pg_advisory_xact_lock(rangefence.lock_id());
  for i in 1 .. cardinality(lows) loop
    outcomes := outcomes || rangefence.install_one(lows[i], highs[i], tokens[i]);
  end loop;
  commit;
end $$;

-- The caller sorts by key, so that two batches cannot deadlock.
create or replace procedure rangefence.write(
  positions bigint[], keys bytea[], versions bigint[], vals bytea[],
  inout outcomes bigint[] default '{}')
language plpgsql as $$
declare
  w record;
begin
  perform rangefence.unlock();
  perform pg_advisory_xact_lock_shared(rangefence.lock_id());
  for w in select * from unnest(positions, keys, versions, vals) as u(p, k, v, val) loop
    outcomes := outcomes || rangefence.write_one(w.p, w.k, w.v, w.val);
  end loop;
  commit;
end $$;

-- Removes the tombstones that no write can get past any more, since a higher token is installed.
create or replace procedure rangefence.sweep(lows bigint[], highs bigint[], tokens bigint[])
language plpgsql as $$
begin
  for i in 1 .. cardinality(lows) loop
    loop
      perform rangefence.unlock();
      delete from rangefence.objects where ctid = any (array(
        select ctid from rangefence.objects
        where value is null and pos between lows[i] and highs[i] and version >> 24 < tokens[i]
        limit 1000 for update skip locked));
      exit when not found;
      commit;
    end loop;
  end loop;
  commit;
end $$;

-- For tests of guard loss.
create or replace procedure rangefence.drop_guards() language plpgsql as $$
begin
  perform rangefence.unlock();
  perform pg_advisory_xact_lock(rangefence.lock_id());
  delete from rangefence.guards;
  commit;
end $$;

-- Every read calls this, since a standby may lag behind an acknowledged write.
create or replace function rangefence.on_primary() returns boolean language plpgsql as $$
begin
  if pg_is_in_recovery() then
    raise exception 'this server is a standby';
  end if;
  return true;
end $$;
