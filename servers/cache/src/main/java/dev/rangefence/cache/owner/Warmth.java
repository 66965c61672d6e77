package dev.rangefence.cache.owner;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this server is still warming up (M3). It stops early once it has ranges and clients,
 * since it is then needed. One loop only.
 */
final class Warmth {
  private final Supplier<CompletableFuture<Void>> warmUp;
  private final CompletableFuture<Void> warm = new CompletableFuture<>();
  private @Nullable CompletableFuture<Void> running;
  private boolean hasRanges;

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

  void begin() {
    if (isWarming() && running == null) {
      running = warmUp.get();
      running.thenRun(this::end);
    }
  }

  void onRanges() {
    hasRanges = true;
  }

  void endIfNeeded(DataPath dataPath) {
    if (isWarming() && hasRanges && dataPath.hasBeenAsked()) {
      end();
    }
  }

  void end() {
    warm.complete(null);
    if (running != null) {
      running.complete(null);
    }
  }
}
