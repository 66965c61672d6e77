-- Lets one role front its tables with Rangefence. Run it as a superuser, in the tables' database.
-- Run again, it makes all of Rangefence's objects anew, and keeps the fronted names.
do $setup$
-- Each type and function here has its schema, since the database's owner may have chosen the search path.
declare
  fronting constant pg_catalog.text := %s;
  admin constant pg_catalog.text := pg_catalog.current_setting('role');
  usual_path constant pg_catalog.text := pg_catalog.current_setting('search_path');
  under_usual_path constant pg_catalog.text :=
    'select set_config(''search_path'', %%L, true); %%s; set local search_path = pg_catalog, pg_temp';
  pathless pg_catalog.text[];
  step pg_catalog.text;
  former pg_catalog.name;
  guardian pg_catalog.name;
  definitions pg_catalog.json[] := '{}';
  tables pg_catalog.text;
  changes_hands boolean;
  dumpers pg_catalog.text;
  were_armed pg_catalog.oid[];
  spares pg_catalog.json[];
  spare pg_catalog.record;
  keeper pg_catalog.name;
  event pg_catalog.text;
  found_format int;
  has_old_table boolean;
  succession pg_catalog.jsonb;
begin
%s
set local search_path = pg_catalog, pg_temp;
set local client_min_messages = warning;
set local exit_on_error = off;
set local lock_timeout = '5s';

select min(rolname::text) filter (where nspname = 'rangefence_front'),
    min(rolname::text) filter (where nspname = 'rangefence_guard') into former, guardian
  from pg_namespace n join pg_roles r on r.oid = n.nspowner where not rolsuper and rolname <> current_user;

if current_setting('server_version_num')::int < 150000 then
  raise 'fronting needs PostgreSQL 15 or later';
elsif current_setting('server_encoding') <> 'UTF8' then
  raise 'fronting needs a database whose encoding is UTF8';
-- The fronting role has both schemas if it has restored a dump itself. An event trigger's owner was a superuser.
elsif guardian is not null and (guardian, former) is distinct from (fronting, fronting)
      and guardian not in (select pg_get_userbyid(evtowner) from pg_event_trigger where evtname = 'rangefence_after_ddl')
    or former <> fronting and to_regnamespace('rangefence_guard') is null then
  raise 'a schema of Rangefence belongs to a lesser role: drop rangefence_guard and rangefence_front, with CASCADE';
end if;

changes_hands := exists (select from pg_namespace
  where nspname = 'rangefence_front' and pg_get_userbyid(nspowner) <> fronting);
drop event trigger if exists rangefence_before_ddl, rangefence_after_drop, rangefence_after_ddl;

found_format := (%s);
has_old_table := exists (select from pg_class where oid = to_regclass('rangefence_guard.fronted') and relkind = 'r');
if found_format < 0 then
  raise 'the schema rangefence_front was not made by this release or an earlier one';
elsif has_old_table then
  -- With any other type, or a policy, reading the table could run its owner's code.
  lock table rangefence_guard.fronted in share mode;
  set local row_security = off;
  if exists (select from pg_attribute where attrelid = 'rangefence_guard.fronted'::regclass and attnum > 0
      and (attgenerated <> '' or atttypid <> all ('{text,name,bool,_text,_name}'::regtype[]::oid[]))) then
    raise 'the table rangefence_guard.fronted has been altered';
  end if;
  definitions := array(select to_json(f.*) from only rangefence_guard.fronted f);
else
  if to_regclass('rangefence_front.command_lock') is not null then
    lock table rangefence_front.command_lock in share update exclusive mode;
  end if;
  definitions := array(select substr(prosrc, 3)::json from pg_proc
    where pronamespace = to_regnamespace('rangefence_front') and starts_with(proname, 'definition_'));
end if;

-- A database that waits for its release goes on waiting. One that had no fence takes writes as before.
select jsonb_object_agg(relname, pg_sequence_last_value(oid)) into succession from pg_class
  where relnamespace = to_regnamespace('rangefence_front') and relkind = 'S'
    and relname in ('released', 'holder', 'lineage', 'nominee', 'nominator', 'subscribed');
-- But a subscriber that has fronted tables and no relay is a copy, which may yet take its original's place.
if succession is null and definitions::text <> '{}' then
  select '{}' into succession from pg_database d
    where datname = current_database() and exists (select from pg_subscription where subdbid = d.oid)
      and not exists (select from pg_locks
        where locktype = 'advisory' and database = d.oid and classid = 1380339201 and mode = 'ExclusiveLock');
end if;
perform set_config('rangefence_front.unfenced', 'on', true);

-- The roles that were granted all that a dump reads.
with dumped as (select c.oid, relowner, relacl from pg_class c join pg_namespace n on n.oid = relnamespace
    where nspname in ('rangefence_front', 'rangefence_guard') and relkind in ('r', 'S'))
select string_agg(grantee::regrole::text, ', ') into dumpers
  from (select grantee from dumped, aclexplode(relacl) where privilege_type = 'SELECT' and grantee not in (0, relowner)
    group by grantee having count(distinct oid) = (select count(*) from dumped)) granted;

-- The second triggers of partitions that were restored alone. A restore with --clean drops each by its name.
spares := array(select json_build_array(tgrelid, tgname) from pg_trigger where tgname ~ '^rangefence_[0-9]+_');

