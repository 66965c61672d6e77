package dev.rangefence.net.internal;

import dev.rangefence.core.time.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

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
    return Threads.BEAN.getCurrentThreadCpuTime();
  }

  /** Finding the bean takes a fifth of a millisecond each time. */
  private static final class Threads {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }
}
