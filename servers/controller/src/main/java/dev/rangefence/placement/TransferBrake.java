package dev.rangefence.placement;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Slows the balancing of leaders in groups where it does not last. Each transfer stops writes for a
 * moment, so on overloaded machines, where it fails or the heir is deposed, repeating it at once
 * adds to the overload. Balance is never urgent.
 */
final class TransferBrake {
  private static final long MEMORY_NANOS = Duration.ofSeconds(15).toNanos();
  private static final List<Integer> REST_SECONDS = List.of(0, 0, 4, 8, 16, 30);

  private record Streak(int repeats, long restsUntilNanos) {}

  private final Clock clock;
  private final Map<Integer, Streak> streaks = new TreeMap<>();

  TransferBrake(Clock clock) {
    this.clock = clock;
  }

  /** Notes that a transfer has ended, well or not. */
  void noteTransfer(int group) {
    long now = clock.nanos();
    streaks.values().removeIf(streak -> now - streak.restsUntilNanos() > MEMORY_NANOS);
    Streak last = streaks.get(group);
    int repeats = last == null ? 0 : Math.min(last.repeats() + 1, REST_SECONDS.size() - 1);
    streaks.put(
        group, new Streak(repeats, now + TimeUnit.SECONDS.toNanos(REST_SECONDS.get(repeats))));
  }

  boolean isResting(int group) {
    Streak streak = streaks.get(group);
    return streak != null && clock.nanos() - streak.restsUntilNanos() < 0;
  }
}
