package dev.rangefence.cache.stats;

import dev.rangefence.protocol.CacheStats;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a server's statistics away from its loops, where that would hold up hits for
 * milliseconds. Those who ask before a gathering has begun share it, so one at most is queued. Any
 * thread.
 */
public final class StatsGatherer {
  private final Executor aside;
  private final Supplier<CacheStats> source;
  private @Nullable CompletableFuture<CacheStats> queued;

  public StatsGatherer(Executor aside, Supplier<CacheStats> source) {
    this.aside = aside;
    this.source = source;
  }

  public synchronized CompletableFuture<CacheStats> gather() {
    CompletableFuture<CacheStats> result = queued;
    if (result == null) {
      CompletableFuture<CacheStats> next = new CompletableFuture<>();
      queued = next;
      aside.execute(() -> fill(next));
      return next;
    }
    return result;
  }

  private void fill(CompletableFuture<CacheStats> result) {
    synchronized (this) {
      queued = null;
    }
    result.complete(source.get());
  }
}
