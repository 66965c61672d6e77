package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks for the stamps of watched keys that have no value. All such keys have the version 0, so only
 * a stamp shows that one was created and deleted again. See {@link Batch#checkStamp}.
 */
final class Stamps {
  private static final int AT_ONCE = 64;

  private final LoopContext context;
  private final Queue<Key> left;
  private final long deadlineNanos;
  private final Map<Key, Version> found = new HashMap<>();

  private Stamps(LoopContext context, Collection<Key> keys, long deadlineNanos) {
    this.context = context;
    this.left = new ArrayDeque<>(keys);
    this.deadlineNanos = deadlineNanos;
  }

  /** The future fails with a {@link BadCommand} that says why, if some stamp cannot be had. */
  static CompletableFuture<Map<Key, Version>> of(
      LoopContext context, Collection<Key> keys, long deadlineNanos) {
    Stamps stamps = new Stamps(context, keys, deadlineNanos);
    return CompletableFuture.allOf(
            Stream.generate(stamps::askOnward)
                .limit(Math.min(AT_ONCE, keys.size()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> stamps.found);
  }

  /** Whether a new stamp is that of a write, and not just the first version of a new guard. */
  static boolean showsAWrite(Version stamp) {
    return stamp.sequence() != 0;
  }

  private CompletableFuture<Void> askOnward() {
    Key key = left.poll();
    if (key == null) {
      return completedFuture(null);
    }
    Duration timeout = Duration.ofNanos(deadlineNanos - context.clock().nanos());
    if (!timeout.isPositive()) {
      return fail("the watched keys could not all be looked up in time");
    }
    return context
        .client()
        .write(new Batch().checkStamp(key, Version.ABSENT), timeout)
        .thenCompose(outcome ->
            switch (outcome) {
              case BatchOutcome.Conflict conflict -> {
                found.put(key, conflict.current());
                yield askOnward();
              }
              case BatchOutcome.Refused refused -> fail(refused.detail());
              case BatchOutcome.Unknown unknown -> fail(unknown.detail());
              case BatchOutcome.Committed _ -> fail("a watched key has no stamp");
            });
  }

  private CompletableFuture<Void> fail(String why) {
    left.clear();
    return failedFuture(new BadCommand(why));
  }
}