-- Each parent first, as queries do: the order of DROP deadlocks with them. And it lets go well within the
-- usual deadlock_timeout, so that no writer of two tables, and no DDL, is chosen to fail.
select string_agg(c.oid::regclass::text, ', ' order by d ->> 'name') into tables
  from unnest(definitions) d join pg_class c on c.relkind in ('r', 'p')
    and c.oid = to_regclass(format('%%I.%%I', d ->> 'schema_name', d ->> 'table_name'));
-- A user's event trigger may write a fronted table between the drops. It must queue nothing, and adopt() covers it.
if exists (select from pg_constraint where conname = 'flush' and connamespace = to_regnamespace('rangefence_front')) then
  set constraints rangefence_front.flush immediate;
end if;
perform set_config('rangefence_front.list', ',', true), set_config('rangefence_front.waited', '-1', true);
-- The user's event triggers may count on this session's search path, so they have it as their own until the end.
pathless := array(select distinct 'alter function ' || p.oid::regprocedure
  from pg_event_trigger join pg_proc p on p.oid = evtfoid
  where evtenabled <> 'D' and pg_has_role(proowner, 'usage')
    and not exists (select from unnest(proconfig) setting where starts_with(setting, 'search_path=')));
foreach step in array pathless loop
  execute format(under_usual_path, usual_path, step || ' set search_path from current');
end loop;
for attempt in 1 .. 25 loop
  begin
    set local lock_timeout = '200ms';
    -- Reads take this before their tables.
    if has_old_table then lock table rangefence_guard.fronted; end if;
    if found_format = 2 then drop view if exists rangefence_front.fronted cascade; end if;
    if tables is not null then execute 'lock table ' || tables; end if;
    were_armed := array(select tgrelid from pg_trigger join pg_proc p on p.oid = tgfoid
      where tgtype = 29 and tgenabled = 'A' and pronamespace = to_regnamespace('rangefence_front'));
    -- The event triggers take these before they use any other object of ours.
    if to_regclass('rangefence_front.open_ddl') is not null then lock table rangefence_front.open_ddl; end if;
    if found_format = 1 then perform pg_advisory_xact_lock(1380339200, 2); end if;
    -- Cache servers take one of these first. One that still has an object, and waits for a table, gives way in 500 ms.
    set local lock_timeout = '600ms';
    if found_format = 2 then
      drop view if exists rangefence_front.seat_lock, rangefence_front.lease_lock, rangefence_front.all_keys cascade;
      drop sequence if exists rangefence_front.next_round cascade;
    end if;
    drop schema if exists rangefence_front, rangefence_guard cascade;
    exit;
  exception when lock_not_available then
    if attempt = 25 then raise; end if;
    perform pg_sleep(0.05); -- Whoever has waited gets through.
  end;
end loop;
set local lock_timeout = '5s';
perform set_config('rangefence_front.list', '', true), set_config('rangefence_front.waited', '', true);

execute format('create schema rangefence_front authorization %%I', fronting);
perform set_config('role', fronting, true);
execute $schema$
%s$schema$;
perform setval(format('rangefence_front.%%I', key), value::bigint)
  from jsonb_each_text(coalesce(succession, jsonb_build_object('released', rangefence_front.this_run())));
perform rangefence_front.adopt(definitions, changes_hands);
if dumpers is not null then
  execute format('grant usage on schema rangefence_front to %%1$s;
    grant select on all tables in schema rangefence_front to %%1$s;
    grant select on all sequences in schema rangefence_front to %%1$s', dumpers);
end if;
perform set_config('role', admin, true);

create schema rangefence_guard;
execute $schema$
%s$schema$;
perform rangefence_guard.arm_again(were_armed);
for spare in select s ->> 1 as name, tgrelid::regclass as part, tgfoid::regprocedure as called
    from unnest(spares) s join pg_trigger on tgrelid = (s ->> 0)::oid join pg_proc p on p.oid = tgfoid
    where tgname = regexp_replace(s ->> 1, '[0-9]+', 'truncate') and pronamespace = to_regnamespace('rangefence_front') loop
  execute format('create or replace trigger %%1$I before insert or update or delete or truncate on %%2$s
    execute function %%3$s;
    alter table only %%2$s enable always trigger %%1$I', spare.name, spare.part, spare.called);
end loop;
keeper := (select pg_get_userbyid(nspowner) from pg_namespace where nspname = 'rangefence_guard');
execute format('alter view rangefence_guard.restored owner to %%I', keeper);
foreach step in array pathless loop
  execute format(under_usual_path, usual_path, step || ' reset search_path');
end loop;

create event trigger rangefence_before_ddl on ddl_command_start execute function rangefence_guard.before_ddl();
create event trigger rangefence_after_drop on sql_drop execute function rangefence_guard.after_drop();
create event trigger rangefence_after_ddl on ddl_command_end execute function rangefence_guard.after_ddl();
foreach event in array '{before_ddl,after_drop,after_ddl}'::text[] loop
  execute format('alter event trigger %%1$I enable always; alter event trigger %%1$I owner to %%2$I',
    'rangefence_' || event, keeper);
end loop;
set local rangefence_front.unfenced = '';
set local search_path to default;
end $setup$;
