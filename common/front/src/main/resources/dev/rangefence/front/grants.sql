-- What the fronting role may do in the superuser's schema. It may change data, and never code: the event
-- triggers run in everybody's session, and must call nothing that a lesser role could replace (F9).

-- With the schema go the event triggers.
create function uninstall() returns void language plpgsql security definer set search_path from current as $$
begin
  if exists (select from fronted) then raise 'a table is still fronted'; end if;
  drop schema rangefence_guard cascade;
end $$;

do $$
declare
  fronting text := current_setting('rangefence_front.role');
  other text;
begin
  -- Default privileges may have let others create functions here, which could take the place of ours.
  for other in select distinct grantee::regrole::text from pg_default_acl, aclexplode(defaclacl)
      where grantee not in (0, quote_ident(current_user)::regrole) union select 'public' loop
    execute format('revoke all on schema rangefence_guard from %s', other);
  end loop;
  revoke all on function uninstall from public;
  execute format('grant usage on schema rangefence_guard to %1$I;
    grant select, insert, update, delete on fronted to %1$I;
    grant select, update on all sequences in schema rangefence_guard to %1$I;
    grant execute on all functions in schema rangefence_guard to %1$I', fronting);
end $$;
