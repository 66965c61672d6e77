-- Which database this is, how far it has come, and what its standby has (H1 to H5).
-- A node replaces older routines when it starts, while others still call them: so keep each
-- signature, and raise Schema.ROUTINES with every change to any of these scripts. Add and drop no object
-- either, or pg_restore --clean of an earlier release's dump would fail.

create or replace function rangefence.fingerprint(text) returns bigint language sql stable
  return ('x' || left(encode(sha256(convert_to($1, 'UTF8')), 'hex'), 16))::bit(64)::bigint;

-- Changes when the objects move to a new file, or the database is swapped for a copy.
create or replace function rangefence.tables_id() returns text language plpgsql stable as $$
begin
  return (select oid from pg_database where datname = current_database())
    || ' ' || pg_relation_filenode('rangefence.objects');
end $$;

-- Every call checks this, so it asks nothing that is slow. No timeline changes without it: a
-- promoted standby has a start time of its own. Any change to the synchronous standbys' names changes
-- it too, since the controllers rely on what they found at the admission (H5).
create or replace function rangefence.instance() returns bigint language plpgsql stable as $$
begin
  if pg_is_in_recovery() then
    raise exception 'this server is a standby' using errcode = 'RF001';
  end if;
  return (
    select rangefence.fingerprint(concat_ws(' ',
      extract(epoch from pg_postmaster_start_time()), rangefence.tables_id(), cluster_id, life,
      current_setting('synchronous_standby_names')))
    from rangefence.meta limit 1);
end $$;

-- Changes whenever the objects may have other rows than their commits wrote. VACUUM FULL and CLUSTER
-- give the same rows a new file, so the file does not count. Every other way to a new file does: a
-- new table, or one that ALTER TABLE has rewritten, has a new TOAST table, and TRUNCATE needs the
-- trigger switched off, which rewrites the trigger's row.
create or replace function rangefence.origin() returns bigint language plpgsql as $$
begin
  return rangefence.fingerprint(concat_ws(' ', (pg_control_system()).system_identifier,
    (select oid from pg_database where datname = current_database()),
    (select concat_ws(' ', c.oid, reltoastrelid, t.xmin)
      from pg_class c left join pg_trigger t on tgrelid = c.oid and tgname = 'refuse_bypass'
      where c.oid = to_regclass('rangefence.objects'))));
end $$;

create or replace function rangefence.id_of(name text) returns bigint language plpgsql as $$
begin
  return rangefence.fingerprint(
    concat_ws(' ', (pg_control_system()).system_identifier, to_regclass(name)::oid));
end $$;

-- The name of a WAL file starts with the timeline. The control file has it only after a checkpoint.
create or replace function rangefence.lineage() returns bigint language plpgsql as $$
begin
  return rangefence.fingerprint(
    concat_ws(' ', rangefence.origin(), left(pg_walfile_name(pg_current_wal_lsn()), 8)));
end $$;

-- The counts of the first n slots.
create or replace function rangefence.counts(n int default 32) returns bigint[]
language plpgsql stable set enable_seqscan = off set enable_sort = off as $$
begin
  return array(
    select (select commits from rangefence.slots where slot = s order by commits desc limit 1)
    from generate_series(0, n - 1) s);
end $$;

create or replace function rangefence.covers(counts bigint[], other bigint[]) returns boolean
language plpgsql immutable as $$
begin
  for i in 1 .. cardinality(other) loop
    if coalesce(counts[i], 0) < other[i] then
      return false;
    end if;
  end loop;
  return true;
end $$;

-- Raises an error unless this is the instance that the caller may use, and has the commits that the
-- caller knows of. Only the counts show a machine that was rolled back along with its memory.
create or replace function rangefence.require(instance bigint, known bigint[]) returns boolean
language plpgsql stable as $$
begin
  if rangefence.instance() is distinct from instance
      or not rangefence.covers(rangefence.counts(cardinality(known)), known) then
    raise exception 'the database has restarted or changed, and has yet to be examined'
      using errcode = 'RF001';
  end if;
  return true;
end $$;

