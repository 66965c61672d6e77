-- What "rangefence front" calls. Each suspends before it locks a table, so that the table's users do not
-- wait behind that lock for the leases to run out.

-- The view would parse every definition. It is locked all the same, since setup takes that lock first.
create function named(wanted text) returns fronted language plpgsql stable as $$
declare
  f fronted;
begin
  perform from fronted where false;
  select definition.* into f from pg_proc, json_populate_record(null::fronted, substr(prosrc, 3)::json) definition
    where proname = ('definition_' || wanted)::name and pronamespace = 'rangefence_front'::regnamespace;
  if not found then raise 'no table is fronted under the name %', quote_literal(wanted); end if;
  return f;
end $$;

create function save(f fronted) returns void language plpgsql as $$
begin
  perform run_ddl(format('create or replace function rangefence_front.%I() returns pg_catalog.void language sql as %L',
    'definition_' || f.name, '--' || to_json(f)));
end $$;

-- An expression for the key of a row, less "sql/". It is null if a part is. Each column is quoted, since
-- PL/pgSQL reserves words that SQL does not. Unlike a cast, concat() runs no function that a user wrote.
create function key_expression(f fronted, of_row text) returns text language sql stable
  return (select quote_literal(f.name) || string_agg(format(
      case when n = cardinality(f.key_columns) then $e$ || '/' || %s$e$
      else $e$ || '/' || replace(replace(%s, '%%', '%%25'), '/', '%%2F')$e$ end,
      format('(case when %1$s."%2$s" is not null then concat(%1$s."%2$s") end collate "C")',
        of_row, replace(part, '"', '""'))), '' order by n)
    from unnest(f.key_columns) with ordinality u(part, n));

-- An expression for the columns of a row that a key and its value come from.
create function fronted_columns(f fronted, of_row text) returns text language sql stable
  return (select format('row(%s)::record', string_agg(format('%s."%s"', of_row, replace(part, '"', '""')), ', '))
    from unnest(f.key_columns || f.value_columns) part);

-- An update drops nothing if it leaves those columns as they were. They are compared as bytes, since equal values
-- may be spelled in two ways, and an operator could be a user's code.
create function define_trigger(f fronted) returns void language plpgsql as $$
begin
  perform run_ddl(format('create or replace function rangefence_front.%I() returns pg_catalog.trigger language plpgsql
      security definer set search_path = rangefence_front, pg_temp set lock_timeout = 0 set exit_on_error = off as %L',
    'changed_' || f.name,
    format($body$
      declare was text; became text; done text;
      begin
        if tg_level = 'STATEMENT' then
          if not is_released() then perform await_release_of_rows() where is_part_of(tg_relid, %5$L); end if;
          if tg_op = 'TRUNCATE' then perform truncated(%4$L, tg_relid, %5$L); end if;
          return null;
        end if;
        if tg_op = 'UPDATE' then
          begin
            if %6$s *= %7$s then return null; end if;
          exception when others then null; -- A column has gone, or this session's plan is old.
          end;
        end if;
        begin
          was := %1$s;
          became := %2$s;
        exception
          when datatype_mismatch then -- This session's plan is old.
            begin
              execute %3$L into was, became using old, new;
            exception when others then
              done := lose_key(%4$L);
            end;
          when others then done := lose_key(%4$L);
        end;
        done := note(convert_to(was, 'UTF8'));
        if became is distinct from was then done := note(convert_to(became, 'UTF8')); end if;
        return null;
      end $body$,
      key_expression(f, 'old'), key_expression(f, 'new'),
      format('select %s, %s', key_expression(f, '($1)'), key_expression(f, '($2)')), f.name,
      array[f.schema_name, f.table_name], fronted_columns(f, 'old'), fronted_columns(f, 'new'))));
end $$;

-- The owner of a table could make this role run its code, in a cast or a view.
create function is_owned(f fronted) returns boolean language sql stable
  return not exists (select from tree(f) part join pg_class c on c.oid = part
    where not (pg_has_role(relowner, current_user, 'member') and pg_has_role(relowner, 'usage')));

create function check_fitness(f fronted) returns void language plpgsql as $$
declare
  problem text := coalesce(guard_problem(), unfitness(f));
begin
  if problem is not null then raise '%', problem; end if;
  if not is_owned(f) then raise 'log in as the role that owns % and its partitions', table_of(f); end if;
end $$;

