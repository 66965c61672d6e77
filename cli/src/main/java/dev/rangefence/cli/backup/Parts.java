package dev.rangefence.cli.backup;

import dev.rangefence.core.internal.Causes;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Works on a backup's parts side by side. */
final class Parts {
  /** The work on one part. */
  @FunctionalInterface
  interface Job {
    void run(int part) throws IOException;
  }

  private Parts() {}

  /** After a failure no further part is begun. It is thrown once those under way have ended. */
  static void forEach(int threads, Job job) throws IOException {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    int count = Manifest.PARTS.size();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < count; i++) {
        // Neighbours share a group or a server, so parts that run together lie far apart.
        int part = Integer.reverse(i) >>> Integer.numberOfLeadingZeros(count - 1);
        pool.execute(() -> {
          try {
            if (failure.get() == null) {
              job.run(part);
            }
          } catch (IOException | RuntimeException | Error e) {
            failure.compareAndSet(null, Causes.unwrap(e));
          }
        });
      }
    }
    switch (failure.get()) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }
}
