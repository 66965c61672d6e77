-- Which tables are fronted, and whether their values may be kept. The event triggers have a copy of this file.
--
-- Tables and columns are known by name, as a query knows them. Nothing here depends on them in
-- PostgreSQL's sense, so no migration fails because of it.
--
-- Each name's definition is JSON in the text of a function. So it travels with the triggers, in a dump of
-- the schema, and neither a publication nor a dump of the data has it.
create view fronted as select definition.*
  from (select prosrc from pg_proc p join pg_namespace n on n.oid = p.pronamespace
      where nspname = 'rangefence_front' and proname >= 'definition_' and proname < 'definition`' offset 0) p,
    json_to_record(substr(prosrc, 3)::json) definition(name text, schema_name name, table_name name,
      key_columns name[], key_kinds text[], value_columns name[], paused boolean);

create function table_of(f fronted) returns text language sql stable
  return format('%I.%I', f.schema_name, f.table_name);

-- A table and its partitions. Unlike pg_partition_tree, it locks none of them.
-- An old snapshot can show two versions of one row of the catalog: its own, and this transaction's.
create function tree(root oid) returns setof oid language sql stable
begin atomic
  with recursive part(oid) as (
    select root where root is not null
    union all
    select unnest(array(select inhrelid from pg_inherits where inhparent = part.oid)) from part
      where (select bool_or(relhassubclass) from pg_class c where c.oid = part.oid))
  select oid from part;
end;

create function tree(f fronted) returns setof oid language sql stable
begin atomic
  select tree(c.oid) from pg_class c join pg_namespace n on n.oid = c.relnamespace
    where n.nspname = f.schema_name and c.relname = f.table_name;
end;

-- The type that a key's part is read as, or null if equal values could be spelled in two ways.
create function kind_of(type oid, collated oid) returns text language sql stable
  return case
    when type in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then 'bigint'
    when type = 'uuid'::regtype then 'uuid'
    when type in ('text'::regtype, 'varchar'::regtype)
      and (select collisdeterministic from pg_collation where oid = collated) then 'text' end;

-- What is left of a type without its domains and arrays, and how many arrays those were.
create function leaf_of(type oid, out leaf oid, out arrays int) language plpgsql stable as $$
declare
  t record;
begin
  leaf := type;
  arrays := 0;
  loop
    select typbasetype, typelem, typlen into t from pg_type where oid = leaf;
    if t.typbasetype <> 0 then
      leaf := t.typbasetype;
    elsif t.typelem <> 0 and t.typlen = -1 then
      leaf := t.typelem;
      arrays := arrays + 1;
    else
      return;
    end if;
  end loop;
end $$;

-- How a value's JSON is made. It is null unless that follows from the row and from labels(). A temporary type
-- changes, and goes, unseen by the event triggers.
create function spelling_of(type oid) returns text language plpgsql stable as $$
declare
  t record := leaf_of(type);
begin
  if t.leaf = any ('{int8,numeric}'::regtype[]::oid[]) then
    return 'big';
  elsif t.leaf = any ('{bool,int2,int4,float4,float8,text,varchar,bpchar,name,bytea,uuid,json,jsonb,xml,date,
      time,timetz,timestamp,timestamptz,interval,inet,cidr,macaddr,bit,varbit,int4range,int8range,
      numrange,daterange,tsrange,tstzrange}'::regtype[]::oid[]) then
    return 'plain';
  end if;
  return (select case t.arrays when 0 then 'label' when 1 then 'labels' end
    from pg_type y join pg_namespace n on n.oid = typnamespace
    where y.oid = t.leaf and typtype = 'e' and not starts_with(nspname, 'pg_temp_') limit 1);
end $$;

-- The versions of a type's labels, which change with no write to a table. No built-in type has any.
create function labels(type oid) returns text language plpgsql stable strict as $$
declare
  leaf oid := case when type >= 16384 then (leaf_of(type)).leaf end;
begin
  if leaf is null then return null; end if;
  return (select string_agg(xmin::text, ' ' order by oid) from pg_enum where enumtypid = leaf);
end $$;

create function has_event_triggers() returns boolean language sql stable
  return 3 = (select count(*)
    from pg_event_trigger join pg_proc p on p.oid = evtfoid join pg_namespace n on n.oid = pronamespace
    where evtenabled = 'A' and evttags is null and nspname = 'rangefence_guard'
      and (evtevent, proname) in
        (('ddl_command_start', 'before_ddl'), ('sql_drop', 'after_drop'), ('ddl_command_end', 'after_ddl')));

