-- Refuses tables that a dump of release 0.3.0 or earlier has filled in several transactions. Such a
-- dump has no number of rows to compare with, and its load goes on after a statement that fails. A
-- part of it then looks just like a smaller whole. Other checks refuse a table with no rows at all.
--
-- A dump makes the table, then its rows, then its trigger. A node makes table and trigger at once,
-- and pg_upgrade makes both after the rows. The table is dated by a system column's entry, since a
-- new owner, a grant or a rewrite renews its others.
do $$
declare
  table_age int;
  trigger_age int;
begin
  -- Format 1 has no slots, so any that are there were left by the tables that the dump replaced.
  if (select format > 1 from rangefence.meta) then
    if exists (select from rangefence.slots where slot >= 32) then
      return;
    end if;
  end if;
  select age(t.xmin), age(g.xmin) into table_age, trigger_age
    from pg_trigger g join pg_attribute t on attrelid = tgrelid and attname = 'ctid'
    where tgrelid = 'rangefence.objects'::regclass and tgname = 'refuse_bypass';
  if table_age <= trigger_age or not exists (select from rangefence.objects) or exists (
      select from rangefence.objects where age(xmin) not between trigger_age and table_age) then
    return;
  end if;
  raise exception 'rangefence.objects comes from a dump that does not say how many rows it has, and'
    ' was not loaded in one transaction, so rows may be missing. Load the dump into a database without'
    ' schema rangefence, with pg_restore --single-transaction or psql --single-transaction'
    ' --set ON_ERROR_STOP=1' using errcode = 'RF002';
end $$;
