-- What writers, the relay and DDL share. It belongs to the fronting role, so no grant is needed to use
-- it, and none can be lost. No logged table is among it, so no publication includes any of it.

-- format.sql looks for it.
create function format_2() returns void language sql as '';

-- Sequences ignore snapshots and rollbacks. A restore can set each back at any moment, so no value is
-- believed by itself (F12). These two are logged, since a promotion can leave an unlogged one unreadable.
create sequence state minvalue -9223372036854775808;
-- It hides the keys in the locks, which every user can see.
create sequence secret;

-- Its value means nothing. A commit that has set it flushes the log.
create sequence flusher;

-- The last generation that was opened. A crash or a promotion, which may lose commits, empties it.
create unlogged table opened_here(state bigint, cluster bigint, shape bigint, tripwire oid);

-- A generation ends when this index gets another file. Even a read-only transaction can rebuild it.
create unlogged table no_rows(id int);
create index tripwire on no_rows(id);

-- The user's own event triggers see our DDL, and may count on the usual search path.
create function run_ddl(ddl text) returns void language plpgsql set search_path from current as $$
begin
  set local search_path to default;
  execute ddl;
end $$;

-- Makes the sequences by which writers and the relay signal to each other:
--
--   heartbeat    the second at which the relay last found that drops work
--   last_lease   place() plus the machine's uptime at the last lease
--   next_round   the relay's process id above the gate of its next round
--   called       1 if somebody waits for that round
--   asleep       the round before which the relay sleeps, or 0
--   receipt_N    the relay's acknowledgements, by the writer's process id
create function make_signals() returns void language plpgsql set client_min_messages = warning as $$
declare
  signal text;
  dumpers text;
begin
  foreach signal in array '{heartbeat,last_lease,next_round,called,asleep}'::text[]
      || array(select 'receipt_' || generate_series(0, 63)) loop
    dumpers := (select string_agg(grantee::regrole::text, ', ') from pg_class, aclexplode(relacl)
      where oid = to_regclass('rangefence_front.' || signal) and privilege_type = 'SELECT' and grantee <> 0);
    perform rangefence_front.run_ddl(format('drop sequence if exists rangefence_front.%1$I;
      create unlogged sequence rangefence_front.%1$I minvalue -9223372036854775808', signal));
    if dumpers is not null then
      perform rangefence_front.run_ddl(format('grant select on rangefence_front.%I to %s', signal, dumpers));
    end if;
  end loop;
end $$;
select make_signals();

-- A standby that is promoted before it has written a new unlogged sequence to its disk has zeroes there.
-- Its secret is then not sealed, so no writer comes near the signals.
create function mend_signals() returns void language plpgsql as $$
begin
  perform pg_sequence_last_value(oid) from pg_class
    where relnamespace = 'rangefence_front'::regnamespace and relkind = 'S';
exception when internal_error then
  perform make_signals(), shut_others_out();
end $$;

-- Empty views serve as locks, since any user can take an advisory lock (F13). A user with no right
-- can still come by ROW EXCLUSIVE. So nothing waits for SHARE, which conflicts with that: it is only tried.
--
-- A block that ends in the error RF999 gives back the locks that it took. A session lock would
-- outlive a cancel, in a session that a pooler then hands to somebody else.

-- One session at a time holds each of these, in SHARE UPDATE EXCLUSIVE mode.
create view state_lock as select;
create view lease_lock as select;
create view seat_lock as select;
create view bell_lock as select;
create view command_lock as select;

-- Transactions hold these in ROW EXCLUSIVE mode: for DDL, an intent on all keys, and any other intent.
create view open_ddl as select;
create view all_keys as select;
create view some_keys as select;

-- A value is sealed if nextval gave it. That raises log_cnt, which setval, and so every restore, zeroes.
-- So does a replay of the log.
-- Only cache servers seal, since nextval changes what an application's lastval() returns.
create function seal(target regclass, value bigint) returns bigint language plpgsql as $$
begin
  perform setval(target, value, false);
  return nextval(target);
end $$;

-- Null unless it is sealed.
create function secret() returns bigint language plpgsql as $$
begin
  return (select last_value from secret where log_cnt > 0);
end $$;

do $$ begin
  if seal('secret', 1) is distinct from secret() or setval('secret', 1) = secret() then
    raise 'the sequences of this PostgreSQL do not tell nextval from setval';
  end if;
end $$;

-- generations.sql reads and replaces its text.
create function last_opening() returns void language sql as '--{}--';

-- The guard records an opening that is inserted here. Unlike a call, a trigger needs no grant.
create view next_opening as select null::text opening;
