package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries operations from any thread to the loop, bounds them, and makes sure that each one ends.
 */
final class OpenOperations {
  /** The most that open writes may weigh. Reads may weigh as much again, if the heap allows. */
  static final long MAX_WEIGHT_BYTES = 256L << 20;

  /** How long a cancelled operation may go on counting against the limits. */
  private static final long LONGEST_SWEEP_PAUSE_NANOS = 200_000_000;

  /** Looking through a long queue takes one part in so many of the loop's time at most. */
  private static final int SWEEP_SHARE = 32;

  private final Loop loop;
  private final Ticker ticker;
  private final Inbox reads;
  private final Inbox others;
  private final BooleanSupplier dropOldestRead;
  private final long maxGatheredBytes;

  /** In all of the client's lanes. */
  private final AtomicLong gatheredBytes;

  private long startedWriteBytes;
  private long nextSweepNanos;
  private long restUntilNanos;
  private volatile boolean closed;

  /** A list through the operations themselves, which lets go of each as soon as it ends. */
  private @Nullable Operation<?> newest;

  /** Takes a way to refuse a read that waits in a queue, which says whether there was one. */
  OpenOperations(
      Loop loop,
      Ticker ticker,
      long maxReadBytes,
      long maxGatheredBytes,
      AtomicLong gatheredBytes,
      BooleanSupplier dropOldestRead) {
    this.maxGatheredBytes = maxGatheredBytes;
    this.gatheredBytes = gatheredBytes;
    this.reads = new Inbox(loop, maxReadBytes, this::start);
    this.others = new Inbox(loop, MAX_WEIGHT_BYTES, this::start);
    this.dropOldestRead = dropOldestRead;
    this.loop = loop;
    this.nextSweepNanos = loop.clock().nanos();
    this.restUntilNanos = nextSweepNanos;
    this.ticker = ticker;
  }

  /** Any thread may call this. */
  void submit(Operation<?> operation) {
    operation.future.completedBy(loop);
    Inbox inbox = inboxOf(operation);
    Failure refusal = closed ? Failure.CLOSED : inbox.reserve(operation);
    if (refusal != null) {
      operation.fail(refusal);
    } else if (loop.inLoop()) {
      start(operation);
    } else {
      inbox.add(operation);
      if (closed) {
        inbox.refuseAll();
      }
    }
  }

  /** Reads are kept apart, so that they go on beside a flood of writes. */
  private Inbox inboxOf(Operation<?> operation) {
    return operation instanceof Query ? reads : others;
  }

  private void start(Operation<?> operation) {
    startedWriteBytes += operation instanceof Query ? 0 : operation.weightBytes;
    operation.owner = this;
    operation.older = newest;
    if (newest != null) {
      newest.newer = operation;
    }
    newest = operation;
    if (closed) {
      operation.fail(Failure.CLOSED);
    } else {
      sweepBy(operation.deadlineNanos);
      ticker.hold(true);
      ticker.wake();
      operation.start();
    }
  }

  /** The limits on keys and values allow a read of 16 GiB, which must not end the process. */
  void gather(Operation<?> operation, long bytes) {
    operation.gatheredBytes += bytes;
    gatheredBytes.addAndGet(bytes);
    if (operation.gatheredBytes > maxGatheredBytes) {
      String detail = "the values of one read have more than " + maxGatheredBytes + " bytes";
      operation.fail(new Failure(Reason.TOO_LARGE, detail));
    }
    while (gatheredBytes.get() > maxGatheredBytes && !operation.done()) {
      if (!dropOldestRead.getAsBoolean()) {
        operation.fail(Inbox.FULL);
      }
    }
  }

  void remove(Operation<?> operation) {
    gatheredBytes.addAndGet(-operation.gatheredBytes);
    startedWriteBytes -= operation instanceof Query ? 0 : operation.weightBytes;
    if (operation.newer == null) {
      newest = operation.older;
    } else {
      operation.newer.older = operation.older;
    }
    if (operation.older != null) {
      operation.older.newer = operation.newer;
    }
    Window.leave(operation);
    ticker.hold(newest != null);
    operation.owner = null;
    operation.older = null;
    operation.newer = null;
    inboxOf(operation).release(operation);
  }

  /** Ends what is overdue or cancelled, and says whether anything is still open. */
  boolean expire() {
    long nowNanos = loop.clock().nanos();
    if (nowNanos - nextSweepNanos < 0 || nowNanos - restUntilNanos < 0) {
      return newest != null;
    }
    nextSweepNanos = nowNanos + LONGEST_SWEEP_PAUSE_NANOS;
    List<Operation<?>> over = matching(open -> isOver(open, nowNanos));
    long tookNanos = loop.clock().nanos() - nowNanos;
    restUntilNanos = nowNanos + Math.min(LONGEST_SWEEP_PAUSE_NANOS, SWEEP_SHARE * tookNanos);
    over.forEach(late -> late.timeOut("no answer came in time"));
    return newest != null;
  }

  private boolean isOver(Operation<?> open, long nowNanos) {
    boolean over = nowNanos - open.deadlineNanos >= 0 || open.done();
    if (!over) {
      sweepBy(open.deadlineNanos);
    }
    return over;
  }

  private void sweepBy(long deadlineNanos) {
    if (deadlineNanos - nextSweepNanos < 0) {
      nextSweepNanos = deadlineNanos;
    }
  }

  void failAll(Failure failure) {
    matching(open -> true).forEach(open -> open.fail(failure));
  }

  /** A copy, since ending an operation runs its caller's code, which may start others. */
  private List<Operation<?>> matching(Predicate<Operation<?>> wanted) {
    List<Operation<?>> found = new ArrayList<>();
    for (Operation<?> open = newest; open != null; open = open.older) {
      if (wanted.test(open)) {
        found.add(open);
      }
    }
    return found;
  }

  /** What the writes that have started leave of their memory. */
  long freeBytes() {
    return Math.max(0, MAX_WEIGHT_BYTES - startedWriteBytes);
  }

  /** Any thread may ask. */
  long openReadBytes() {
    return reads.openBytes();
  }

  boolean closed() {
    return closed;
  }

  /** Refuses all that has not started, from now on. Any thread may call this. */
  void close() {
    closed = true;
    reads.refuseAll();
    others.refuseAll();
  }
}
