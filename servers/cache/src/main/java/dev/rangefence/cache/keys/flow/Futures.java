package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Where futures meet loops. */
public final class Futures {
  private Futures() {}

  /**
   * Runs {@code action} as a task of its own. As a mere callback, whatever it threw would vanish
   * into a future that nobody reads, and a broken invariant would not stop the server.
   */
  public static <T> void whenDone(
      CompletableFuture<T> future, Loop loop, BiConsumer<@Nullable T, @Nullable Throwable> action) {
    future.whenComplete((result, failure) -> loop.execute(() -> action.accept(result, failure)));
  }
}
