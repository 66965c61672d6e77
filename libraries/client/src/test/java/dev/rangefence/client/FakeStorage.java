package dev.rangefence.client;

import dev.rangefence.core.Key;
import java.time.Duration;

/**
 * What is behind a {@link FakeCluster} that has misses. It answers so many keys a second, in turn.
 * As a cache server does, it refuses reads with no permit once its queue stands, and others once
 * that is long.
 */
final class FakeStorage {
  /** Keys that begin so are misses. */
  static final String MISS = "miss";

  /** Keys that begin so are in a group that refuses everything. */
  static final String SHED = "shed";

  static final long REFUSED = -1;

  private static final long STANDING_NANOS = 20_000_000;
  private static final long LONG_NANOS = 100_000_000;

  int keysPerSecond;
  Duration delay = Duration.ZERO;
  private long busyUntilNanos;

  FakeStorage(int keysPerSecond) {
    this.keysPerSecond = keysPerSecond;
  }

  /** How long the key's answer takes, which is 0 for a hit. */
  long nanosFor(Key key, boolean hasPermit, long nowNanos) {
    String name = key.toString();
    if (!name.startsWith(MISS)) {
      return name.startsWith(SHED) ? REFUSED : 0;
    } else if (busyUntilNanos - nowNanos > (hasPermit ? LONG_NANOS : STANDING_NANOS)) {
      return REFUSED;
    }
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + 1_000_000_000 / keysPerSecond;
    return busyUntilNanos - nowNanos + delay.toNanos();
  }
}
