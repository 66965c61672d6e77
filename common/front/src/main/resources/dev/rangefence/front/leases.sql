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

-- Aurora is reported to refuse these. Values that are not kept need neither.
create function log_problem() returns text language plpgsql as $$
begin
  perform pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn(), replicated();
  return null;
exception when object_not_in_prerequisite_state or feature_not_supported or insufficient_privilege then
  return 'the database hides the positions in its log: ' || sqlerrm;
end $$;

-- Why nothing is kept just now, or null.
create function trouble(sealed sealed_opening, cluster bigint) returns text language plpgsql as $$
begin
  if cluster <> coalesce(sealed.cluster, opened('cluster')) then
    return 'the database serves another cluster';
  elsif log_problem() is not null then
    return log_problem();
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

-- The version of each row of the catalog that a survey of these tables has read, or would read now.
create function versions(parts oid[], missing name[]) returns text
language plpgsql stable set enable_seqscan = off set jit = off as $$
begin
  return (select sha256(string_agg(xidsend(xmin), '')) from (
    select xmin from pg_namespace
    union all select xmin from pg_enum
    union all select xmin from pg_proc where proname >= 'changed_' and proname < 'changed`'
    union all select xmin from pg_proc where proname >= 'definition_' and proname < 'definition`'
    union all select xmin from pg_class where oid = any (parts)
    union all select xmin from pg_class where relname = any (missing)
    union all select xmin from pg_inherits where inhparent = any (parts)
    union all select xmin from pg_inherits where inhrelid = any (parts)
    union all select xmin from pg_attribute where attrelid = any (parts) and attnum > 0
    union all select xmin from pg_trigger where tgrelid = any (parts)) every_row);
end $$;

-- What survey() gives under the caller's snapshot. It takes about a millisecond for each name, so the session
-- keeps the last one in its settings, for as long as nothing has committed, or those versions are the same.
create function kept_survey(out shape bigint, out names text[], out problems text[]) language plpgsql stable as $$
declare
  guards constant text := concat(has_flush(), guard_problem());
  snapshot constant text := pg_current_snapshot();
  kept text[] := nullif(current_setting('rangefence_front.survey', true), '');
  parts oid[];
  missing name[];
begin
  if kept[1] = guards and current_setting('rangefence_front.surveyed_at', true) = snapshot then
    null;
  elsif (kept[1] = guards and kept[2] = versions(kept[3]::oid[], kept[4]::name[])) is not true then
    select coalesce(array_agg(part), '{}'), coalesce(array_agg(f.table_name) filter (where part is null), '{}')
      into parts, missing from fronted f left join lateral tree(f) part on true;
    select array[guards, versions(parts, missing), parts::text, missing::text,
        digest(string_agg(s.shape, ' ' order by s.name))::text, coalesce(array_agg(s.name order by s.name), '{}')::text,
        coalesce(array_agg(s.problem order by s.name), '{}')::text]
      into kept from survey() s;
    perform set_config('rangefence_front.survey', kept::text, false);
  end if;
  perform set_config('rangefence_front.surveyed_at', snapshot, false);
  shape := kept[5];
  names := kept[6];
  problems := kept[7];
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
  select s.shape, s.names, array_replace(s.problems, null, trouble) into found_shape, names, problems from kept_survey() s;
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
    generation := state();
    generation := generation(generation); -- With a volatile argument, it would be planned at each call.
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
