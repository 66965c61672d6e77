-- What cache servers call to get values (F5, F6). Keys come without "sql/".

-- A read starts again if DDL commits during it. So it first waits for DDL that is under way, and has later
-- DDL wait, as a query does. Locks on all partitions could fill the database's table of locks.
create function hold_tables(keys text[]) returns void language plpgsql set search_path from current as $$
declare
  name text;
begin
  for name in select distinct split_part(key, '/', 1) from unnest(keys) key order by 1 loop
    execute format('lock table only %s in access share mode', table_of(named(name)));
  end loop;
end $$;

-- Servers call it before read(), since they also read through format 1, which needs that.
create function lock_tables(keys text[]) returns void language sql as '';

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

-- An expression for a column's JSON, under a spelling_of() its type. Many parsers round a number to 53 bits, so that
-- two ids become one. So a bigint or a numeric is a string, also in an array. An enum's owner may define casts for it,
-- which to_json would call and concat does not.
create function value_expression(part name, spelling text) returns text language sql immutable
  return format(case spelling
    when 'big' then $e$regexp_replace(to_json(t.%1$I)::text, '-?[0-9][0-9.]*', E'"\\&"', 'g')::json$e$
    when 'label' then 'to_json(case when num_nulls(t.%1$I) = 0 then concat(t.%1$I) end)'
    when 'labels' then 'to_json(case when num_nulls(t.%1$I) = 0 then concat(t.%1$I)::text[] end)'
    else 'to_json(t.%1$I)' end, part);

-- Makes the function that gives the value of one key's parts, from the rows of these tables alone.
-- It is told the value's spellings each time, since a migration may change a type.
-- It is told their columns too, since a snapshot shows a new definition before the session hears of its reader.
-- A plan for every key would lock every partition's indexes.
create function define_reader(f fronted) returns void language plpgsql as $$
begin
  perform run_ddl(format('create or replace function rangefence_front.%I(
        pg_catalog.text[], pg_catalog.oid[], pg_catalog.text[], pg_catalog.name[])
      returns pg_catalog.text language plpgsql stable
      set plan_cache_mode = %s as %L',
    'rows_' || f.name,
    case (select relkind from pg_class where oid = to_regclass(table_of(f)))
      when 'p' then 'force_custom_plan' else 'force_generic_plan' end,
    format($body$
      begin
        if $4 <> %L then raise serialization_failure using message = %L; end if;
        return (select '[' || coalesce(string_agg(item, ',' order by item collate "C"), '') || ']'
          from (select to_json(r.*)::text item
            from (select %s from %s t where %s and array_position($2, t.tableoid) is not null) r) items);
      end $body$,
      f.value_columns, format('the columns of %s changed during the read', f.name),
      (select string_agg(format('case $3[%s] when ''big'' then %s when ''label'' then %s when ''labels'' then %s else %s end as %I',
          n, value_expression(part, 'big'), value_expression(part, 'label'), value_expression(part, 'labels'),
          value_expression(part, 'plain'), part), ', ' order by n)
        from unnest(f.value_columns) with ordinality u(part, n)),
      table_of(f),
      (select string_agg(format('t.%I = $1[%s]::%s', part, n, f.key_kinds[n]), ' and ')
        from unnest(f.key_columns) with ordinality u(part, n)))));
end $$;

-- What a name stands for under the caller's snapshot: the table, and then all whose rows a query of it shows.
-- The stamp has the version of each row of the catalog that this rests on, so no change brings it back.
create function layout(f fronted, out tables oid[], out stamp text, out spellings text[], out problem text)
language plpgsql stable set plan_cache_mode = force_generic_plan set enable_seqscan = off as $$
begin
  with recursive part(oid, link, is_child) as (
    select c.oid, n.xmin::text, false from pg_class c join pg_namespace n on n.oid = c.relnamespace
      where n.nspname = f.schema_name and c.relname = f.table_name
    union all
    select i.inhrelid, i.xmin::text, true from part join pg_inherits i on i.inhparent = part.oid
      where not i.inhdetachpending)
  select array_agg(part.oid order by is_child), string_agg(concat_ws(' ', part.oid, link, c.made), ' ' order by part),
      min(format('%s is not an ordinary table', part.oid::regclass)) filter (where c.relkind not in ('r', 'p'))
    into tables, stamp, problem
    from part, lateral (select xmin made, relkind from pg_class where oid = part.oid offset 0) c;
  -- The query would take t.count for count(t) once that column is gone, and would cast a key to its new type.
  select concat_ws(' ', f, stamp, string_agg(concat_ws(' ', a.xmin, labels(a.atttypid)), ' ' order by n)),
      array_agg(spelling_of(a.atttypid) order by n) filter (where n > cardinality(f.key_columns)),
      coalesce(problem, min(case
        when tables is null then format('table %s does not exist', table_of(f))
        when a.attname is null then format('column %I does not exist', wanted)
        when n <= cardinality(f.key_kinds) and kind_of(a.atttypid, a.attcollation) is distinct from f.key_kinds[n]
          then format('key column %I now has type %s', wanted, a.atttypid::regtype) end))
    into stamp, spellings, problem
    from unnest(f.key_columns || f.value_columns) with ordinality u(wanted, n)
    left join pg_attribute a on a.attrelid = tables[1] and a.attname = wanted;
