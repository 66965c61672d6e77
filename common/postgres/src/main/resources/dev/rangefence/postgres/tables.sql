-- Format 2 of Rangefence's tables in PostgreSQL, and the triggers that keep other writers out.
-- witnesses.sql adds to them, here as in older databases.

create table rangefence.meta (
  format int not null,
  cluster text not null,
  highest_token bigint not null, -- The floor of any position whose guard is lost (G6).
  cluster_id text not null,
  life bigint not null default 0 -- Rises after each restore and fail-over (H4).
);
alter table rangefence.meta replica identity full;

-- How many commits each slot has had (H1). The count is in the key so that a backward scan finds
-- the current row first, however many dead ones a long transaction keeps behind it.
create table rangefence.slots (slot int, commits bigint, primary key (slot, commits));
insert into rangefence.slots select generate_series(0, 31), 0;

-- Disjoint intervals. Token 0 means that none was ever installed. A position with no row has lost
-- its guard; the next install there records that as a lost row, whose token is the floor.
create table rangefence.guards (
  low bigint primary key,
  high bigint not null,
  token bigint not null,
  lost boolean not null,
  holder bigint not null default 0
);
insert into rangefence.guards values (-9223372036854775808, 9223372036854775807, 0, false);

create table rangefence.objects (
  pos bigint not null,
  key bytea not null,
  version bigint not null, -- The writer's token, then 24 bits of sequence.
  value bytea,             -- Null is a tombstone.
  commit_id bigint not null default 0 -- The commit that wrote it: its count * 32 + its slot.
);
-- A key of 4 KiB does not fit a B-tree, so the index has its start, for order, and its hash.
create unique index objects_by_key on rangefence.objects (pos, substr(key, 1, 256), sha256(key));
create index tombstones on rangefence.objects (pos) where value is null;
alter table rangefence.objects alter value set storage external;
-- A published table must have a replica identity, and an index on expressions cannot be one.
alter table rangefence.objects replica identity full;

-- For listings. The second orders the keys that the first cannot tell apart.
create index keys_by_head on rangefence.objects (pos, substr(key, 1, 2048)) where value is not null;
create index keys_by_tail on rangefence.objects (pos, sha256(substr(key, 1, 2048)), substr(key, 2049))
  where value is not null and length(key) >= 2048;

-- The latest fenced writes, for operators.
create table rangefence.refused (slot int primary key, pos bigint not null, version bigint not null);
create sequence rangefence.refused_slot maxvalue 4096 cycle;

create trigger refuse_bypass before insert or update or delete or truncate on rangefence.objects
  for each statement execute function rangefence.refuse_bypass();
create trigger refuse_bypass before insert or update or delete or truncate on rangefence.guards
  for each statement execute function rangefence.refuse_bypass();
create trigger refuse_bypass before insert or update or delete or truncate on rangefence.slots
  for each statement execute function rangefence.refuse_bypass();
alter table rangefence.objects enable always trigger refuse_bypass;
alter table rangefence.guards enable always trigger refuse_bypass;
alter table rangefence.slots enable always trigger refuse_bypass;
