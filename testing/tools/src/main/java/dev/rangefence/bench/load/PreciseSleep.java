package dev.rangefence.bench.load;

import dev.rangefence.core.time.Loop;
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

  /** Starts threads that share the pacer's operations. */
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

  /** Takes the pacer's turns on a loop. */
  public static void driveOn(Loop loop, Pacer pacer) {
    loop.execute(() -> {
      enable();
      takeTurn(loop, pacer);
    });
  }

  /** Always by a timer, even when more is due at once, so that the loop reads replies between. */
  private static void takeTurn(Loop loop, Pacer pacer) {
    long nanos = pacer.turn();
    if (nanos != Pacer.DONE) {
      loop.schedule(nanos, () -> takeTurn(loop, pacer));
    }
  }

  static void drive(Pacer pacer) {
    enable();
    for (long nanos = pacer.turn(); nanos != Pacer.DONE; nanos = pacer.turn()) {
      LockSupport.parkNanos(nanos);
    }
  }
}
