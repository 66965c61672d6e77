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
 * Asks the owners about keys, by batches that only check. One that fails tells what it found, and
 * no value travels. The futures fail with a {@link BadCommand} that says why.
 */
final class Probes {
  private static final int AT_ONCE = 64;

  private final LoopContext context;
  private final Queue<Key> left;
  private final long deadlineNanos;
  private final Map<Key, Version> found = new HashMap<>();

  private Probes(LoopContext context, Collection<Key> keys, long deadlineNanos) {
    this.context = context;
    this.left = new ArrayDeque<>(keys);
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * All keys with no value have the version 0, so only a stamp shows that one was created and
   * deleted again. See {@link Batch#checkStamp}, whose check for 0 always fails.
   */
  static CompletableFuture<Map<Key, Version>> stamps(
      LoopContext context, Collection<Key> keys, long deadlineNanos) {
    return new Probes(context, keys, deadlineNanos).start();
  }

  private CompletableFuture<Map<Key, Version>> start() {
    return CompletableFuture.allOf(
            Stream.generate(this::askOnward)
                .limit(Math.min(AT_ONCE, left.size()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> found);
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
      return fail("the keys could not all be looked up in time");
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
              case BatchOutcome.Committed _ -> askOnward();
            });
  }

  private CompletableFuture<Void> fail(String why) {
    left.clear();
    return failedFuture(new BadCommand(why));
  }
}
