package dev.rangefence.cache.owner;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Says when a server that is leaving has nothing left to wait for. Only a controller can take its
 * ranges, and only storage can fence it, so it must not wait long for either. One loop only.
 */
final class Departure {
  static final Duration CHECK_PAUSE = Duration.ofMillis(250);

  /** Longer than an election, among the controllers or in storage. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Two missed renewals. A server whose lease has lapsed serves nobody by staying. */
  private static final long LAPSED_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private long renewedNanos;
  private long servedNanos;

  Departure(Clock clock) {
    this.clock = clock;
    this.renewedNanos = clock.nanos();
    this.servedNanos = renewedNanos;
  }

  void onRenewed() {
    renewedNanos = clock.nanos();
  }

  /** Why to give up, or null. Call it every {@link #CHECK_PAUSE}. */
  @Nullable String obstacle(boolean leaseValid, boolean serving) {
    long now = clock.nanos();
    servedNanos = serving ? now : servedNanos;
    if (now - renewedNanos >= (leaseValid ? PATIENCE_NANOS : LAPSED_PATIENCE_NANOS)) {
      return "no controller answers";
    }
    return now - servedNanos >= PATIENCE_NANOS
        ? "its ranges are released, but storage has not taken their new guards"
        : null;
  }
}
