-- Tells one database in one run of one server from any other. A promotion, a copy and a restart each make a new one.
(select pg_catalog.hashint8extended(
    (extract(epoch from pg_catalog.pg_postmaster_start_time()) * 1000000)::bigint, oid::bigint) & 4611686018427387903
  from pg_catalog.pg_database where datname = pg_catalog.current_database())
