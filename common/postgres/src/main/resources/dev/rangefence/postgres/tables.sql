-- Format 1 of Rangefence's tables in PostgreSQL, and the trigger that keeps other writers out.

create schema rangefence;

create table rangefence.meta (
  format int not null,
  cluster text not null,
  highest_token bigint not null -- The floor of any position whose guard is lost (G6).
);

-- Disjoint intervals. Token 0 means that none was ever installed. A position with no row has lost
-- its guard; the next install there records that as a lost row, whose token is the floor.
create table rangefence.guards (
  low bigint primary key,
  high bigint not null,
  token bigint not null,
  lost boolean not null
);
insert into rangefence.guards values (-9223372036854775808, 9223372036854775807, 0, false);

create table rangefence.objects (
  pos bigint not null,
  key bytea not null,
  version bigint not null, -- The writer's token, then 24 bits of sequence.
  value bytea              -- Null is a tombstone.
);
-- A key of 4 KiB does not fit a B-tree, so the index has its start, for order, and its hash.
create unique index objects_by_key on rangefence.objects (pos, substr(key, 1, 256), sha256(key));
create index tombstones on rangefence.objects (pos) where value is null;
alter table rangefence.objects alter value set storage external;

-- The latest fenced writes, for operators.
create table rangefence.refused (slot int primary key, pos bigint not null, version bigint not null);
create sequence rangefence.refused_slot maxvalue 4096 cycle;

create function rangefence.refuse_bypass() returns trigger language plpgsql as $$
begin
  if current_setting('rangefence.guarded', true) is distinct from 'yes' then
    raise exception 'rangefence.% may be changed only through the cache', tg_table_name
      using errcode = 'insufficient_privilege';
  end if;
  return null;
end $$;

create trigger refuse_bypass before insert or update or delete or truncate on rangefence.objects
  for each statement execute function rangefence.refuse_bypass();
create trigger refuse_bypass before insert or update or delete or truncate on rangefence.guards
  for each statement execute function rangefence.refuse_bypass();
alter table rangefence.objects enable always trigger refuse_bypass;
alter table rangefence.guards enable always trigger refuse_bypass;
