-- Which tables are fronted, and whether their values may be kept.
--
-- Tables and columns are known by name, as a query knows them. Nothing here depends on them in
-- PostgreSQL's sense, so no migration fails because of it.
create table fronted(
  name text primary key check (name ~ '^[a-z][a-z0-9_]{0,39}$' collate "C"),
  schema_name name not null,
  table_name name not null,
  key_columns name[] not null,
  key_kinds text[] not null,
  value_columns name[] not null,
  paused boolean not null default false);

create function table_of(f fronted) returns text language sql stable
  return format('%I.%I', f.schema_name, f.table_name);

-- The table and its partitions. Unlike pg_partition_tree, it locks none of them.
create function tree(f fronted) returns setof oid language sql stable
begin atomic
  with recursive part(oid) as (
    select c.oid from pg_class c join pg_namespace n on n.oid = c.relnamespace
      where n.nspname = f.schema_name and c.relname = f.table_name
    union all
    select i.inhrelid from part join pg_inherits i on i.inhparent = part.oid)
  select oid from part;
end;

-- The type that a key's part is read as, or null if equal values could be spelled in two ways.
create function kind_of(type oid, collated oid) returns text language sql stable
  return case
    when type in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then 'bigint'
    when type = 'uuid'::regtype then 'uuid'
    when type in ('text'::regtype, 'varchar'::regtype)
      and (select collisdeterministic from pg_collation where oid = collated) then 'text' end;

-- Whether a value's JSON follows from the row alone. An enum's label, say, changes with no write.
create function is_plain(type oid) returns boolean language sql stable
  return exists (select from pg_type t where type in (t.oid, t.typarray) and t.oid = any (
    '{bool,int2,int4,int8,float4,float8,numeric,text,varchar,bpchar,name,bytea,uuid,json,jsonb,xml,date,
      time,timetz,timestamp,timestamptz,interval,inet,cidr,macaddr,bit,varbit,int4range,int8range,
      numrange,daterange,tsrange,tstzrange}'::regtype[]::oid[]));

create function has_event_triggers() returns boolean language sql stable
  return 2 = (select count(*) from pg_event_trigger
    where evtenabled = 'A' and evttags is null and (evtevent, evtfoid) in (
      ('ddl_command_start', to_regproc('rangefence_guard.before_ddl')),
      ('ddl_command_end', to_regproc('rangefence_guard.after_ddl'))));

create function is_armed(f fronted, part oid, kind text) returns boolean language sql stable
  return exists (select from pg_trigger where tgrelid = part and tgenabled = 'A'
    and tgname = ('rangefence_' || kind || '_' || f.name)::name
    and tgfoid in (select p.oid from pg_proc p join pg_namespace n on n.oid = p.pronamespace
      where n.nspname = 'rangefence_front' and p.proname = ('changed_' || f.name)::name));

-- Why the table cannot be fronted as it is, or null.
create function unfitness(f fronted) returns text
language plpgsql stable set plan_cache_mode = force_generic_plan as $$
declare
  parts oid[] := array(select tree(f));
begin
  if parts = '{}' then return format('there is no table %s', table_of(f)); end if;
  return coalesce(
    (select min(format(case
        when c.relkind not in ('r', 'p') or c.relpersistence = 't' then '%s is not an ordinary table'
        when c.relrowsecurity then '%s has row security'
        when i.inhrelid is not null and not c.relispartition then '%s inherits from another table'
        when i.inhrelid = parts[1] then '%s is a partition, so front its parent'
        when i.inhdetachpending then '%s is being detached' end, c.oid::regclass))
      from pg_class c left join pg_inherits i on i.inhrelid = c.oid where c.oid = any (parts)),
    (select min(format(case
        when a.attname is null then 'there is no column %I'
        when a.attgenerated = 'v' then 'column %I is virtual, so no trigger sees it'
        when n > cardinality(f.key_columns) then
          case when not is_plain(a.atttypid) then 'column %I has type %s, which is not a plain built-in type' end
        when kind_of(a.atttypid, a.attcollation) is null then
          'key column %I has type %s, and is no integer, uuid, or text with a deterministic collation'
        when kind_of(a.atttypid, a.attcollation) <> f.key_kinds[n] then 'key column %I now has type %s' end,
        wanted, a.atttypid::regtype))
      from unnest(f.key_columns || f.value_columns) with ordinality u(wanted, n)
      left join pg_attribute a on a.attrelid = parts[1] and a.attname = wanted and a.attnum > 0));
end $$;

-- For each name, why its values may not be kept. If they may, a text that changes with any DDL that
-- could change one, or let a write pass unseen. Other columns and indexes are no part of it.
create function survey(out name text, out problem text, out shape text) returns setof record
language plpgsql stable set plan_cache_mode = force_generic_plan set jit = off as $$
declare
  f fronted;
  parts oid[];
begin
  for f in select * from fronted order by 1 loop
    name := f.name;
    parts := array(select tree(f));
    problem := case
      when f.paused then 'it is paused'
      when not has_event_triggers() then 'an event trigger is missing or disabled'
      else coalesce(unfitness(f), (
        select min(format('a trigger on %s is missing or disabled', part::regclass)) from unnest(parts) part
        where not (is_armed(f, part, 'row') and is_armed(f, part, 'truncate')))) end;
    shape := case when problem is null then (
      select string_agg(concat_ws(' ', f.name, part,
        (select xmin from pg_inherits where inhrelid = part),
        (select string_agg(xmin::text, ' ' order by attnum) from pg_attribute
          where attrelid = part and attname = any (f.key_columns || f.value_columns)),
        (select string_agg(xmin::text, ' ' order by tgname) from pg_trigger
          where tgrelid = part and starts_with(tgname, 'rangefence_'))), ' ' order by part)
      from unnest(parts) part) end;
    return next;
  end loop;
end $$;

create function digest(shapes text) returns bigint language sql immutable
  return hashtextextended(coalesce(shapes, ''), 0);
create function shape() returns bigint language sql stable
  return (select digest(string_agg(shape, ' ' order by name)) from survey());
