package dev.rangefence.net.internal;

import dev.rangefence.core.time.Clock;
import java.lang.management.ManagementFactory;

/** This machine's clocks. */
public enum SystemClock implements Clock {
  INSTANCE;

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  /** Only servers ask, so an application needs no {@code java.management}. */
  @Override
  public long threadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
