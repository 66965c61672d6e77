-- The format of Rangefence's schemas: 0 if there are none, and -1 if it is unknown.
-- The objects tell it, since a dump may leave comments out. Format 1 comes first: restored over a later
-- format, it brings its own triggers, and leaves the objects that it does not know.
select case
  when exists (select from pg_class c join pg_namespace n on n.oid = relnamespace
    where nspname = 'rangefence_guard' and (relname, relkind) in (('fronted', 'r'), ('opened_on', 'S'))) then 1
  when exists (select from pg_proc p join pg_namespace n on n.oid = pronamespace
    where nspname = 'rangefence_front' and proname = 'format_2') then 2
  when exists (select from pg_namespace where nspname = 'rangefence_front') then -1
  else 0 end
