package dev.rangefence.cache.owner;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The ranges whose guards storage has refused, in line for fresh tokens (G6). A range with a
 * waiting write skips the line, and should find the controllers and storage idle. On PostgreSQL an
 * install even stops all writes while it runs. So the others go a few at a time, and after each
 * step the line rests for longer than that step's guards took to go in. One loop only.
 */
final class LostGuards {
  private static final int RANGES_PER_STEP = 64;
  private static final long SHORTEST_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final int STEPS_PER_PERIOD = 4;

  /** A storage group that is silent must not keep the others' ranges without guards. */
  private static final long LONGEST_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration LOOK = Duration.ofMillis(5);

  private final Loop loop;
  private final Consumer<HeldRange> askForToken;
  private final Predicate<HeldRange> lacksGuard;

  /** A range joins once for each time that its guard went in. */
  private final Queue<HeldRange> line = new ArrayDeque<>();

  private boolean stepping;

  /**
   * @param lacksGuard whether a guard has yet to go in where a range was, under whichever token
   */
  LostGuards(Loop loop, Consumer<HeldRange> askForToken, Predicate<HeldRange> lacksGuard) {
    this.loop = loop;
    this.askForToken = askForToken;
    this.lacksGuard = lacksGuard;
  }

  void add(List<HeldRange> ranges) {
    line.addAll(ranges);
    if (!stepping) {
      stepping = true;
      loop.schedule(SHORTEST_PERIOD_NANOS, this::step); // The writes that met the loss go first.
    }
  }

  private void step() {
    List<HeldRange> asked = new ArrayList<>();
    while (asked.size() < RANGES_PER_STEP && !line.isEmpty()) {
      HeldRange range = line.remove();
      if (!range.wantsToken()) {
        askForToken.accept(range);
        asked.add(range);
      }
    }
    stepping = !asked.isEmpty();
    if (stepping) {
      awaitGuards(asked, loop.clock().nanos());
    }
  }

  private void awaitGuards(List<HeldRange> asked, long sinceNanos) {
    long tookNanos = loop.clock().nanos() - sinceNanos;
    long periodNanos =
        Math.clamp(STEPS_PER_PERIOD * tookNanos, SHORTEST_PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    if (periodNanos < LONGEST_PERIOD_NANOS && asked.stream().anyMatch(lacksGuard)) {
      loop.schedule(LOOK, () -> awaitGuards(asked, sinceNanos));
    } else {
      loop.schedule(Math.max(0, periodNanos - tookNanos), this::step);
    }
  }
}
