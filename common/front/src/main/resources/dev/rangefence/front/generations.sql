-- Generations (F7 to F9). Cache servers keep values only under a lease on the open generation.
--
--   open --a writer gives up, or DDL--> closing --2.3 s--> closed --the relay--> open
--
-- The event triggers have a copy of this file. So it only locks the fronting role's objects, sets them
-- and reads their text. To select from one, or call one, would run that role's code.

-- Tells this run of this server, on this copy of the schema, from any other. A dump or a cold copy
-- keeps the state, and must not pass for the original.
create function instance() returns bigint language sql stable
  return hashtextextended(pg_relation_filepath('rangefence_front.state'),
    (extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint) & 4611686018427387903;

-- It also changes with each change to the database's name. A copy that is renamed into place must outwait
-- the leases of the one that it replaces, whatever it knows of its own.
create function place() returns bigint language plpgsql stable set search_path from current as $$
begin
  return hashtextextended((select max(xmin::text) from pg_database where datname = current_database()), instance())
    & 4611686018427387903;
end $$;

-- What the relay recorded when it last opened a generation: an id, its cluster, shape and kept names.
-- That is a function's text, which no snapshot hides and no restore of data sets back.
create function opening() returns text language sql volatile
  return split_part(pg_get_functiondef('rangefence_front.last_opening()'::regprocedure), '--', 2);
create function opened(field text) returns bigint language sql volatile
  return (opening()::json ->> field)::bigint;

-- As jsonb it has no line break, so the body is only a comment.
create function ddl_to_record(opening jsonb) returns text language sql stable
  return format('create or replace function rangefence_front.last_opening() returns pg_catalog.void
    language sql as %L', format('--%s--', opening));

-- A step of the wall clock shortens only one nap. This many outlast a lease.
create function nap() returns void language plpgsql as $$ begin perform pg_sleep(0.05); end $$;
create function naps() returns int language sql immutable return 46;

-- Above 0, writers ask the relay. Up to naps() below closed(), it counts the naps that a closing has left.
-- Any other value starts a closing, as does one that was restored from before the last opening.
create function state() returns bigint language sql volatile
  return coalesce(pg_sequence_last_value('rangefence_front.state'), 0);
create function closed() returns bigint language sql volatile
  return -1 - (hashtextextended(opening(), place()) & 4611686018427387903);

-- Ends the generation, and returns true once every lease from before the call has run out.
-- With spare_open, it returns false at once if it finds a generation open.
--
-- The state counts the naps, so those of a caller that is cancelled are not lost. It sends no message,
-- so no client can stall it under the lock. A default would make 0.4.0's calls ambiguous after a restore.
--
-- Sessions that see different grants on the database differ on place(), and start each other's closings anew.
-- So a transaction notes the opening that it has outwaited. No database is renamed while it has a session.
create function close_generation(spare_open boolean) returns boolean
language plpgsql set lock_timeout = 0 set exit_on_error = off set client_min_messages = error as $$
declare
  naps constant int := naps();
  first_opening text;
  closed bigint;
  found_state bigint;
  seen bigint;
begin
  for nap in 0 .. naps loop
    if nap > 0 then perform nap(); end if;
    begin
      lock table rangefence_front.state_lock in share update exclusive mode; -- It refreshes the catalog too.
      first_opening := coalesce(first_opening, opening());
      closed := closed();
      found_state := state();
      if found_state = closed or opening() <> first_opening
          or found_state <= 0 and current_setting('rangefence_front.outwaited', true) = concat(instance(), first_opening) then
        seen := closed;
      elsif found_state <= 0 or nap > 0 or not spare_open then
        seen := case
          when found_state = seen then seen + 1
          when found_state between closed - naps and closed then found_state
          else closed - naps end;
        -- A read-only transaction can set nothing, but its own naps will do if no lease is being given.
        if found_state > 0 or not current_setting('transaction_read_only')::boolean then
          perform setval('rangefence_front.state', seen);
        end if;
      end if;
      raise sqlstate 'RF999';
    exception when sqlstate 'RF999' then
      if seen is null then return false; end if;
      exit when seen = closed;
    end;
  end loop;
  perform set_config('rangefence_front.outwaited', concat(instance(), first_opening), true);
  return true;
end $$;

-- No lease runs from its return until this transaction ends.
create function suspend() returns void language plpgsql set search_path from current set lock_timeout = 0 as $$
begin
  lock table rangefence_front.open_ddl in row exclusive mode;
  perform close_generation(spare_open => false);
end $$;
