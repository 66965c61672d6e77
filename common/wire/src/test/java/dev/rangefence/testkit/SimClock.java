package dev.rangefence.testkit;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.CoreWaits;
import java.time.Duration;

/** One machine's clocks. They start anywhere, and can drift, step and stand still. */
public final class SimClock implements Clock {
  private static final long START_OF_2027_MILLIS = 1_798_761_600_000L;

  private final SimWorld world;
  private long sinceNanos;
  private long elapsedNanos;
  private long monotonicOriginNanos;
  private long wallOriginMillis;
  private double rate = 1;
  private CoreWaits coreWaits = CoreWaits.NONE;

  SimClock(SimWorld world) {
    this.world = world;
    // Half of all clocks wrap around within a minute, which catches comparisons by less-than.
    this.monotonicOriginNanos =
        world.random().nextBoolean()
            ? Long.MAX_VALUE - world.random().nextLong(Duration.ofMinutes(1).toNanos())
            : world.random().nextLong();
    this.wallOriginMillis = START_OF_2027_MILLIS + world.random().nextInt(3_600_000);
  }

  @Override
  public long nanos() {
    return monotonicOriginNanos + elapsedNanos();
  }

  @Override
  public long wallMillis() {
    return wallOriginMillis + elapsedNanos() / 1_000_000;
  }

  @Override
  public CoreWaits threadCoreWaits() {
    return coreWaits;
  }

  /** Adds to each thread's account of its waits for a core. They take no simulated time. */
  public void countCoreWaits(int count, Duration each) {
    coreWaits =
        new CoreWaits(coreWaits.count() + count, coreWaits.nanos() + count * each.toNanos());
  }

  /** From now on both clocks run fast (above 0) or slow by this share. */
  public void drift(double share) {
    elapsedNanos = elapsedNanos();
    sinceNanos = world.nowNanos();
    rate = 1 + share;
  }

  /** Sets the wall clock forwards or back. */
  public void stepWall(Duration step) {
    wallOriginMillis += step.toMillis();
  }

  /** Takes out of the monotonic clock a time for which the machine was suspended. */
  void forget(long nanos) {
    monotonicOriginNanos -= (long) (nanos * rate);
  }

  long trueNanos(long localNanos) {
    return (long) Math.ceil(localNanos / rate);
  }

  private long elapsedNanos() {
    return elapsedNanos + (long) ((world.nowNanos() - sinceNanos) * rate);
  }
}
