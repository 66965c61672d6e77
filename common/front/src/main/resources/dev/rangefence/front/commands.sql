-- What "rangefence front" calls. Each suspends before it locks a table, so that the table's users do not
-- wait behind that lock for the leases to run out.

create function named(wanted text) returns fronted language plpgsql stable as $$
declare
  f fronted;
begin
  select * into f from fronted where name = wanted;
  if not found then raise 'no table is fronted under the name %', quote_literal(wanted); end if;
  return f;
end $$;

-- An expression for the key of a row, less "sql/". It is null if a part is.
create function key_expression(f fronted, of_row text) returns text language sql stable
  return (select quote_literal(f.name) || string_agg(format(
      case when n = cardinality(f.key_columns) then $e$ || '/' || (%s.%I::text collate "C")$e$
      else $e$ || '/' || replace(replace(%s.%I::text collate "C", '%%', '%%25'), '/', '%%2F')$e$ end,
      of_row, part), '' order by n)
    from unnest(f.key_columns) with ordinality u(part, n));

create function define_trigger(f fronted) returns void language plpgsql as $$
begin
  execute format('create function rangefence_front.%I() returns trigger language plpgsql security definer
      set search_path from current set lock_timeout = 0 as %L',
    'changed_' || f.name,
    format($body$
      declare was text; became text; done text;
      begin
        if tg_op = 'TRUNCATE' then perform suspend(); return null; end if;
        begin
          was := %s;
          became := %s;
        exception
          when undefined_column then null; -- Nothing is kept until the column is back.
          when datatype_mismatch then execute %L into was, became using old, new; -- This session's plan is old.
        end;
        done := note(convert_to(was, 'UTF8'));
        if became is distinct from was then done := note(convert_to(became, 'UTF8')); end if;
        return null;
      end $body$,
      key_expression(f, 'old'), key_expression(f, 'new'),
      format('select %s, %s', key_expression(f, '($1)'), key_expression(f, '($2)'))));
end $$;

-- Makes or mends the triggers. Its lock waits for the transactions that wrote without them.
create function resume(wanted text) returns void language plpgsql set search_path from current as $$
declare
  f fronted := named(wanted);
  row_trigger name := 'rangefence_row_' || f.name;
begin
  if not has_event_triggers() then raise 'the event triggers are missing'; end if;
  if unfitness(f) is not null then raise '%', unfitness(f); end if;
  -- The owner could make this role run its code, in a cast or a view.
  if exists (select from pg_class where oid in (select tree(f)) and not pg_has_role(relowner, current_user, 'member')) then
    raise 'log in as the role that owns % and its partitions', table_of(f);
  end if;
  perform suspend();
  execute format('lock table %s in share row exclusive mode', table_of(f));
  if not exists (select from pg_trigger where tgrelid = table_of(f)::regclass and tgname = row_trigger) then
    execute format('create constraint trigger %I after insert or update or delete on %s
      deferrable initially deferred for each row execute function %I()',
      row_trigger, table_of(f), 'changed_' || f.name);
  end if;
  perform define_reader(f);
  perform arm_truncate(f, part) from unnest(array(select tree(f))) part;
  execute format('alter table %s enable always trigger %I', table_of(f), row_trigger);
  update fronted set paused = false where name = wanted;
end $$;

create function pause(wanted text) returns void language plpgsql set search_path from current as $$
declare
  f fronted := named(wanted);
begin
  perform suspend();
  execute format('alter table %s disable trigger %I', table_of(f), 'rangefence_row_' || f.name);
  update fronted set paused = true where name = wanted;
end $$;

-- With no value columns, it takes all that the table has now.
create function add(wanted text, target regclass, key_columns name[], value_columns name[]) returns void
language plpgsql set search_path from current as $$
declare
  f fronted;
begin
  if wanted !~ '^[a-z][a-z0-9_]{0,39}$' collate "C" then
    raise 'a name is up to 40 small letters, digits and underscores, and begins with a letter';
  elsif exists (select from fronted where name = wanted) then
    raise 'the name % is taken', wanted;
  elsif cardinality(key_columns) = 0 then
    raise 'a key needs at least one column';
  end if;
  insert into fronted
    select wanted, n.nspname, c.relname, key_columns,
      array(select kind_of(a.atttypid, a.attcollation) from unnest(key_columns) with ordinality u(part, n)
        left join pg_attribute a on a.attrelid = target and a.attname = part order by u.n),
      coalesce(nullif(value_columns, '{}'), array(select attname from pg_attribute
        where attrelid = target and attnum > 0 and not attisdropped order by attnum))
    from pg_class c join pg_namespace n on n.oid = c.relnamespace where c.oid = target
    returning * into strict f;
  if unfitness(f) is not null then raise '%', unfitness(f); end if;
  perform define_trigger(f), resume(wanted);
end $$;

create function remove(wanted text) returns void language plpgsql set search_path from current as $$
declare
  f fronted := named(wanted);
begin
  perform suspend();
  if exists (select from tree(f)) then
    -- The parent first, as queries do. The order of DROP deadlocks with them.
    execute format('lock table %s', table_of(f));
  end if;
  delete from fronted where name = wanted;
  execute format('drop function %I, %I cascade', 'changed_' || f.name, 'rows_' || f.name);
end $$;
