-- Keeps other programs from changing the tables. Rangefence never truncates, so whoever empties a
-- table to reload it has to switch the trigger off, and that shows in rangefence.lineage().
create or replace function rangefence.refuse_bypass() returns trigger language plpgsql as $$
begin
  if tg_op = 'TRUNCATE' or current_setting('rangefence.guarded', true) is distinct from 'yes' then
    raise exception 'rangefence.% may be changed only through the cache', tg_table_name
      using errcode = 'insufficient_privilege';
  end if;
  return null;
end $$;
