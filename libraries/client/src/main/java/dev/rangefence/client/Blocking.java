package dev.rangefence.client;

import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/**
 * Turns futures of outcomes into the forms that wait or throw. A caller times its own wait, since
 * the loop that ends overdue operations also runs the application's callbacks, and one may block.
 */
final class Blocking {
  /** The loop's verdict is worth this wait: it has the cause, and knows whether a write left. */
  private static final long GRACE_NANOS = 5 * Ticker.TICK_NANOS;

  private Blocking() {}

  static <T> T read(CompletableFuture<T> answer, Duration timeout) {
    try {
      return await(answer, timeout);
    } catch (TimeoutException e) {
      throw Failure.HELD_UP.toReadException().rethrown();
    } catch (InterruptedException e) {
      answer.cancel(false);
      Thread.currentThread().interrupt();
      throw new ReadException(Reason.INTERRUPTED, "the thread was interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ReadException failure) {
        throw failure.rethrown();
      }
      throw new IllegalStateException("a read failed in an unexpected way", e);
    }
  }

  static WriteOutcome outcome(CompletableFuture<WriteOutcome> outcome, Duration timeout) {
    return outcome(outcome, timeout, WriteOutcome.Unknown::new);
  }

  static <T> T outcome(
      CompletableFuture<T> outcome, Duration timeout, BiFunction<Reason, String, T> unknown) {
    try {
      return await(outcome, timeout);
    } catch (TimeoutException e) {
      return unknown.apply(Reason.TIMEOUT, Failure.HELD_UP.detail());
    } catch (InterruptedException e) {
      outcome.cancel(false);
      Thread.currentThread().interrupt();
      return unknown.apply(Reason.INTERRUPTED, "the thread was interrupted");
    } catch (ExecutionException e) {
      throw new IllegalStateException("a write ended with no outcome", e);
    } catch (StackOverflowError | OutOfMemoryError full) {
      outcome.cancel(false); // Its caller goes on, and may write the key again (C10).
      throw full;
    }
  }

  static Version unconditional(CompletableFuture<WriteOutcome> outcome, Duration timeout)
      throws RefusedException, UnknownOutcomeException {
    try {
      return outcome(outcome, timeout).orThrow();
    } catch (ConflictException e) {
      throw new IllegalStateException("a write with no condition met a conflict", e);
    }
  }

  /** Waits in two parts, so that the loop still gets its grace after a pause of the process. */
  private static <T> T await(CompletableFuture<T> future, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (TimeoutException due) {
      try {
        return future.get(GRACE_NANOS, TimeUnit.NANOSECONDS);
      } catch (TimeoutException overdue) {
        if (future.cancel(false)) {
          throw overdue;
        }
        return future.get();
      }
    }
  }

  /** The real time for which a caller's thread has been waiting. */
  static final class Stopwatch {
    private final long startNanos = System.nanoTime();

    long nanos() {
      return System.nanoTime() - startNanos;
    }
  }

  /** The {@code orThrow} of an outcome. */
  interface OrThrow {
    Version get() throws WriteException;
  }

  static CompletableFuture<Version> committedOrFailed(OrThrow outcome) {
    try {
      return CompletableFuture.completedFuture(outcome.get());
    } catch (WriteException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
