-- Refuses tables that a dump of release 0.3.0 or earlier has filled row by row. Such a dump has no
-- number of rows to compare with, and its load goes on after a row that fails.
--
-- A dump makes the table, then its rows, then its trigger. A node makes table and trigger at once,
-- and pg_upgrade makes both after the rows. The table is dated by a system column's entry, since a
-- new owner, a grant or a rewrite renews its others.
do $$
declare
  table_age int;
  trigger_age int;
  loads bigint;
begin
  if to_regclass('rangefence.slots') is not null then
    if exists (select from rangefence.slots where slot >= 32) then
      return;
    end if;
  end if;
  select age(t.xmin), age(g.xmin) into table_age, trigger_age
    from pg_trigger g join pg_attribute t on attrelid = tgrelid and attname = 'ctid'
    where tgrelid = 'rangefence.objects'::regclass and tgname = 'refuse_bypass';
  if table_age <= trigger_age or exists (
      select from rangefence.objects where age(xmin) not between trigger_age and table_age) then
    return;
  end if;
  -- If all but one statement have failed, only the other tables show what kind of dump it was.
  if to_regclass('rangefence.slots') is not null then
    select count(distinct age(xmin)) into loads
      from rangefence.slots where age(xmin) between trigger_age and table_age;
  end if;
  if loads > 1 or (select min(age(xmin)) < max(age(xmin)) from rangefence.objects) then
    raise exception 'rangefence.objects was loaded row by row, from a dump that does not say how many'
      ' rows it has. Drop schema rangefence, and load the dump with pg_restore --single-transaction,'
      ' or psql --single-transaction --set ON_ERROR_STOP=1' using errcode = 'RF002';
  end if;
end $$;
