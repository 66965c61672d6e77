package dev.rangefence.net.internal;

import dev.rangefence.core.time.Clock;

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
}
