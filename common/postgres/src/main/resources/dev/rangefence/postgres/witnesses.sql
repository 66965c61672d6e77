-- What shows that the tables are whole. Release 0.2.0 made format 2 without it.

-- Tables that were loaded, and so not made in one transaction with their triggers, may have lost
-- their rows on the way. Nothing but the row below could tell them from empty ones.
do $$ begin
  if not exists (select from rangefence.objects) and exists (
      select from pg_trigger g join pg_attribute t on attrelid = tgrelid and attname = 'ctid'
      where tgrelid = 'rangefence.objects'::regclass and tgname = 'refuse_bypass' and not g.xmin = t.xmin) then
    raise exception 'rangefence.objects was restored without rows. Restore the schema again,'
      ' or drop it if it had no keys' using errcode = 'RF002';
  end if;
end $$;

-- Only earlier releases use the first, and their dumps have it. For the second, see standbys.sql.
alter table rangefence.meta add awaited_origin bigint, add had_standby boolean not null default false;

-- Which objects went with which counts at the latest admission. A whole restore replaces both tables.
alter table rangefence.meta add objects_id bigint, add slots_id bigint;

-- A restore loads all of a table's rows or none, and goes on after a failure. This row belongs to
-- no key, since its position is not its key's, and a version without a token is never swept.
set local rangefence.guarded = yes;
insert into rangefence.objects values (0, 'this row shows that the table is whole', 1);

create trigger refuse_bypass before insert or update or delete or truncate on rangefence.meta
  for each statement execute function rangefence.refuse_bypass();
alter table rangefence.meta enable always trigger refuse_bypass;
