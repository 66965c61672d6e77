package dev.rangefence.front;

import dev.rangefence.core.time.Clock;
import dev.rangefence.store.FrontedStore.Standing;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose last read the database has refused. A lease cannot foresee every cause, and a
 * server whose reads fail must not look well. No answer rests on it. For any thread.
 */
final class Refusals {
  /** Hits tell nothing, so a cause that has been mended would otherwise stay. */
  private static final long SHOWN_NANOS = Duration.ofSeconds(30).toNanos();

  /** Readers choose the names. */
  private static final int MAX_NAMES = 4096;

  private record Refusal(String why, long nanos) {}

  private final Map<String, Refusal> byName = new ConcurrentHashMap<>();
  private final Clock clock;

  Refusals(Clock clock) {
    this.clock = clock;
  }

  /** A statement on several tables has no name, and blames none. */
  void note(@Nullable String name, String why) {
    if (name != null && byName.size() < MAX_NAMES) {
      byName.put(name, new Refusal(why, clock.nanos()));
    }
  }

  void clear(@Nullable String name) {
    if (name != null) {
      byName.remove(name);
    }
  }

  /** The standing's problems, and the refusals of the tables in which it sees none. */
  Map<String, String> addedTo(Standing standing) {
    byName.keySet().retainAll(standing.kept());
    byName.values().removeIf(refusal -> clock.nanos() - refusal.nanos() > SHOWN_NANOS);
    Map<String, String> problems = new TreeMap<>(standing.problems());
    byName.forEach((name, refusal) -> problems.put(name, "its last miss failed: " + refusal.why()));
    return problems;
  }
}
