-- What Sight.java holds, in one round trip. It runs no code of the database's users, and a standby answers it too.
begin isolation level read committed, read only;
set local search_path = pg_catalog, pg_temp;
set local statement_timeout = 0;
set local lock_timeout = '500ms';
select {run} as run,
  case when not pg_is_in_recovery() then
    {origin} | ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::bigint end as lineage,
  array_agg(relname::text) as names, array_agg(pg_sequence_last_value(c.oid)) as marks
from pg_class c
where relnamespace = (select oid from pg_namespace
    where nspname = 'rangefence_front' and pg_get_userbyid(nspowner) = session_user)
  and relkind = 'S' and relname in ('released', 'wanted', 'holder', 'lineage', 'nominee', 'nominator');
commit
