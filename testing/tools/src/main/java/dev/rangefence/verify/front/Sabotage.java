package dev.rangefence.verify.front;

import dev.rangefence.cluster.ApplicationDatabase;

/**
 * The controls. Each takes one rule out of the database's functions, after which a run must fail.
 */
public enum Sabotage {
  /** A fill is kept although a writer holds the key's intent (F5). */
  PROBE("stall", "probe", "pg_try_advisory_xact_lock(intent(", "0 <> (intent("),

  /** A writer goes on after one round, whether or not its keys were dropped (F4). */
  WAIT("no-relay", "ask", "if received then", "if true then"),

  /** The keys that are read together each get a snapshot of their own (F6). */
  TOGETHER("pause", "read_once", "STABLE", "VOLATILE");

  private final String episode;
  private final String function;
  private final String rule;
  private final String replacement;

  Sabotage(String episode, String function, String rule, String replacement) {
    this.episode = episode;
    this.function = function;
    this.rule = rule;
    this.replacement = replacement;
  }

  /** The episode that needs the rule most. */
  public String episode() {
    return episode;
  }

  void apply(ApplicationDatabase database) {
    if (this == TOGETHER) {
      // A shortcut is one query, and has no such rule to lose.
      database.psql("drop function rangefence_front.shortcut, rangefence_front.is_planned_on");
    }
    database.psql(
        "do $$ begin execute replace(pg_get_functiondef('rangefence_front.%s'::regproc), '%s', '%s'); end $$"
            .formatted(function, rule, replacement));
  }
}