create function install(f fronted) returns void language plpgsql as $$
begin
  perform check_fitness(f), suspend();
  perform save(f), define_trigger(f), define_reader(f), arm(f), mend_signals(), shut_others_out();
  if not has_flush() then perform run_ddl('alter table rangefence_front.last_word enable always trigger flush'); end if;
end $$;

create function resume(wanted text) returns void language plpgsql set search_path from current as $$
declare
  f fronted := named(wanted);
begin
  f.paused := false;
  perform install(f);
end $$;

create function pause(wanted text) returns void language plpgsql set search_path from current as $$
declare
  f fronted := named(wanted);
begin
  perform suspend();
  perform run_ddl(format('alter table %s disable trigger %I', table_of(f), trigger_name(f, 'row')));
  f.paused := true;
  perform save(f);
end $$;

-- Fronts again what the schema that this one replaces had fronted. It leaves other roles' tables to arm_again().
create function adopt(definitions json[], changes_hands boolean) returns void
language plpgsql set search_path from current as $$
declare
  f fronted;
begin
  for f in select r.* from unnest(definitions) d, json_populate_record(null::fronted, d) r loop
    if changes_hands and not is_owned(f) then
      raise '% does not own % and its partitions', current_user, table_of(f);
    end if;
    perform suspend(), save(f), define_trigger(f), define_reader(f);
    if unfitness(f) is not null then
      raise warning 'sql/% is not served from memory: %', f.name, unfitness(f);
    elsif is_owned(f) then
      perform arm(f);
    end if;
  end loop;
  perform shut_others_out();
end $$;

create function define(wanted text, target regclass, key_columns name[], value_columns name[], paused boolean)
returns fronted language plpgsql stable as $$
declare
  f fronted;
begin
  if cardinality(key_columns) = 0 then
    raise 'a key needs at least one column';
  elsif cardinality(value_columns) = 0 then
    raise 'a value needs at least one column';
  end if;
  select wanted, n.nspname, c.relname, key_columns,
      array(select kind_of(a.atttypid, a.attcollation) from unnest(key_columns) with ordinality u(part, n)
        left join pg_attribute a on a.attrelid = target and a.attname = part order by u.n),
      value_columns, paused
    into strict f from pg_class c join pg_namespace n on n.oid = c.relnamespace where c.oid = target;
  return f;
end $$;

create function add(wanted text, target regclass, key_columns name[], value_columns name[]) returns void
language plpgsql set search_path from current as $$
begin
  if wanted !~ '^[a-z][a-z0-9_]{0,39}$' collate "C" then
    raise 'a name is up to 40 small letters, digits and underscores, and begins with a letter';
  elsif exists (select from fronted where name = wanted) then
    raise 'the name % is taken', wanted;
  end if;
  perform install(define(wanted, target, key_columns, value_columns, false));
end $$;

-- Changes what is not null. A migration may call it in its own transaction, so that no read fails in between.
create function alter_name(wanted text, target regclass default null, key_columns name[] default null,
    value_columns name[] default null) returns void
language plpgsql set search_path from current as $$
declare
  was fronted;
  f fronted;
begin
  lock table command_lock in share update exclusive mode;
  was := named(wanted);
  f := define(wanted, coalesce(target, table_of(was)::regclass), coalesce(key_columns, was.key_columns),
    coalesce(value_columns, was.value_columns), was.paused);
  -- A snapshot shows the new definition before sessions hear of the new reader, which must fit its table and key.
  if (table_of(f), f.key_columns, f.key_kinds) is distinct from (table_of(was), was.key_columns, was.key_kinds) then
    perform check_fitness(f), suspend();
    execute format('lock table %s', table_of(f));
  end if;
  perform install(f);
end $$;

create function remove(wanted text) returns void language plpgsql set search_path from current as $$
declare
  f fronted := named(wanted);
begin
  perform await_release(), suspend(); -- With the last name gone, the event triggers would not wait.
  if exists (select from pg_class c join pg_namespace n on n.oid = c.relnamespace
      where nspname = f.schema_name and relname = f.table_name and relkind in ('r', 'p')
        and has_schema_privilege(n.oid, 'usage') and has_table_privilege(c.oid, 'update, delete, truncate')) then
    -- The parent first, as queries do. The order of DROP deadlocks with them.
    execute format('lock table %s', table_of(f));
  end if;
  perform run_ddl(format('drop function if exists rangefence_front.%I, rangefence_front.%I, rangefence_front.%I cascade',
    'definition_' || f.name, 'changed_' || f.name, 'rows_' || f.name));
end $$;