-- Why DDL could go unseen, or null.
create function guard_problem() returns text language sql stable
  return case
    when not has_event_triggers() then 'an event trigger is missing or disabled'
    when not current_setting('event_triggers', true)::boolean
      or exists (select from pg_db_role_setting, unnest(setconfig) setting
        where setdatabase in (0, (select oid from pg_database where datname = current_database()))
          and starts_with(setting, 'event_triggers='))
      then 'event_triggers is off for the server, or is set for the database or a role' end;

create function has_flush() returns boolean language sql stable
  return exists (select from pg_trigger where tgrelid = to_regclass('rangefence_front.last_word')
    and tgfoid = to_regproc('rangefence_front.flush') and tgenabled = 'A');

create function trigger_name(f fronted, kind text) returns name language sql stable
  return 'rangefence_' || kind || '_' || f.name;
create function trigger_function(f fronted) returns oid language sql stable
  return to_regproc('rangefence_front.' || quote_ident('changed_' || f.name));

-- The parts that lack one of the two triggers, as arm() makes them.
create function unarmed(f fronted, parts oid[]) returns setof oid language sql stable
begin atomic
  select unnest(parts)
  except
  select tgrelid from pg_trigger where tgrelid = any (parts) and tgfoid = (select trigger_function(f))
    and (tgtype = 62 or tgtype = 29 and tgname = trigger_name(f, 'row')) and not tgdeferrable
    and starts_with(tgname, 'rangefence_') and tgenabled = 'A' and tgqual is null and cardinality(tgattr) = 0
    group by tgrelid having min(tgtype) <> max(tgtype);
end;

-- The trigger for statements, which closes the generation for TRUNCATE, and has every write wait for the release (F14).
-- It stays on while the table is paused. A part that has one keeps its name, also if that is only for TRUNCATE.
create function arm_truncate(f fronted, part regclass, kind text) returns void language plpgsql as $$
declare
  called name := coalesce(
    (select min(tgname::text) from pg_trigger where tgrelid = part and tgfoid = trigger_function(f) and tgtype in (34, 62)
      and starts_with(tgname, 'rangefence_')),
    trigger_name(f, kind));
begin
  perform run_ddl(format('create or replace trigger %I before insert or update or delete or truncate on %s
    execute function rangefence_front.%I()',
    called, part, 'changed_' || f.name));
  perform run_ddl(format('alter table only %s enable always trigger %I', part, called));
end $$;

-- Makes or mends the triggers. Its lock waits for the transactions that wrote without them.
create function arm(f fronted) returns void language plpgsql as $$
declare
  former regclass;
begin
  execute format('lock table %s in share row exclusive mode', table_of(f));
  -- A table that had the name before may be a partition by now, and its trigger would be in the way.
  -- So would the deferred trigger that a table's dump from 0.4.0 brings.
  for former in select tgrelid from pg_trigger join pg_class c on c.oid = tgrelid
      where tgname = trigger_name(f, 'row') and tgparentid = 0 and (tgrelid <> table_of(f)::regclass or tgdeferrable)
        and pg_has_role(relowner, 'usage') loop
    perform run_ddl(format('drop trigger %I on %s', trigger_name(f, 'row'), former));
  end loop;
  perform run_ddl(format('create or replace trigger %I after insert or update or delete on %s
    for each row execute function rangefence_front.%I()', trigger_name(f, 'row'), table_of(f), 'changed_' || f.name));
  perform arm_truncate(f, part, 'truncate') from unnest(array(select tree(f))) part;
  perform run_ddl(format('alter table %s %s trigger %I',
    table_of(f), case when f.paused then 'disable' else 'enable always' end, trigger_name(f, 'row')));
end $$;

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
          case when spelling_of(a.atttypid) is null
            then 'column %I has type %s, which is not a plain built-in type, an enum, or a domain or array of one' end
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
  has_flush constant boolean := has_flush();
  guard_problem constant text := guard_problem();
begin
  for f in select * from fronted order by 1 loop
    name := f.name;
    parts := array(select tree(f));
    problem := case
      when f.paused then 'it is paused'
      when exists (select from pg_class where oid = any (parts) and relpersistence = 'u')
        then 'it is unlogged, so a crash would empty it'
      when not has_flush then 'the trigger on rangefence_front.last_word is missing or disabled'
      else coalesce(guard_problem, unfitness(f), (
        select min(format('a trigger on %s is missing or disabled', part::regclass)) from unarmed(f, parts) part)) end;
    shape := case when problem is null then (
      select string_agg(concat_ws(' ', f.name, part,
        (select xmin from pg_inherits where inhrelid = part),
        (select string_agg(concat_ws(' ', xmin, labels(atttypid)), ' ' order by attnum) from pg_attribute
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
