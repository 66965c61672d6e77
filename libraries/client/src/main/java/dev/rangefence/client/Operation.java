package dev.rangefence.client;

import org.jspecify.annotations.Nullable;

/** One thing that a caller is waiting for. Once it is handed in, only the loop touches it. */
abstract class Operation<T> {
  /** What a write of a key, or an operation with none, counts against the limit on open work. */
  static final int BASE_WEIGHT_BYTES = 1024;

  final LoopFuture<T> future = new LoopFuture<>();
  final long deadlineNanos;
  final long weightBytes;

  /** When it was handed in, if much was open then, and otherwise 0. */
  long backloggedNanos;

  /** The latest setback, which is the likeliest explanation if the time runs out. */
  @Nullable Failure obstacle;

  /** Whether it has waited in a queue, or a server has said that it has too much. */
  boolean metOverload;

  /** The bytes of the values that have arrived for it so far. */
  long gatheredBytes;

  /** Null unless it has a permit of some {@link Window}, or waits for one. */
  Window.@Nullable Permit permit;

  /** Whether it is a read that a server has told of a large value. */
  boolean awaitsLarge;

  // The links of OpenOperations' list.
  @Nullable OpenOperations owner;
  @Nullable Operation<?> older;
  @Nullable Operation<?> newer;

  Operation(long deadlineNanos, long weightBytes) {
    this.deadlineNanos = deadlineNanos;
    this.weightBytes = weightBytes;
  }

  /** Makes the first attempt. */
  abstract void start();

  final void meetOverload(Failure why) {
    metOverload = true;
    obstacle = why;
  }

  /**
   * Ends because its time has run out. If an overload has used up that time, a moment's silence or
   * a move at the end is not to blame.
   */
  final void timeOut(String detail) {
    Failure latest = obstacle;
    Reason reason = latest == null ? Reason.TIMEOUT : latest.reason();
    boolean passing = reason == Reason.TIMEOUT || reason == Reason.UNAVAILABLE;
    fail(
        new Failure(passing && wasHeldUpByOverload() ? Reason.OVERLOADED : reason, detail)
            .causedBy(latest == null ? "" : latest.detail()));
  }

  boolean wasHeldUpByOverload() {
    return metOverload;
  }

  /** Ends with no answer from the cluster. */
  void fail(Failure failure) {
    failWith(failure.toReadException());
  }

  final void failWith(Throwable thrown) {
    leave();
    if (future.completeExceptionally(thrown)) {
      onEnd(thrown);
    }
  }

  final void finish(T result) {
    leave();
    if (future.complete(result)) {
      onEnd(null);
    }
  }

  /** Called once, unless the caller has cancelled it. */
  void onEnd(@Nullable Throwable failure) {}

  /** True too if the caller has cancelled it. */
  final boolean done() {
    return future.isDone();
  }

  /** Counts a value that it must hold until it ends, and fails if there is no memory for that. */
  final void gather(long bytes) {
    if (owner != null) {
      owner.gather(this, bytes);
    }
  }

  private void leave() {
    if (owner != null) {
      owner.remove(this);
    }
  }
}
