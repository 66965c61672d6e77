package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lines up the transactions that have met at a key. If all tried again at once, one would win each
 * round, and the unlucky would run out of time. No answer's truth depends on this. For any thread.
 */
final class Turns {
  private final Map<Key, CompletableFuture<Boolean>> lastInLine = new ConcurrentHashMap<>();

  boolean hasLine(Key key) {
    return lastInLine.containsKey(key);
  }

  /**
   * Starts a write that cannot lose a race, once those now in line at its keys have ended. It takes
   * no place in line, so that such writes still share commits, and it waits half its time at most.
   */
  CompletableFuture<Resp> giveWay(
      List<Key> keys, Executor loop, Duration limit, Supplier<CompletableFuture<Resp>> work) {
    CompletableFuture<?>[] ahead =
        keys.stream()
            .map(lastInLine::get)
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new);
    if (ahead.length == 0) {
      return work.get();
    }
    return CompletableFuture.allOf(ahead)
        .thenApply(_ -> true)
        .completeOnTimeout(false, limit.toNanos() / 2, TimeUnit.NANOSECONDS)
        .thenComposeAsync(_ -> work.get(), loop);
  }

  /** Starts {@code work} on {@code loop} once those ahead have ended, or {@code limit} has. */
  CompletableFuture<Resp> take(
      Key key, Executor loop, Duration limit, Supplier<CompletableFuture<Resp>> work) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    CompletableFuture<Boolean> ahead = lastInLine.put(key, ended);
    return (ahead == null ? CompletableFuture.completedFuture(true) : ahead.copy())
        .completeOnTimeout(false, limit.toNanos(), TimeUnit.NANOSECONDS)
        .thenComposeAsync(_ -> work.get(), loop)
        .whenComplete((_, _) -> {
          lastInLine.remove(key, ended);
          ended.complete(true);
        });
  }
}
