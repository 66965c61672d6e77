-- Takes from other roles all but the right to dump this schema. Default privileges may have let them set
-- our sequences, take our locks, or create functions that would take the place of ours.
create function shut_others_out() returns void language plpgsql set search_path from current as $$
declare
  revocation text;
begin
  for revocation in
    with here as (select * from pg_namespace where nspname = current_schema),
      object(kind, name, owner, acl) as (
        select 'schema', nspname::text, nspowner, nspacl from here
        union all
        select case relkind when 'S' then 'sequence' else 'table' end, format('%I.%I', nspname, relname), relowner, relacl
          from pg_class c join here on here.oid = relnamespace
        union all
        select 'routine', (pg_identify_object('pg_proc'::regclass, p.oid, 0)).identity, proowner,
            coalesce(proacl, acldefault('f', proowner))
          from pg_proc p join here on here.oid = pronamespace)
    select format('revoke %s on %s %s from %s cascade', privilege_type, kind, string_agg(name, ', '),
        case grantee when 0 then 'public' else grantee::regrole::text end)
      from object, aclexplode(acl)
      where grantee <> owner
        and (grantee = 0 or privilege_type <> case kind when 'schema' then 'USAGE' else 'SELECT' end)
      group by privilege_type, kind, grantee
  loop
    perform run_ddl(revocation);
  end loop;
end $$;
