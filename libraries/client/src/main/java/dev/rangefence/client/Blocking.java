package dev.rangefence.client;

import dev.rangefence.core.Version;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;

/** Turns futures of outcomes into the forms that wait or throw. */
final class Blocking {
  private Blocking() {}

  static <T> T read(CompletableFuture<T> answer) {
    try {
      return answer.get();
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

  static WriteOutcome outcome(CompletableFuture<WriteOutcome> outcome) {
    return outcome(outcome, WriteOutcome.Unknown::new);
  }

  static <T> T outcome(CompletableFuture<T> outcome, BiFunction<Reason, String, T> unknown) {
    try {
      return outcome.get();
    } catch (InterruptedException e) {
      outcome.cancel(false);
      Thread.currentThread().interrupt();
      return unknown.apply(Reason.INTERRUPTED, "the thread was interrupted");
    } catch (ExecutionException e) {
      throw new IllegalStateException("a write ended with no outcome", e);
    }
  }

  static Version unconditional(CompletableFuture<WriteOutcome> outcome)
      throws RefusedException, UnknownOutcomeException {
    try {
      return outcome(outcome).orThrow();
    } catch (ConflictException e) {
      throw new IllegalStateException("a write with no condition met a conflict", e);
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
