package dev.rangefence.launcher.roles;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times one small synced write a second, which is what every commit waits for. So a slow disk is
 * named on an idle node too, and on a follower that holds up no commit yet. Any thread.
 */
final class DiskProbe {
  /** Ten times a spinning disk's. The alert DiskSlow has the same limit. */
  private static final Duration SLOW = Duration.ofMillis(100);

  /** A write that is still under way after this long counts by itself. */
  private static final Duration HUNG = Duration.ofSeconds(3);

  private static final Logger LOG = System.getLogger(DiskProbe.class.getName());
  private static final int SAMPLES = 10;

  private final LongSupplier nanos;
  private final Queue<Long> latest = new ArrayDeque<>(Collections.nCopies(SAMPLES, 0L));
  private @Nullable Long startNanos;

  DiskProbe(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Goes on until the process ends. */
  static DiskProbe startIn(Path folder) {
    DiskProbe probe = new DiskProbe(System::nanoTime);
    Path file = folder.resolve("disk-probe");
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-probe").daemon().factory())
        .scheduleWithFixedDelay(() -> probe.time(() -> write(file)), 1, 1, SECONDS);
    return probe;
  }

  private static void write(Path file) {
    try {
      Files.write(file, new byte[4096], CREATE, WRITE, DSYNC);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot probe the disk", e); // Its replicas report a full or broken one.
    }
  }

  void time(Runnable write) {
    long start = nanos.getAsLong();
    synchronized (this) {
      startNanos = start;
    }
    write.run();
    synchronized (this) {
      startNanos = null;
      latest.remove();
      latest.add(nanos.getAsLong() - start);
    }
  }

  /** The median of the last writes, or the age of one that hangs. */
  synchronized Duration usual() {
    long open = startNanos == null ? 0 : nanos.getAsLong() - startNanos;
    return Duration.ofNanos(
        open > HUNG.toNanos() ? open : latest.stream().sorted().toList().get((SAMPLES - 1) / 2));
  }

  Optional<String> problem() {
    return Optional.of(usual())
        .filter(time -> time.compareTo(SLOW) > 0)
        .map(time -> "it is slow: a small synced write takes " + time.toMillis() + " ms");
  }
}
