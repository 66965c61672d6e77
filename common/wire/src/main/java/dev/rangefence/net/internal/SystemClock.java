package dev.rangefence.net.internal;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.CoreWaits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;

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

  /** Only Linux keeps them. */
  @Override
  public CoreWaits threadCoreWaits() {
    try {
      String[] fields = Files.readString(Path.of("/proc/thread-self/schedstat")).split("\\s", -1);
      return new CoreWaits(Long.parseLong(fields[2]), Long.parseLong(fields[1]));
    } catch (IOException e) {
      return CoreWaits.NONE;
    }
  }

  /** Finding the bean takes a fifth of a millisecond each time. */
  private static final class Threads {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }
}
