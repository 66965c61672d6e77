-- What cache servers call to learn whether they may keep values (F5, F7).

-- The open generation. There is none once a closing, a restore or a crash has touched the state.
create view sealed_opening as select o.* from opened_here o join state s on s.last_value = o.state where log_cnt > 0;

create function is_open_for(served bigint) returns boolean language plpgsql as $$
begin
  return exists (select from sealed_opening where cluster = served);
end $$;

-- What cache servers call the generation, or 0 if none is open.
create function generation(state bigint) returns bigint language sql stable
  return case when state > 0 then (state # instance()) | 4611686018427387904 else 0 end;

-- How much of the log every standby that streams has on its disk. It is null if that cannot be seen.
create function replicated() returns bigint language plpgsql as $$
begin
  if not exists (select from pg_stat_get_wal_senders()) then return 9223372036854775807; end if;
  if may_call_guard('standbys_position') then return rangefence_guard.standbys_position(); end if;
  return null;
end $$;

-- Why nothing is kept just now, or null.
create function trouble(sealed sealed_opening, cluster bigint) returns text language plpgsql as $$
begin
  if cluster <> coalesce(sealed.cluster, opened('cluster')) then
    return 'the database serves another cluster';
  elsif replicated() is null then
    return 'the standbys cannot be seen, so a superuser must run ''rangefence front setup'' again';
  elsif sealed.state is not null then
    return null;
  elsif state() <> closed() then
    return 'a generation has just ended, and its leases are running out';
  elsif relay_pid() is null then
    return 'no cache server is the relay';
  elsif exists (select from pg_locks where relation = 'open_ddl'::regclass and mode = 'RowExclusiveLock') then
    return 'a transaction with DDL or TRUNCATE is open';
  elsif secret() is null then
    return 'a transaction that wrote before a crash or a restore is still open or prepared';
  end if;
  return coalesce((select min(r.trouble) from relay r where pid = relay_pid()),
    'the relay is about to open a generation');
end $$;

-- The generation on which a lease may be given now, or null.
create function leasable(only_looks boolean) returns sealed_opening language plpgsql set lock_timeout = '500ms' as $$
declare
  sealed sealed_opening;
begin
  lock table lease_lock in share update exclusive mode;
  sealed := (select o from sealed_opening o limit 1);
  if sealed.tripwire <> pg_relation_filenode('tripwire') then
    if state() = sealed.state then perform setval('state', 0); end if;
    sealed := null;
  elsif sealed.state is not null and not only_looks then
    perform stamp_lease();
  end if;
  raise sqlstate 'RF999';
exception when sqlstate 'RF999' or lock_not_available then
  return sealed;
end $$;

-- One row. The caller counts the lease from before it asked. A null cluster only looks.
create function lease(cluster bigint, out generation bigint, out names text[], out problems text[])
language plpgsql set search_path from current as $$
declare
  -- First: whatever changes after this closes it, and outwaits the lease.
  sealed sealed_opening := leasable(only_looks => cluster is null);
  trouble text := trouble(sealed, cluster);
  found_shape bigint;
begin
  select digest(string_agg(s.shape, ' ' order by s.name)), coalesce(array_agg(s.name order by s.name), '{}'),
      coalesce(array_agg(coalesce(s.problem, trouble) order by s.name), '{}')
    into found_shape, names, problems from survey() s;
  generation := case when trouble is null then generation(sealed.state) else 0 end;
  if found_shape <> sealed.shape then
    -- As when somebody has dropped an event trigger. This starts a closing.
    if state() = sealed.state then perform setval('state', 0); end if;
    generation := 0;
    problems := array(select coalesce(p, 'the tables have changed') from unnest(problems) p);
  end if;
end $$;

-- Where the log's last record ends. The position of the next may be past the header of an empty page.
create function inserted() returns bigint language plpgsql as $$
declare
  place bigint := pg_current_wal_insert_lsn() - '0/0';
begin
  return place - case when place % pg_size_bytes(current_setting('wal_segment_size')) = 40 then 40
    when place % current_setting('wal_block_size')::int = 24 then 24 else 0 end;
end $$;

-- Has this transaction's commit flush the log, and says whether it will. It cannot in a read-only database.
create function flush_at_commit() returns boolean language plpgsql as $$
begin
  set local rangefence_front.flushes = 1;
  set local synchronous_commit = local;
  perform setval('flusher', 1);
  return true;
exception when others then
  return false;
end $$;

-- For each key, the generation in which a value may be kept that a LATER statement reads, or 0.
-- The commits that made such a value are in the log before the position "written". Any writer may turn
-- synchronous_commit off after the last of our code has run, so the primary's own disk counts as a standby.
-- The result holds once the caller's transaction has committed.
create function probe(keys text[], out keepable bigint[], out written bigint, out replicated bigint)
language plpgsql set search_path from current as $$
declare
  generation bigint;
  secret bigint;
  flushed bigint;
begin
  keepable := array_fill(0, array[cardinality(keys)]);
  begin
    lock table all_keys in share mode nowait;
    generation := generation(state());
    secret := secret();
    for n in 1 .. cardinality(keys) loop
      if pg_try_advisory_xact_lock(intent(convert_to(keys[n], 'UTF8'), secret)) then keepable[n] := generation; end if;
    end loop;
    raise sqlstate 'RF999';
  exception when sqlstate 'RF999' or lock_not_available then
    written := inserted();
    flushed := pg_current_wal_flush_lsn() - '0/0';
    if flushed < written and 0 <> any (keepable) then
      if flush_at_commit() then flushed := written; end if;
    end if;
    replicated := least(coalesce(replicated(), 0), flushed);
  end;
end $$;
