package dev.rangefence.client;

import org.jspecify.annotations.Nullable;

/**
 * Hears how each call of a client ended, and how long it took, for a library of metrics. See {@link
 * RangefenceClient#observedBy}.
 */
@FunctionalInterface
public interface CallListener {
  /** What was called. */
  enum Kind {
    /** {@code get}, {@code getAll} or {@code readInPlace}. */
    READ,
    /** A read in steps, with all its runs. */
    SNAPSHOT,
    LIST,
    SCAN,
    /** A put or a delete. */
    WRITE,
    BATCH
  }

  /** How it ended. */
  enum Outcome {
    /** A read was answered, or a write committed. */
    OK,
    /** A write's condition did not hold. */
    CONFLICT,
    /** A write was not applied, and never will be. */
    REFUSED,
    /** A write may have been applied, or may still be. So ends one that is cancelled. */
    UNKNOWN,
    /** A read gave no answer. */
    FAILED
  }

  /**
   * Runs once for each call, before its caller has the result, and often on the client's event
   * loop, so it must be thread-safe and must not block. What it throws is logged.
   *
   * @param reason null unless the client gave up. A call that was cancelled, or whose own function
   *     threw, has none either.
   * @param nanos the time from the call to its end, retries included
   */
  void onEnd(Kind kind, Outcome outcome, @Nullable Reason reason, long nanos);

  /**
   * Runs on the caller's thread as a call begins, and returns the listener that hears its end. An
   * asynchronous call may end on a thread that is in another request, so capture the current trace
   * here, and not in {@link #onEnd}. What it throws is logged, and this listener is then told.
   */
  default CallListener onStart(Kind kind) {
    return this;
  }
}
