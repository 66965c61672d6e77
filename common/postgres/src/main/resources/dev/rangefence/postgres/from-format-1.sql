-- Takes the tables from format 1 to format 2, which tables.sql describes. It rewrites no table.

-- A node of the earlier release that is still running must find nothing to call.
drop routine if exists rangefence.on_primary(),
  rangefence.set_guard(bigint, bigint, bigint),
  rangefence.install_one(bigint, bigint, bigint),
  rangefence.write_one(bigint, bytea, bigint, bytea),
  rangefence.install(bigint[], bigint[], bigint[], bigint[]),
  rangefence.write(bigint[], bytea[], bigint[], bytea[], bigint[]),
  rangefence.sweep(bigint[], bigint[], bigint[]);

alter table rangefence.meta replica identity full,
  add cluster_id text not null default '', add life bigint not null default 0;
alter table rangefence.meta alter cluster_id drop default;

-- It is there if a dump in format 1 was restored over format 2.
drop table if exists rangefence.slots;
create table rangefence.slots (slot int, commits bigint, primary key (slot, commits));
insert into rangefence.slots select generate_series(0, 31), 0;
create trigger refuse_bypass before insert or update or delete or truncate on rangefence.slots
  for each statement execute function rangefence.refuse_bypass();
alter table rangefence.slots enable always trigger refuse_bypass;

alter table rangefence.guards add holder bigint not null default 0;

alter table rangefence.objects replica identity full, add commit_id bigint not null default 0;
create index keys_by_head on rangefence.objects (pos, substr(key, 1, 2048)) where value is not null;
create index keys_by_tail on rangefence.objects (pos, sha256(substr(key, 1, 2048)), substr(key, 2049))
  where value is not null and length(key) >= 2048;
