-- The event triggers (F9). DDL that changes a fronted table's shape commits while no lease runs.

-- A partition inherits the row trigger, but not the one for TRUNCATE.
create function arm_truncate(f fronted, part regclass) returns void language plpgsql as $$
begin
  execute format('create or replace trigger %I before truncate on %s execute function rangefence_front.%I()',
    'rangefence_truncate_' || f.name, part, 'changed_' || f.name);
  execute format('alter table only %s enable always trigger %I', part, 'rangefence_truncate_' || f.name);
end $$;

-- DETACH PARTITION CONCURRENTLY hides the partition's rows in a commit of its own, long before the
-- command ends. It cannot run in a function, and keywords cannot be escaped, so the text of the query
-- always has these two words. From that commit on, the catalog shows the partition as being detached.
create function before_ddl() returns event_trigger
language plpgsql security definer set search_path from current set lock_timeout = 0 as $$
begin
  if tg_tag = 'ALTER TABLE' and current_query() ~* 'detach.*concurrently' then
    perform pg_advisory_xact_lock_shared(1380339200, 2); -- Its table may be fronted while it waits for a lock.
    if exists (select from fronted f where 1 < (select count(*) from tree(f))) then perform suspend(); end if;
  end if;
end $$;

-- It compares the shape with the one that the generation was opened on, which no snapshot hides. So a
-- transaction whose snapshot is too old to show a fronted table finds a difference too. While none is
-- open there is nothing to compare with, and suspending costs little.
create function after_ddl() returns event_trigger
language plpgsql security definer set search_path from current set jit = off set lock_timeout = 0 as $$
declare
  f fronted;
  part oid;
begin
  if (select bool_and(schema_name is not distinct from 'pg_temp') from pg_event_trigger_ddl_commands()) then
    return;
  end if;
  -- DDL that is harmless to this generation's tables may not be to those of the next, so none may open.
  perform pg_advisory_xact_lock_shared(1380339200, 2);
  if state() > 0 and shape() = pg_sequence_last_value('opened_on') then return; end if;
  perform suspend();
  if tg_tag in ('CREATE TABLE', 'ALTER TABLE') then
    for f in select * from fronted loop
      for part in select tree(f) loop
        if is_armed(f, part, 'row') and not exists (select from pg_trigger
            where tgrelid = part and tgname = 'rangefence_truncate_' || f.name) then
          begin
            perform arm_truncate(f, part);
          exception when others then
            raise warning 'sql/% is read from the database until "rangefence front resume %": %',
              f.name, f.name, sqlerrm;
          end;
        end if;
      end loop;
    end loop;
  end if;
end $$;
