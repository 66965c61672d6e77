-- The high half of a lineage. A restart and a standby keep it, and a database that is loaded from a dump has another.
(select pg_catalog.hashint8extended(system_identifier, d.oid::bigint) << 32
  from pg_catalog.pg_control_system(), pg_catalog.pg_database d where datname = pg_catalog.current_database())
