-- Whether a standby that is promoted has every acknowledged commit, whoever knew of it (H6).
--
-- It has if each commit waited for every standby. The primary records that in meta, in a counted
-- commit: so a standby either has the latest record, or lacks a commit that the controllers know.

-- How many standbys each commit waits for.
create or replace function rangefence.awaited_standbys() returns int language plpgsql stable as $$
declare
  names text := current_setting('synchronous_standby_names');
begin
  return case when names = '' then 0
    else coalesce(substring(lower(names) from '^\s*(?:first|any)?\s*([0-9]+)\s*\(')::int, 1) end;
end $$;

-- A logical subscriber has a database, and cannot be promoted. Any user may see these columns.
create or replace function rangefence.awaits_every_standby() returns boolean language plpgsql as $$
begin
  return rangefence.awaited_standbys() >= greatest(1, (
    select count(*) from pg_stat_replication r join pg_stat_activity a using (pid)
    where a.datid is null and r.application_name not in ('pg_basebackup', 'pg_receivewal')));
end $$;

-- The count of slot 0 leaps to a fresh token, which no copy can reach by admissions that failed.
create or replace function rangefence.record_admission(token bigint) returns void
language plpgsql as $$
begin
  perform rangefence.take_slot(0, 1, 1);
  update rangefence.slots set commits = token where slot = 0 and commits < token;
  update rangefence.meta
    set awaited_origin = case when rangefence.awaits_every_standby() then rangefence.origin() else 0 end;
end $$;

-- Withdraws the record once a standby follows that commits do not wait for. It stays withdrawn until
-- the next admission, since that standby may be promoted long after it was last connected. The
-- commit need not wait: it enters the marks when a later one has.
create or replace procedure rangefence.review_standbys(instance bigint) language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  set local lock_timeout = '1s';
  if rangefence.instance() = instance and (select awaited_origin <> 0 from rangefence.meta)
      and not rangefence.awaits_every_standby() then
    perform rangefence.unlock();
    set local synchronous_commit = local;
    perform rangefence.take_slot(0, 1, 1);
    update rangefence.meta set awaited_origin = 0;
  end if;
  commit;
end $$;

-- A server that recovered from an archive has received no log, and a dump has another origin. Tables
-- with no record were last admitted by a release that kept none, and whose lineages were others.
create or replace function rangefence.was_awaited(instance bigint) returns boolean
language plpgsql as $$
begin
  return rangefence.require(instance, '{}') and (
    select awaited_origin is null
      or (awaited_origin = rangefence.origin() and pg_last_wal_receive_lsn() is not null)
    from rangefence.meta);
end $$;
