package dev.rangefence.client.operations;

import dev.rangefence.client.Reason;
import dev.rangefence.core.internal.LoopFuture;
import org.jspecify.annotations.Nullable;

/** One thing that a caller is waiting for. Once it is handed in, only the loop touches it. */
public abstract class Operation<T extends @Nullable Object> {
  /** What a key, or an operation with none, counts against the limit on open work. */
  public static final int BASE_WEIGHT_BYTES = 1024;

  private static final Failure LATE = new Failure(Reason.TIMEOUT, "no answer came in time");

  public final LoopFuture<T> future = new LoopFuture<>();
  public final long deadlineNanos;
  public final long weightBytes;

  /** The latest setback, which is the likeliest explanation if the time runs out. */
  public @Nullable Failure obstacle;

  /** The bytes of the values that have arrived for it so far. */
  long gatheredBytes;

  /**
   * Whether its caller is on another thread than the loop, and so relies on the {@link Watchdog}.
   */
  public boolean fromOutside;

  // The links of OpenOperations' list.
  @Nullable OpenOperations owner;
  @Nullable Operation<?> older;
  @Nullable Operation<?> newer;

  private boolean doomed;

  public Operation(long deadlineNanos, long weightBytes) {
    this.deadlineNanos = deadlineNanos;
    this.weightBytes = weightBytes;
  }

  /** Makes the first attempt. */
  public abstract void start();

  /** Ends because its time has run out. A late setback is not the cause if an overload was. */
  public final void timeOut() {
    if (obstacle == null) {
      fail(LATE);
    } else {
      Reason reason = wasHeldUpByOverload() ? Reason.OVERLOADED : obstacle.reason();
      fail(explained(new Failure(reason, LATE.detail() + ": " + obstacle.detail())));
    }
  }

  /** Whether closing the client must wait for it. */
  public boolean mayStillLand() {
    return false;
  }

  /** Ends it on another thread, once its time has run out. To the loop that is like a cancel. */
  public void endFromOutside(Failure failure) {
    future.completeExceptionally(failure.toReadException());
  }

  /** Ends with no answer from the cluster. */
  public void fail(Failure failure) {
    failWith(explained(failure).toReadException());
  }

  /** A busy client whose cluster is gone fills its own queues, which must not hide the cause. */
  private Failure explained(Failure failure) {
    OpenOperations open = owner;
    return open != null && failure.reason() == Reason.OVERLOADED
        ? open.displacement.get().orElse(failure)
        : failure;
  }

  public final void failWith(Throwable thrown) {
    doom();
    OpenOperations open = owner;
    try {
      leave();
      future.completeExceptionally(thrown);
      mend();
    } finally {
      keepIfUntold(open);
    }
  }

  public final void finish(T result) {
    OpenOperations open = owner;
    try {
      leave();
      future.complete(result);
      mend();
    } finally {
      keepIfUntold(open);
    }
  }

  private void mend() {
    if (future.isTorn()) {
      future.mend(untold(Failure.NO_MEMORY));
    }
  }

  /**
   * What a stage fails with if it could not be told the result. A read's stage may have gone on to
   * write, so this must not be a failure of the read.
   */
  public Throwable untold(Failure why) {
    return new OutOfMemoryError(why.detail());
  }

  /** From now on it can only fail. This allocates nothing, where telling its caller does. */
  public final void doom() {
    doomed = true;
  }

  /** With no memory to tell its caller, it stays open, and the next sweep tries again. */
  private void keepIfUntold(@Nullable OpenOperations open) {
    if (open != null && owner == null && (!future.isDone() || future.isTorn())) {
      doom();
      open.takeBack(this);
    }
  }

  /** True too if the caller has cancelled it. */
  public final boolean done() {
    return doomed || future.isDone();
  }

  /** Counts a value that it must hold until it ends, and fails if there is no memory for that. */
  public final void gather(long bytes) {
    if (owner != null) {
      owner.gather(this, bytes);
    }
  }

  /** It has to wait for want of any server. */
  public void onOutage() {}

  /** Whether an overload took most of its time, whatever its latest setback was. */
  protected boolean wasHeldUpByOverload() {
    return false;
  }

  /** It no longer counts as open. With a full heap this may be called again. */
  protected void onLeave(boolean answered) {}

  /**
   * Whether it has waited for room for as long as it has left. From then on it may be refused and
   * not sent: work that its caller gives up on is lost, and a write's outcome would be unknown.
   */
  public final boolean hasWaitedTooLong(long sinceNanos, long nowNanos) {
    return nowNanos - sinceNanos >= deadlineNanos - nowNanos;
  }

  private void leave() {
    if (owner != null) {
      owner.remove(this);
      onLeave(!doomed);
    }
  }
}
