-- A data catalog: one table of entities, and one of grants, which has the memberships too.
-- kind: 1 user, 2 group, 4 catalog, 6 namespace, 7 table. privilege: 0 member of, 1 select.
create table entities(id bigint primary key, catalog_id bigint not null, parent_id bigint not null,
  kind int not null, name text not null, properties text not null default '{}',
  unique (catalog_id, parent_id, kind, name));
create table grants(securable bigint, grantee bigint, privilege int, expires bigint not null default 0,
  primary key (securable, grantee, privilege));
create index on grants(grantee, privilege, securable);

select setseed(0.1);
insert into entities select c, 0, 0, 4, 'c' || c from generate_series(1, 10) c;
insert into entities select 100 + n, 1 + n / 20, 1 + n / 20, 6, 'n' || n from generate_series(0, 199) n;
insert into entities select 100000 + t, 1 + t / 5000, 100 + t / 250, 7, 't' || t,
  (select json_agg(json_build_object('name', 'col_' || i || '_' || t % 97, 'type', 'string'))::text
    from generate_series(1, 40) i)
  from generate_series(0, 49999) t;
insert into entities select 1000 + g, 0, 0, 2, 'g' || g from generate_series(0, 999) g;
insert into entities select 10000 + u, 0, 0, 1, 'u' || u from generate_series(0, 9999) u;

-- A user is in four teams, a team in a department, and a department in a division.
insert into grants select 1000 + g / 10, 1000 + g, 0 from generate_series(10, 999) g;
insert into grants select 1100 + floor(random() * 900), 10000 + u, 0
  from generate_series(0, 9999) u, generate_series(1, 4) on conflict do nothing;
insert into grants select 100000 + t, 1010 + floor(random() * 990), 1
  from generate_series(0, 49999) t, generate_series(1, 2) on conflict do nothing;
insert into grants select 100 + n, 1000 + floor(random() * 10), 1 from generate_series(0, 199) n;
