package dev.rangefence.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** Linux wakes sleepers up to 50 µs late by default, which would be charged to each query. */
public final class PreciseSleep {
  private static final Path THIS_THREAD = Path.of("/proc/thread-self");

  private PreciseSleep() {}

  /** Asks the kernel to wake the calling thread on time. */
  public static void enable() {
    if (!Files.isSymbolicLink(THIS_THREAD)) {
      return;
    }
    try {
      Path threadId = Files.readSymbolicLink(THIS_THREAD).getFileName();
      Path slack = Path.of("/proc").resolve(threadId).resolve("timerslack_ns");
      if (Files.isWritable(slack)) {
        Files.writeString(slack, "1");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts threads that share the pacer's operations, for a client whose reads wait. */
  public static void drive(Pacer pacer, int callers) {
    for (int caller = 0; caller < callers; caller++) {
      Thread.ofPlatform()
          .daemon()
          .name("caller")
          .start(() -> {
            enable();
            pacer.serve(callers);
          });
    }
  }

  static void drive(Pacer pacer) {
    enable();
    for (long nanos = pacer.turn(); nanos != Pacer.DONE; nanos = pacer.turn()) {
      LockSupport.parkNanos(nanos);
    }
  }
}