-- Holds one of n slots until this transaction's commit has reached the standby, raises its count by
-- step, and returns the commit's id. A commit that waits for an absent standby outlives its caller,
-- so the slots also bound how many sessions can be stuck. Slot 0 is for admissions, 1 to 27 are for
-- writes and installs, 28 to 31 for commits that only wait for the standby, and the rest count rows.
--
-- With no step it holds all n, and counts nothing. It first closes slot 32, a turnstile that each write
-- passes, so that a stream of writes cannot starve it.
create or replace function rangefence.take_slot(lowest int, n int, step int) returns bigint
language plpgsql set enable_seqscan = off set enable_sort = off as $$
declare
  s int := lowest;
  id bigint;
begin
  if step is null then
    perform from rangefence.slots where slot = 32 for update;
    for each_slot in lowest .. lowest + n - 1 loop
      perform from rangefence.slots where slot = each_slot order by commits desc limit 1 for update;
    end loop;
    return null;
  end if;
  loop
    perform from rangefence.slots
      where slot = s
        and commits = (select commits from rangefence.slots where slot = s order by commits desc limit 1)
      for update skip locked;
    exit when found;
    s := s + 1;
    if s = lowest + n then
      s := lowest + pg_backend_pid() % n;
      perform from rangefence.slots where slot = s order by commits desc limit 1 for update;
      exit;
    end if;
  end loop;
  update rangefence.slots set commits = commits + step
    where slot = s
      and commits = (select commits from rangefence.slots where slot = s order by commits desc limit 1)
    returning commits * 32 + slot into strict id;
  return id;
end $$;

-- Returns counts whose commits are all on the synchronous standby, and which include every commit
-- that was visible before the call (H5). PostgreSQL shows a commit without the standby's word after
-- a crash or a cancelled wait. But the log reaches the standby in order, so a later commit of our
-- own proves all the earlier ones.
create or replace procedure rangefence.confirm(
  instance bigint, known bigint[], inout counts bigint[] default null)
language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  set local lock_timeout = '1s';
  select rangefence.counts() into strict counts where rangefence.require(instance, known);
  if current_setting('synchronous_standby_names') <> '' and not rangefence.covers(known, counts) then
    perform rangefence.unlock();
    perform rangefence.take_slot(28, 4, 0);
    commit;
  end if;
end $$;

-- Like confirm, but it always commits, so it hangs if the synchronous standby is away.
-- A cache server of release 0.4.1 names itself here, to go on without the controllers. None may (H7).
create or replace procedure rangefence.reach_standbys(
  instance bigint, known bigint[], caller bigint, inout counts bigint[] default null,
  inout awaited int default null, inout forgotten boolean default null)
language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  set local lock_timeout = '1s';
  select rangefence.counts() into strict counts where rangefence.require(instance, known);
  if caller <> 0 then
    raise exception 'no controller answers, and nothing is served without them' using errcode = 'RF001';
  elsif rangefence.awaited_standbys() > 0 then
    perform rangefence.unlock();
    perform rangefence.take_slot(28, 4, 0);
    commit;
  end if;
end $$;

-- Counts a commit that no other copy of the database has, so none passes for this one (H2). Reads
-- need it too, so it commits even where transactions are read-only by default.
create or replace procedure rangefence.admit(
  inout instance bigint, token bigint,
  inout lineage bigint default null, inout counts bigint[] default null)
language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  perform rangefence.unlock();
  perform rangefence.require(instance, '{}');
  perform rangefence.record_admission(token);
  lineage := rangefence.lineage();
  counts := rangefence.counts();
  commit;
end $$;

-- Voids every guard: a restored one may match the token of a write that is still on its way (H4).
create or replace procedure rangefence.begin_life(
  inout instance bigint, new_life bigint, floor bigint,
  inout lineage bigint default null, inout counts bigint[] default null)
language plpgsql as $$
begin
  commit; set transaction isolation level read committed, read write;
  perform rangefence.unlock();
  perform rangefence.take_slot(1, 27, null);
  perform rangefence.require(instance, '{}');
  perform rangefence.record_admission(floor);
  update rangefence.meta
    set life = new_life, highest_token = greatest(highest_token, floor);
  delete from rangefence.guards;
  perform rangefence.settled_guard_at(0);
  instance := rangefence.instance();
  lineage := rangefence.lineage();
  counts := rangefence.counts();
  commit;
end $$;
