-- Admissions, and what a primary knows of its standbys (H2, H5, H9).

-- How many standbys each commit waits for.
create or replace function rangefence.awaited_standbys() returns int language plpgsql stable as $$
declare
  names text := current_setting('synchronous_standby_names');
begin
  return case when names = '' then 0
    else coalesce(substring(lower(names) from '^\s*(?:first|any)?\s*([0-9]+)\s*\(')::int, 1) end;
end $$;

-- Those that could be promoted, and those that could confirm a commit in their place: a subscriber,
-- which has a database, or a receiver of the log. Any user may see these columns.
create or replace function rangefence.followers() returns bigint language plpgsql as $$
declare
  names text := lower(current_setting('synchronous_standby_names'));
begin
  return (
    select count(*) from pg_stat_replication r join pg_stat_activity a using (pid)
    where r.application_name <> 'pg_basebackup'
      and ((a.datid is null and r.application_name <> 'pg_receivewal')
        or strpos(names, '*') > 0 or strpos(names, lower(r.application_name)) > 0));
end $$;

-- The count of slot 0 leaps to a fresh token, which no copy can reach by admissions that failed.
-- But a restore takes tokens back, so a former database can have leapt over its successor's count.
-- Each count that slot 0 leaves therefore stays, as a row of slot -1 (H3).
-- All counts stay too, in the slots from -64 down, which Accounts.java explains (H10).
-- Only earlier releases used slots -3 and -4. AdoptionNote.java explains -5 and -6, and Home.java -7.
create or replace function rangefence.record_admission(token bigint) returns void
language plpgsql as $$
declare
  ended bigint := rangefence.take_slot(0, 1, 1) / 32 - 1;
begin
  insert into rangefence.slots values (-1, ended) on conflict do nothing;
  insert into rangefence.slots
    select -63 - ended % 60000000 * 32 - n, c
    from unnest(ended || (rangefence.counts())[2:]) with ordinality as counts(c, n)
    where c > 0 on conflict do nothing;
  update rangefence.slots set commits = token where slot = 0 and commits < token;
  delete from rangefence.slots where slot in (-3, -4);
  update rangefence.meta
    set objects_id = rangefence.id_of('rangefence.objects'), slots_id = rangefence.id_of('rangefence.slots'),
      had_standby = had_standby or rangefence.followers() > 0,
      awaited_origin = 0;
end $$;

-- Notes that there is a standby, which a recovery must then hear of (H9).
create or replace procedure rangefence.review_standbys(instance bigint) language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  set local lock_timeout = '1s';
  if rangefence.instance() = instance and (select not had_standby from rangefence.meta)
      and rangefence.followers() > 0 then
    perform rangefence.unlock();
    set local synchronous_commit = local;
    update rangefence.meta set had_standby = true;
  end if;
  commit;
end $$;

-- A standby may hold commits that it has not replayed, and after a restart it does not say so. But
-- one that shows this number follows this primary, and so has nothing that the primary lacks (H9).
-- The commit is in no counted slot, where it would take the count of one that is missing.
create or replace procedure rangefence.stamp(instance bigint, number bigint) language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  perform rangefence.unlock();
  set local synchronous_commit = local;
  perform rangefence.require(instance, '{}');
  delete from rangefence.slots where slot = -2 and commits <> number;
  insert into rangefence.slots values (-2, number) on conflict do nothing;
  commit;
end $$;

-- Commits that change nothing, for sees_a_wait in another session.
create or replace procedure rangefence.probe(instance bigint) language plpgsql as $$
begin
  for i in 1 .. 20 loop
    commit; set transaction isolation level read committed, read write;
    perform rangefence.unlock();
    perform rangefence.require(instance, '{}');
    perform rangefence.take_slot(28, 4, 0);
  end loop;
  commit;
end $$;

-- Whether a commit waits for a standby within a second. A wait is far shorter than a round trip to
-- the caller may be. The list of sessions is a snapshot, but what each waits for is not. Only
-- a session's own login may see that, and not a role that the login has set.
create or replace function rangefence.sees_a_wait() returns boolean language plpgsql
set role = 'none' as $$
declare
  deadline timestamptz := clock_timestamp() + '1s';
begin
  while clock_timestamp() < deadline loop
    perform pg_stat_clear_snapshot();
    for i in 1 .. 20 loop
      if exists (select from pg_stat_get_activity(null) where wait_event = 'SyncRep') then
        return true;
      end if;
    end loop;
  end loop;
  return false;
end $$;

-- A leader of release 0.4.1 asks whether a copy may be used while a cache server is silent. It may if
-- that server needs reach_standbys to go on alone, which refuses it.
create or replace function rangefence.was_awaited(instance bigint, standbys int) returns boolean
language plpgsql as $$
begin
  return rangefence.require(instance, '{}') and (select had_standby from rangefence.meta);
end $$;

-- Nothing needs these three. pg_restore --clean of an earlier release's dump fails if it cannot drop them.
create or replace function rangefence.awaits_every_standby() returns boolean return false;
create or replace function rangefence.awaited_record(standbys int) returns bigint return 0;
create or replace procedure rangefence.depart(holder bigint) language sql as '';
