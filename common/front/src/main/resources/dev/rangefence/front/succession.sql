-- What a database knows of its place among the primaries of a cluster (F14, F15). Succession.java reads and sets it.
--
-- These sequences are logged, so a standby and a dump have their original's values, which name another run.
--
--   released    the run whose fronted tables take writes
--   wanted      this run XOR the second at which a writer began to wait for that
--   holder      the cluster that last released it
--   lineage     see Sight.java. It differs from the database's own if that has been promoted or copied since.
--   nominee     the last run of this database that a cluster was about to record, XOR that cluster
--   nominator   the run that the cluster had recorded then, XOR the cluster
--   subscribed  1 if a subscription was made here since the last release
create sequence subscribed minvalue 0;
create sequence released minvalue -9223372036854775808;
create sequence wanted minvalue -9223372036854775808;
create sequence holder minvalue -9223372036854775808;
create sequence lineage minvalue -9223372036854775808;
create sequence nominee minvalue -9223372036854775808;
create sequence nominator minvalue -9223372036854775808;

-- A standby that is away must not hold it up.
create function set_succession(names regclass[], marks bigint[]) returns void language plpgsql as $$
begin
  set local synchronous_commit = local;
  perform setval(name, mark) from unnest(names, marks) u(name, mark);
end $$;

-- Comes before the record, so that whichever run the cluster has recorded, a restart is known as its heir.
create function nominate(cluster bigint, recorded bigint) returns void language plpgsql
set search_path from current as $$
begin
  perform set_succession('{nominator,nominee}', array[recorded # cluster, this_run() # cluster]);
end $$;

-- The cluster has recorded this run, and no lease on another is left.
create function release_to(cluster bigint, lineage bigint) returns void language plpgsql
set search_path from current as $$
begin
  perform nominate(cluster, this_run());
  perform set_succession('{holder,lineage,subscribed,released,wanted}',
    array[cluster, lineage, 0, this_run(), this_run()]);
end $$;

-- The operator's word that no cache server reads another database in this one's place.
create function release() returns void language plpgsql set search_path from current as $$
begin
  perform outwait_leases(spare_open => false) where not is_released();
  perform set_succession('{subscribed,released,wanted}', array[0, this_run(), this_run()]);
end $$;

-- The cluster reads another database, so the fronted tables here take no more writes.
create function retire() returns void language plpgsql set search_path from current as $$
begin
  perform set_succession('{released}', '{-1}');
end $$;

-- A subscription fills a copy long before that takes its original's place, or keeps the original up to date afterwards.
-- One that a promoted standby has inherited brings rows that no cache hears of, and waits like any writer.
create function await_release_of_rows() returns void language plpgsql as $$
begin
  if is_released() then return; end if;
  if exists (select from pg_stat_get_subscription(null) where pid = pg_backend_pid())
      and (pg_sequence_last_value('lineage') >> 32 is distinct from ({origin}) >> 32
        or pg_sequence_last_value('subscribed') = 1 or pg_sequence_last_value('released') = -1) then
    return;
  end if;
  perform await_release();
end $$;