end $$;

-- Whether the session's cache of the catalog, which spells a value's labels, has those of the caller's snapshot.
-- The table names each type, whose own schema may be closed to this role. coalesce() strips a domain.
create function knows_labels(f fronted, root oid, spellings text[]) returns boolean language plpgsql stable as $$
declare
  part record;
  cached text[];
begin
  for part in select attname, (leaf_of(atttypid)).leaf, spelling
      from unnest(f.value_columns, spellings) u(wanted, spelling)
      join pg_attribute on attrelid = root and attname = wanted where spelling in ('label', 'labels') loop
    execute format('select concat(enum_range(coalesce((null::%s).%I%s, null)))::text[]',
      table_of(f), part.attname, case part.spelling when 'labels' then '[1]' end) into cached;
    if cached <> array(select enumlabel::text from pg_enum where enumtypid = part.leaf order by enumsortorder) then
      return false;
    end if;
  end loop;
  return true;
end $$;

-- What read() returns, all under the caller's snapshot, with the stamp of each name's layout.
create function read_once(keys text[], out texts text[], out refusals text[], out stamps jsonb)
language plpgsql stable set search_path from current as $$
declare
  f fronted;
  asked record;
  seen record;
  pair text[];
  place int;
  parts text[];
  value text;
  room bigint := 16777216;
begin
  texts := array_fill(null::text, array[cardinality(keys)]);
  refusals := texts;
  stamps := '{}';
  for asked in select split_part(key, '/', 1) as name, array_agg(array[n::text, key] order by n) places
      from unnest(keys) with ordinality u(key, n) group by 1 order by 1 loop
    f := named(asked.name);
    seen := layout(f);
    if seen.problem is not null then raise '%', seen.problem; end if;
    stamps[f.name] := to_jsonb(seen.stamp);
    -- A query is planned by the session's cache of the catalog, which hears of a commit after snapshots show
    -- it. Whoever attached a partition holds its lock until then, and pg_relation_size waits for that lock.
    -- A schema or a label is renamed with no lock.
    perform pg_relation_size(part, 'init') from unnest(seen.tables) part;
    if (case when to_regclass(table_of(f)) is distinct from seen.tables[1] then true
        when seen.spellings && '{label,labels}' then not knows_labels(f, seen.tables[1], seen.spellings) end) then
      raise serialization_failure using message = format('%s changed during the read', table_of(f));
    end if;
    foreach pair slice 1 in array asked.places loop
      place := pair[1];
      parts := parts_of(pair[2], f.key_kinds);
      if parts is null then
        refusals[place] := format('the key must be sql/%s/%s (%s), with no leading zeros and a uuid in small letters',
          f.name, array_to_string(f.key_columns, '/'), array_to_string(f.key_kinds, ', '));
        continue;
      end if;
      execute format('select %I($1, $2, $3, $4)', 'rows_' || f.name) into value
        using parts, seen.tables, seen.spellings, f.value_columns;
      if octet_length(value) > 16777216 then
        refusals[place] := 'the rows of the key are larger than 16 MiB';
        continue;
      end if;
      room := room - octet_length(value);
      if room < 0 then return; end if;
      texts[place] := value;
    end loop;
  end loop;
end $$;

-- A row for each key, all of one snapshot. Past 16 MiB it leaves rows out: of one table's keys, the last.
--
-- Rows follow the snapshot, but names, partitions and files follow the latest catalog. So the rows count
-- only if a later snapshot shows the same layouts. No plan may trust a constraint, which may be newer than the rows.
create function read(keys text[], out value text, out refusal text) returns setof record
language plpgsql set search_path from current set row_security = off set gin_fuzzy_search_limit = 0 set jit = off
set timezone = 'UTC' set datestyle = 'ISO' set intervalstyle = 'iso_8601' set extra_float_digits = 1
set bytea_output = 'hex' set constraint_exclusion = off as $$
declare
  once record;
  changed text;
begin
  if pg_is_in_recovery() or current_setting('transaction_isolation') <> 'read committed'
      or pg_current_xact_id_if_assigned() is not null and tally('flushes') = 0 then
    raise invalid_parameter_value using message = 'a read needs the primary, and a fresh transaction at read committed';
  end if;
  -- The locks go before any row is sent, since a server that is paused takes none.
  begin
    perform hold_tables(keys);
    once := read_once(keys);
    changed := (select min(table_of(named(s.name))) from jsonb_each_text(once.stamps) s(name, stamp)
      where (layout(named(s.name))).stamp <> s.stamp);
    raise sqlstate 'RF999';
  exception when sqlstate 'RF999' then null;
  end;
  if changed is not null then
    raise serialization_failure using message = format('%s changed during the read', changed);
  end if;
  return query select * from unnest(once.texts, once.refusals) u where not u is null;
end $$;
