package dev.rangefence.cli.common;

import dev.rangefence.core.internal.Causes;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Works on the pieces of a bulk job side by side. */
public final class SideBySide {
  /** The work on one piece. */
  @FunctionalInterface
  public interface Job<T> {
    void run(T piece) throws IOException;
  }

  private SideBySide() {}

  /**
   * Neighbouring pieces share a group or a server, so those that run together lie far apart. After
   * a failure no further piece is begun. It is thrown once those under way have ended.
   */
  public static <T> void run(List<T> pieces, int threads, Job<T> job) throws IOException {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, pieces.size())
          .boxed()
          .sorted(Comparator.comparing(Integer::reverse, Integer::compareUnsigned))
          .map(pieces::get)
          .forEach(piece ->
              pool.execute(() -> {
                try {
                  if (failure.get() == null) {
                    job.run(piece);
                  }
                } catch (IOException | RuntimeException | Error e) {
                  failure.compareAndSet(null, Causes.unwrap(e));
                }
              }));
    }
    switch (failure.get()) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }
}
