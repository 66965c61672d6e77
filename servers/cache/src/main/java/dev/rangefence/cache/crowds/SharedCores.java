package dev.rangefence.cache.crowds;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.CoreWaits;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells whether all cache servers share one machine whose cores are full. Repeaters add work in
 * order to spread it, and there it has nowhere to go (R11). A server that lacks a core on a machine
 * of its own needs them all the more.
 *
 * <p>The sign is how long one loop waits for a core each time that it needs one. Unlike its share
 * of busy time, that does not change when it gains or loses a crowd. On that loop.
 */
public final class SharedCores {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** Of fewer waits, one behind the compiler would decide the mean. */
  private static final int ENOUGH_WAITS = 100;

  private static final long FULL_WAIT_NANOS = 250_000;
  private static final long FREE_WAIT_NANOS = 80_000;

  static final boolean GATE = System.getenv("TRIAL_G") != null;
  private final Clock clock;
  private final Supplier<RangeMap> map;
  private CoreWaits counted = CoreWaits.NONE;
  private long reviewedNanos;
  private boolean full;

  public SharedCores(Clock clock, Supplier<RangeMap> map) {
    this.clock = clock;
    this.map = map;
    this.reviewedNanos = clock.nanos();
  }

  public boolean areFull(long nowNanos) {
    if (nowNanos - reviewedNanos >= PERIOD_NANOS) {
      reviewedNanos = nowNanos;
      full = GATE && isOneMachine() && waitsAreLong();
    }
    return full;
  }

  private boolean isOneMachine() {
    return map.get().servers().stream().map(it -> it.address().host()).distinct().count() == 1;
  }

  private boolean waitsAreLong() {
    CoreWaits waits = clock.threadCoreWaits();
    long count = waits.count() - counted.count();
    if (count < ENOUGH_WAITS) {
      return full;
    }
    long meanNanos = (waits.nanos() - counted.nanos()) / count;
    counted = waits;
    return meanNanos >= (full ? FREE_WAIT_NANOS : FULL_WAIT_NANOS);
  }
}
