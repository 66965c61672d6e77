package dev.rangefence.cache.owner;

import dev.rangefence.protocol.map.RangeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this server is still warming up (M3). It does so only if it joins a cluster that has
 * owners, and stops once it is given a range all the same, since it is then needed. One loop only.
 */
final class Warmth {
  private final Supplier<CompletableFuture<Void>> warmUp;
  private final CompletableFuture<Void> warm = new CompletableFuture<>();
  private @Nullable CompletableFuture<Void> running;

  /**
   * @param warmUp starts the work, whose future completes on the loop, and ends it if completed
   */
  Warmth(Supplier<CompletableFuture<Void>> warmUp) {
    this.warmUp = warmUp;
  }

  boolean isWarming() {
    return !warm.isDone();
  }

  void whenWarm(Runnable task) {
    warm.thenRun(task);
  }

  void onMap(RangeMap map) {
    if (!isWarming() || running != null) {
      return;
    }
    if (map.ownerAt(0) == null) {
      end();
    } else {
      running = warmUp.get();
      running.thenRun(this::end);
    }
  }

  void end() {
    warm.complete(null);
    if (running != null) {
      running.complete(null);
    }
  }
}
