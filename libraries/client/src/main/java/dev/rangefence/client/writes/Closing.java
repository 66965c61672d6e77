package dev.rangefence.client.writes;

import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.internal.Waits;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * The end of a client, which comes only when none of its writes is out (C10). Each gets up to the
 * write timeout to be answered, and in any case the time until no owner can take it up.
 */
public final class Closing {
  private static final long LOOK_NANOS = 2_000_000;
  private static final long GRACE_NANOS = 5 * Ticker.TICK_NANOS;

  private final Loop loop;
  private final List<Loop> family;
  private final long patienceNanos;
  private final AtomicBoolean begun = new AtomicBoolean();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile long liveUntilNanos;

  /** Takes its own loop, and all loops of the clients that were built with it, that one too. */
  public Closing(Loop loop, List<Loop> family, Duration writeTimeout) {
    this.loop = loop;
    this.family = List.copyOf(family);
    this.patienceNanos = Math.min(TimeUnit.NANOSECONDS.convert(writeTimeout), 1L << 60);
    this.liveUntilNanos = loop.clock().nanos();
  }

  /** On the loop, for each attempt at a write. */
  void noteLiveUntil(long nanos) {
    if (nanos - liveUntilNanos > 0) {
      liveUntilNanos = nanos;
    }
  }

  boolean hasBegun() {
    return begun.get();
  }

  public boolean hasEnded() {
    return ended.isDone();
  }

  /** Has the loop run {@code end} once it is {@code settled}. Only the first call counts. */
  public void begin(BooleanSupplier settled, Runnable end) {
    if (begun.compareAndSet(false, true)) {
      long limitNanos = loop.clock().nanos() + longestWaitNanos();
      loop.execute(() -> look(settled, end, limitNanos));
    }
  }

  private void look(BooleanSupplier settled, Runnable end, long limitNanos) {
    if (settled.getAsBoolean() || loop.clock().nanos() - limitNanos >= 0) {
      end.run();
      ended.complete(true);
    } else {
      loop.schedule(LOOK_NANOS, () -> look(settled, end, limitNanos));
    }
  }

  private long longestWaitNanos() {
    return Math.max(patienceNanos, liveUntilNanos - loop.clock().nanos());
  }

  /**
   * Runs {@code next} after the end. It waits for that if it can, also with an interrupt pending,
   * which is often why the client is closed. It times its own wait, as the loop may be held up. No
   * loop of the family waits, since two that closed each other's clients would both stand still. If
   * other loops do that, the last to come waits only until no owner can take a write up.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void then(Runnable next) {
    if (family.stream().anyMatch(Loop::inLoop) || !loop.runsByItself()) {
      ended.thenRun(next);
    } else if (Waits.enlist(loop)) {
      try {
        Waits.await(ended, longestWaitNanos() + GRACE_NANOS, loop.clock());
      } finally {
        Waits.leave();
      }
      next.run();
    } else {
      // The loop stands in a close, and will send nothing once it goes on.
      Waits.await(ended, liveUntilNanos - loop.clock().nanos(), loop.clock());
      ended.thenRun(next);
    }
  }
}
