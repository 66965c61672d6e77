package dev.rangefence.postgres;

/**
 * Expressions that say what is wrong with the tables, or are null. A restore goes on after an
 * error, so any part may be missing, and a table that it could not drop has the dump's rows too.
 */
final class Defects {
  private static final String REMEDY =
      " If a restore is running, let it finish. If one has failed, restore the whole schema again";

  /** What {@link #ANY} yields until {@code count-rows.sql} has seen these tables. */
  static final String UNCOUNTED = "the rows of rangefence.objects have yet to be counted";

  /**
   * For any format. A restore adds triggers last, and a unique index fails on rows in double. Names
   * are looked up in the statement's snapshot: {@code to_regclass} sees a later state, in which
   * {@code REINDEX CONCURRENTLY} may have given the name to an index that is not valid here yet.
   */
  static final String OF_ANY_FORMAT =
      """
      (select case
        when bool_or(relpersistence <> 'p')
          then 'a table in schema rangefence is unlogged, so a crash would empty it'
        when bool_or(guarded and c.oid is not null and not exists (select from pg_trigger
            where tgrelid = c.oid and tgname = 'refuse_bypass' and tgenabled in ('A', 'O')))
          then 'a refuse_bypass trigger is off or missing, so a write could bypass the cache.'
            || ' Enable it, or let the restore finish'
        when bool_or(absent)
          then 'schema rangefence lacks ' || string_agg(name, ', ') filter (where absent) || '.%1$s'
        when (select count(*) from rangefence.meta) > 1
          then 'rangefence.meta has several rows, as after a restore over existing tables.'
            || ' Delete the one that was restored, or restore the whole schema again'
        end
      from (values
          ('meta', 1, exists (select from pg_attribute
            where attrelid = to_regclass('rangefence.meta') and attname = 'awaited_origin')),
          ('objects', 1, true), ('guards', 1, true), ('slots', 2, true),
          ('objects_by_key', 1, false), ('tombstones', 1, false), ('guards_pkey', 1, false),
          ('refused_pkey', 1, false), ('slots_pkey', 2, false),
          ('keys_by_head', 2, false), ('keys_by_tail', 2, false)) parts(name, since, guarded)
        left join pg_class c on c.relname = name::name
          and c.relnamespace = (select oid from pg_namespace where nspname = 'rangefence'),
        lateral (select c.oid is null
          or exists (select from pg_index where indexrelid = c.oid and not indisvalid) as absent) a
      where since <= (select min(format) from rangefence.meta))
      """
          .formatted(REMEDY);

  /** For a query of {@code meta}, in tables that have had {@code witnesses.sql}. */
  static final String ANY =
      """
      coalesce(%1$s, case
        when not exists (select from rangefence.objects where pos = 0 and value is null and version = 1)
          then 'rangefence.objects lacks its rows, as after a restore that failed.%2$s'
        when array_position(rangefence.counts(), null) is not null
          then 'rangefence.slots lacks its rows, as after a restore that failed.%2$s'
        when (objects_id = rangefence.id_of('rangefence.objects'))
            <> (slots_id = rangefence.id_of('rangefence.slots'))
          then 'only one of rangefence.objects and rangefence.slots was restored.%2$s'
        when not exists (select from rangefence.slots where slot = 64 and commits = rangefence.origin())
          then '%3$s'
        else (select case
          when count(*) = 0 then 'rangefence.slots lacks its rows, as after a restore that failed.%2$s'
          when max(commits) > 0 then 'rangefence.objects lacks ' || max(commits) || ' of its rows.%2$s'
          when max(commits) < 0 then 'rangefence.objects has ' || -max(commits) || ' rows too many.%2$s'
          end from rangefence.slots where slot = 65)
        end)
      """
          .formatted(OF_ANY_FORMAT, REMEDY, UNCOUNTED);

  private Defects() {}
}
