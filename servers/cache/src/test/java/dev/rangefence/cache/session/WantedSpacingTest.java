package dev.rangefence.cache.session;

import static dev.rangefence.protocol.Trace.MAX_SPACING_NANOS;
import static dev.rangefence.protocol.Trace.MIN_SPACING_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.Trace;
import org.junit.jupiter.api.Test;

class WantedSpacingTest implements Clock {
  private static final long PERIOD_NANOS = 100_000_000;

  private final WantedSpacing spacing = new WantedSpacing();
  private long nowNanos;
  private long cpuNanos;

  @Test
  void itFollowsTheLoopsLoadAndHoldsInBetween() {
    assertThat(after(0.5)).isZero();
    assertThat(after(0.9)).isEqualTo(MIN_SPACING_NANOS);
    assertThat(after(0.7)).isEqualTo(2 * MIN_SPACING_NANOS);
    assertThat(after(0.6)).isEqualTo(MAX_SPACING_NANOS);
    assertThat(after(1)).isEqualTo(MAX_SPACING_NANOS);
    assertThat(after(0.4)).isEqualTo(MAX_SPACING_NANOS);
    assertThat(after(0.3)).isEqualTo(2 * MIN_SPACING_NANOS);
    assertThat(after(0.1)).isEqualTo(MIN_SPACING_NANOS);
    assertThat(after(0.1)).isZero();
  }

  /** As the client reads it. */
  private long after(double busyShare) {
    nowNanos += PERIOD_NANOS;
    cpuNanos += (long) (busyShare * PERIOD_NANOS);
    long trace = Trace.withSpacing(Trace.of(nowNanos), spacing.nanos(this, nowNanos));
    assertThat(Trace.waitedFor(trace)).isEqualTo(Trace.Wait.NOTHING);
    assertThat(Trace.heldNanos(trace)).isZero();
    return Trace.spacingNanos(trace);
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public long wallMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public long threadCpuNanos() {
    return cpuNanos;
  }
}
