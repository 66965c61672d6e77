-- Lets one role front its tables with Rangefence. Run it as a superuser, in the tables' database.
do $setup$ begin
perform set_config('search_path', 'pg_catalog, pg_temp', true);
perform set_config('rangefence_front.role', %s, true);

if current_setting('server_version_num')::int < 150000 then
  raise 'fronting needs PostgreSQL 15 or later';
elsif current_setting('server_encoding') <> 'UTF8' then
  raise 'fronting needs a database whose encoding is UTF8';
elsif exists (select from pg_namespace n join pg_roles r on r.oid = n.nspowner
    where nspname = 'rangefence_guard' and not rolsuper and rolname <> current_user) then
  raise 'the schema rangefence_guard belongs to a lesser role: drop it and rangefence_front, with CASCADE';
elsif to_regnamespace('rangefence_guard') is null then execute $schema$
%s$schema$;
end if;

drop event trigger if exists rangefence_before_ddl, rangefence_after_ddl;
create event trigger rangefence_before_ddl on ddl_command_start execute function rangefence_guard.before_ddl();
create event trigger rangefence_after_ddl on ddl_command_end execute function rangefence_guard.after_ddl();
alter event trigger rangefence_before_ddl enable always;
alter event trigger rangefence_after_ddl enable always;
set local search_path to default;
end $setup$;
