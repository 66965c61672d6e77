package dev.rangefence.front;

import dev.rangefence.core.time.Clock;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server's sessions with the one primary to which its address leads (F14). No lease and no
 * miss outlasts the latest {@link Canvass} by a term, and a new primary's first commit waits
 * longer.
 *
 * <p>Logins are dear, so servers share a canvass. Each shows its latest in the name of its lease's
 * session. One that has passed, and was not there at the last look, began after that look.
 */
final class SolePrimary {
  /** Less than the time between two renewals. */
  private static final Duration FRESH_FOR = Duration.ofMillis(200);

  /** A lease counts from the canvass, so an older one would leave too little of it. */
  private static final Duration SHARED_FOR = Duration.ofMillis(600);

  /** The address may lead elsewhere from this server than from the others. */
  private static final Duration OWN_CANVASS_EVERY = Duration.ofSeconds(10);

  private static final String PASSED = " ok";

  /** Only sessions of this role count, since anybody can choose a name. */
  private static final String SHOWN =
      """
      select array(select application_name from pg_catalog.pg_stat_get_activity(null)
        where pg_catalog.starts_with(application_name, ?) and pg_catalog.pg_get_userbyid(usesysid) = session_user)
      """;

  /** What was so at some time after a reading of both clocks, since a suspension stops one. */
  private record Seen(PrimaryRun primary, long nanos, long wallMillis) {}

  private final Canvass canvass;
  private final Clock clock;

  /** Servers with another address have asked other hosts. */
  private final String label;

  private volatile @Nullable Seen sole;
  private volatile @Nullable Seen ownCanvass;
  private @Nullable Seen lastLook;
  private Set<String> lastShown = Set.of();

  SolePrimary(Map<String, Primary.Login> hosts, Clock clock) {
    this.canvass = new Canvass(hosts);
    this.clock = clock;
    this.label = "rangefence %08x ".formatted(hosts.keySet().hashCode());
  }

  /**
   * For the lease's thread. Throws unless the session is with the only primary.
   *
   * @return how long before this call the proof of that may have begun
   */
  Duration renew(Session session) throws SQLException {
    canvass.glance();
    Seen latest = sole;
    if (latest != null && holds(latest, session, FRESH_FOR)) {
      return age(latest);
    }
    Seen before = lastLook;
    Set<String> known = lastShown;
    Seen now = now(session.primaryRun());
    List<String> shown =
        session.query(
            SHOWN,
            executed -> List.of((String[]) Session.onlyRow(executed).getArray(1).getArray()),
            label);
    lastLook = now;
    lastShown = Set.copyOf(shown.stream().map(name -> name.replace(PASSED, "")).toList());
    if (before != null
        && holds(before, session, SHARED_FOR)
        && shown.stream()
            .anyMatch(name -> name.endsWith(PASSED) && !known.contains(name.replace(PASSED, "")))
        && share(before, session)) {
      return age(before);
    }
    String name = label + UUID.randomUUID();
    show(session, name);
    canvass(session);
    show(session, name + PASSED);
    lastShown = Set.copyOf(Stream.concat(lastShown.stream(), Stream.of(name)).toList());
    return Duration.ZERO;
  }

  /** No other server's word counts against this one's own. */
  private synchronized boolean share(Seen seen, Session session) throws SQLException {
    boolean agrees = holds(ownCanvass, session, OWN_CANVASS_EVERY);
    if (agrees) {
      sole = seen;
    }
    return agrees;
  }

  private static void show(Session session, String name) throws SQLException {
    session.run("select pg_catalog.set_config('application_name', ?, false)", name);
  }

  /** Throws unless what the session has read so far came from the only primary. */
  void confirm(Session session) throws SQLException {
    if (!holds(sole, session, FrontedStore.USABLE_TERM)) {
      synchronized (this) {
        if (!holds(sole, session, FrontedStore.USABLE_TERM)) {
          canvass(session);
        }
      }
    }
  }

  /** Throws if another server is known to be the only primary. It never waits for a canvass. */
  void leaveFormer(Session session) throws SQLException {
    Seen seen = sole;
    if (seen != null
        && !seen.primary().equals(session.primaryRun())
        && age(seen).compareTo(FrontedStore.USABLE_TERM) < 0) {
      throw moved();
    }
  }

  private synchronized void canvass(Session session) throws SQLException {
    Seen began = now(session.primaryRun());
    Seen found = null;
    try {
      found = new Seen(canvass.solePrimary(), began.nanos(), began.wallMillis());
    } finally {
      sole = found;
      ownCanvass = found;
    }
    if (!found.primary().equals(began.primary())) {
      throw moved();
    }
  }

  synchronized void close() {
    canvass.close();
  }

  private static SQLException moved() {
    return Canvass.unavailable("the address now leads to another primary");
  }

  private Seen now(PrimaryRun primary) {
    return new Seen(primary, clock.nanos(), clock.wallMillis());
  }

  private boolean holds(@Nullable Seen seen, Session session, Duration limit) throws SQLException {
    return seen != null
        && seen.primary().equals(session.primaryRun())
        && age(seen).compareTo(limit) < 0
        && !hasARival(seen.primary());
  }

  /** A distant host answers too late for any canvass, so its word counts from when it comes. */
  boolean hasARival(PrimaryRun primary) {
    return canvass.knowsARivalOf(primary);
  }

  private Duration age(Seen seen) {
    return Stream.of(
            Duration.ofNanos(clock.nanos() - seen.nanos()),
            Duration.ofMillis(clock.wallMillis() - seen.wallMillis()))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
