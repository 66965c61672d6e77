-- Compares the rows of objects with the number that their commits left, once for each origin. A dump
-- made with --inserts loads row by row, so the witness row alone does not show that all are there.
--
-- The numbers are further rows of slots, since a new column or table would stop subscribers:
--   32        the rows that were there when counting began
--   33 to 59  the rows that the writes of slots 1 to 27 have added
--   60 to 63  the rows that sweeps have removed
--   64, 65    the origin that was last counted, and how many rows it lacked
--   66, 67    which table that was, and which transaction had written its witness row
do $$
declare
  origin bigint := rangefence.origin();
  same_table text := (select concat_ws(' ', rangefence.id_of('rangefence.objects'), reltoastrelid, '')
    from pg_class where oid = 'rangefence.objects'::regclass);
  loaded_by bigint := (select max(xmin::text::bigint) from rangefence.objects
    where pos = 0 and value is null and version = 1);
begin
  if exists (select from rangefence.slots where slot = 64 and commits = origin) then
    return;
  end if;
  -- Row 66 fits its own xmin only if slots has not been reloaded since.
  if exists (select from rangefence.slots where slot = 67 and commits <> loaded_by) and exists (
      select from rangefence.slots
      where slot = 66 and commits = rangefence.fingerprint(same_table || xmin::text)) then
    raise exception 'only the rows of rangefence.objects were restored, without those of'
      ' rangefence.slots. Restore the schema whole' using errcode = 'RF002';
  end if;
  set local rangefence.guarded = yes;
  set local synchronous_commit = local;
  set local enable_seqscan = on;
  if exists (select from rangefence.slots where slot between 32 and 63) then
    delete from rangefence.slots where slot >= 64;
    insert into rangefence.slots
      select 65, sum(case when slot < 60 then commits else -commits end)
        - (select count(*) from rangefence.objects)
      from rangefence.slots where slot between 32 and 63 having count(*) = 32;
  else
    -- These tables are new, or from a release that kept no numbers.
    lock table rangefence.objects in share mode;
    delete from rangefence.slots where slot >= 64;
    insert into rangefence.slots select 32, count(*) from rangefence.objects;
    insert into rangefence.slots select s, 0 from generate_series(33, 65) s where s <> 64;
  end if;
  insert into rangefence.slots values (64, origin),
    (66, rangefence.fingerprint(same_table || pg_current_xact_id()::xid::text)), (67, loaded_by);
end $$;
