-- How cache servers read an ordinary table for about the price of a SELECT (F6).
--
-- A shortcut is a query that a session prepares. PostgreSQL locks its table before it takes the snapshot, and
-- plans it anew after any change to the table or to a function that it names. So the layout is proven once for
-- each plan. Only two changes need no lock that excludes it, and each run looks for those under its own snapshot.
-- An enum's labels change with no lock too, and only a later snapshot can tell. So a value with one has no shortcut.

-- Null if its value has an enum, or the name stands for anything but one ordinary table,
-- as this session's cache of the catalog does too.
create function plain_stamp(f fronted) returns text language plpgsql stable as $$
declare
  seen record := layout(f);
begin
  if seen.spellings && '{label,labels}' then return null; end if;
  if seen.problem is null and seen.tables = array[to_regclass(table_of(f))::oid] then return seen.stamp; end if;
  return null;
end $$;

-- It is volatile to get a new snapshot, since the planner's may be older than the table's lock.
create function has_stamp(wanted text, stamp text) returns boolean language plpgsql set search_path from current as $$
begin
  return plain_stamp(named(wanted)) is not distinct from stamp;
end $$;

-- It claims to be immutable, so that the planner calls it, and no run does.
create function is_planned_on(wanted text, stamp text) returns boolean language plpgsql immutable as $$
begin
  return rangefence_front.has_stamp(wanted, stamp);
end $$;

-- The query takes a number of bytes, and for each column of the key an array of texts. It gives each row as its
-- key's place in those and its JSON, between bytes of 1. It gives a question mark if that is longer,
-- and null if the layout has changed, or if read() would refuse the session. Nor does it answer in a session that
-- lacks read()'s settings, which are taken on together with its search path.
-- No row is returned for a name that has no shortcut.
create function shortcut(wanted text, out query text, out kinds text[]) returns setof record
language plpgsql stable set search_path from current as $$
declare
  f fronted := named(wanted);
  stamp text;
  part record;
begin
  select c.oid, c.relnamespace, n.xmin as schema_version into part
    from pg_namespace n join pg_class c on c.relnamespace = n.oid
    where n.nspname = f.schema_name and c.relname = f.table_name and c.relkind = 'r';
  if found then stamp := plain_stamp(f); end if;
  if stamp is null then return; end if;
  kinds := f.key_kinds;
  select format($query$
      select case when rangefence_front.is_planned_on(%L, %L)
          and (true or rangefence_front.%I() is null)
          and current_setting('transaction_isolation') = 'read committed' and not pg_is_in_recovery()
          and current_setting('search_path') = %L
          and (select xmin from pg_namespace where oid = %L) = %L
          and not exists (select from pg_inherits where inhparent = %L)
        then case when octet_length(items) <= ? then items else '?' end end
      from (select coalesce(string_agg(k.n::text || to_json(r.*)::text, chr(1)), '') items
        from unnest(%s) with ordinality k(%s, n), lateral (select %s from only %s t where %s offset 0) r) whole
      $query$,
      f.name, stamp, 'definition_' || f.name, current_setting('search_path'),
      part.relnamespace, part.schema_version, part.oid,
      string_agg('?::text[]', ', '), string_agg('p' || n, ', ' order by n),
      (select string_agg(case
          when atttypid = 'int8'::regtype then format('t.%I::text', attname)
          when spelling_of(atttypid) = 'plain' then format('t.%I', attname)
          else format('%s as %I', value_expression(attname, spelling_of(atttypid)), attname) end, ', ' order by v.n)
        from unnest(f.value_columns) with ordinality v(wanted_column, n)
        join pg_attribute on attrelid = part.oid and attname = wanted_column),
      table_of(f), string_agg(format('t.%I = k.p%s::%s', key_column, n, kinds[n]), ' and '))
    into query from unnest(f.key_columns) with ordinality u(key_column, n);
  return next;
end $$;
