-- What cache servers call to get leases and values (F5 to F7). Keys come without "sql/".

-- Why nothing is kept just now, or null.
create function trouble(state bigint, cluster bigint) returns text language plpgsql as $$
begin
  if cluster <> pg_sequence_last_value('served_cluster') then
    return 'the database serves another cluster';
  elsif state > 0 then
    return null;
  elsif state <> closed() then
    return 'a generation has just ended, and its leases are running out';
  elsif not exists (select from own_locks where objid = 1) then
    return 'no cache server is the relay';
  elsif exists (select from own_locks where objid = 2 and mode = 'ShareLock') then
    return 'a transaction with DDL or TRUNCATE is open';
  end if;
  return coalesce((select min(r.trouble) from relay r), 'the relay is about to open a generation');
end $$;

-- One row. The caller counts the lease from before it asked. A null cluster only looks.
create function lease(cluster bigint, out generation bigint, out names text[], out problems text[])
language plpgsql set search_path from current as $$
declare
  state bigint := state(); -- First: whatever changes after this closes it, and outwaits the lease.
  trouble text := trouble(state, cluster);
  found_shape bigint;
begin
  select digest(string_agg(s.shape, ' ' order by s.name)), coalesce(array_agg(s.name order by s.name), '{}'),
      coalesce(array_agg(coalesce(s.problem, trouble) order by s.name), '{}')
    into found_shape, names, problems from survey() s;
  generation := case when trouble is null then generation(state) else 0 end;
  if state > 0 and found_shape is distinct from pg_sequence_last_value('opened_on') then
    perform swap_state(state, -1 - random_bits()); -- As when somebody has dropped an event trigger.
    generation := 0;
    problems := array(select coalesce(p, 'the tables have changed') from unnest(problems) p);
  end if;
end $$;

-- A statement locks its tables before it takes its snapshot, or it could find a table empty that was
-- truncated and filled again. read() finds its tables too late for that, so this must come before it.
create function lock_tables(keys text[]) returns void language plpgsql set search_path from current as $$
declare
  f fronted;
begin
  if pg_is_in_recovery() or current_setting('transaction_isolation') <> 'read committed'
      or pg_current_xact_id_if_assigned() is not null then
    raise 'a read needs the primary, and a fresh transaction at read committed';
  end if;
  for f in select * from fronted where name in (select split_part(key, '/', 1) from unnest(keys) key) loop
    execute format('lock table %s in access share mode', table_of(f));
  end loop;
end $$;

-- For each key, the generation in which a value may be kept that a LATER statement reads, or 0.
create function probe(keys text[]) returns bigint[] language plpgsql set search_path from current as $$
declare
  generation bigint;
  keepable bigint[] := '{}';
  key text;
begin
  perform lock_tables(keys);
  begin
    generation := case when pg_try_advisory_xact_lock(1380339200, 16 + pg_backend_pid() % 8)
      then generation(state()) else 0 end;
    foreach key in array keys loop
      keepable := keepable
        || case when pg_try_advisory_xact_lock(intent(convert_to(key, 'UTF8'))) then generation else 0 end;
    end loop;
    raise sqlstate 'RF999';
  exception when sqlstate 'RF999' then
    return keepable;
  end;
end $$;

-- A key has one spelling, which is the one that a writer drops.
create function is_spelled(part text, kind text, is_last boolean) returns boolean language sql immutable
  return case kind
    when 'uuid' then part ~ '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' collate "C"
    when 'text' then is_last or part !~ '%(?!25|2F)' collate "C"
    else case when part ~ '^(0|-?[1-9][0-9]{0,18})$' collate "C"
      then part::numeric between -9223372036854775808 and 9223372036854775807 else false end end;

-- The values of a key's columns, or null if it is misspelled.
create function parts_of(key text, kinds text[]) returns text[] language plpgsql immutable as $$
declare
  pieces text[] := (string_to_array(key, '/'))[2:];
  last int := cardinality(kinds);
  parts text[] := pieces[:last - 1] || array_to_string(pieces[last:], '/');
begin
  if cardinality(pieces) < last then return null; end if;
  for n in 1 .. last loop
    if not is_spelled(parts[n], kinds[n], n = last) then return null; end if;
    if n < last then parts[n] := replace(replace(parts[n], '%2F', '/'), '%25', '%'); end if;
  end loop;
  return parts;
end $$;

-- Whether it belongs to the table under this snapshot. A query is planned by the latest catalog, and so
-- would show the rows of a partition that was attached after an earlier key had been read.
create function is_part(part oid, root regclass) returns boolean
language plpgsql stable set plan_cache_mode = force_generic_plan as $$
begin
  while part <> root loop
    part := (select min(inhparent) from pg_inherits where inhrelid = part);
  end loop;
  return part is not null;
end $$;

-- A row for each key, all of one snapshot. It stops after 16 MiB.
create function read(keys text[], out value text, out refusal text) returns setof record
language plpgsql stable set search_path from current set timezone = 'UTC' set datestyle = 'ISO'
set intervalstyle = 'iso_8601' set extra_float_digits = 1 set bytea_output = 'hex' as $$
declare
  f fronted;
  key text;
  parts text[];
  room bigint := 16777216;
begin
  foreach key in array keys loop
    if f.name is distinct from split_part(key, '/', 1) then f := named(split_part(key, '/', 1)); end if;
    parts := parts_of(key, f.key_kinds);
    value := null;
    refusal := null;
    if parts is null then
      refusal := format('the key must be sql/%s/%s (%s), with no leading zeros and a uuid in small letters',
        f.name, array_to_string(f.key_columns, '/'), array_to_string(f.key_kinds, ', '));
    else
      execute format('select %I($1)', 'rows_' || f.name) into value using parts;
      if octet_length(value) > 16777216 then
        value := null;
        refusal := 'the rows of the key are larger than 16 MiB';
      end if;
    end if;
    room := room - coalesce(octet_length(value), 0);
    exit when room < 0;
    return next;
  end loop;
end $$;
