package dev.rangefence.client.operations;

import dev.rangefence.client.Reason;
import dev.rangefence.core.internal.StackRoom;
import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries operations from any thread to the loop, bounds them, and makes sure that each one ends.
 *
 * <p>Whichever thread takes an operation from the inbox owns it. So a write that a closing client
 * reports as refused cannot also have been started.
 */
public final class OpenOperations {
  /** 262,144 keys being read, or this many bytes being written. */
  public static final long MAX_WEIGHT_BYTES = 256L << 20;

  /** How long a cancelled operation may go on counting against the limits. */
  private static final long LONGEST_SWEEP_PAUSE_NANOS = 200_000_000;

  private static final long MAX_VISITORS_BYTES = 64 << 10;
  private static final int STARTS_PER_TURN = 256;
  private static final Failure FULL =
      new Failure(Reason.OVERLOADED, "too many operations of this client are open");

  private final Loop loop;
  private final Ticker ticker;
  private final Queue<Operation<?>> inbox = new ConcurrentLinkedQueue<>();
  private final Runnable drain = this::drain;
  private final AtomicBoolean drainQueued = new AtomicBoolean();
  private final AtomicLong weightBytes = new AtomicLong();
  private final long maxGatheredBytes;
  private long gatheredBytes;
  private final Watchdog watchdog;
  private long nextSweepNanos;
  private int startsLeft = STARTS_PER_TURN;
  private volatile boolean closed;

  Supplier<Optional<Failure>> displacement = Optional::empty;

  /** A list through the operations themselves, which lets go of each as soon as it ends. */
  private @Nullable Operation<?> newest;

  public OpenOperations(Loop loop, Ticker ticker, long maxGatheredBytes) {
    this.maxGatheredBytes = maxGatheredBytes;
    this.loop = loop;
    this.nextSweepNanos = loop.clock().nanos();
    this.ticker = ticker;
    this.watchdog =
        new Watchdog(loop, this::anyOpen, this::hasNoMoreToEnd, this::endOverdueFromOutside);
  }

  /** Call it before any operation starts. {@code why} says if another cluster has the addresses. */
  public void explainOverloadBy(Supplier<Optional<Failure>> why) {
    displacement = why;
  }

  /** Any thread may call this. */
  public void submit(Operation<?> operation) {
    if (!loop.inLoop() && loop.runsByItself()) { // Only a real loop has a hand-over to tear.
      StackRoom.require();
    }
    operation.future.completedBy(loop);
    if (closed) {
      operation.fail(Failure.CLOSED);
    } else if (weightBytes.addAndGet(operation.weightBytes) > MAX_WEIGHT_BYTES) {
      weightBytes.addAndGet(-operation.weightBytes);
      operation.fail(FULL);
    } else {
      try {
        handIn(operation);
      } catch (OutOfMemoryError | StackOverflowError full) {
        operation.future.cancel(false); // Its caller never gets the future, and it may have begun.
        throw full;
      }
    }
  }

  private void handIn(Operation<?> operation) {
    operation.fromOutside |= !loop.inLoop();
    if (operation.fromOutside) {
      watchdog.wake();
    }
    if (loop.inLoop()) {
      start(operation);
      return;
    }
    if (isSmallAndAlone(operation)
        && StackRoom.allowsVisit()
        && loop.tryVisit(() -> startAsVisitor(operation))) {
      watchdog.wakeLoopIfStillOpen();
    } else {
      post(operation);
    }
  }

  private void post(Operation<?> operation) {
    inbox.add(operation);
    if (closed) {
      refuseInbox();
    } else {
      queueDrain();
    }
  }

  /** Its caller may then start it, and is sure to run no callback of another's meanwhile. */
  private boolean isSmallAndAlone(Operation<?> operation) {
    return operation.weightBytes <= MAX_VISITORS_BYTES
        && weightBytes.get() == operation.weightBytes
        && loop.runsByItself();
  }

  private boolean startAsVisitor(Operation<?> operation) {
    boolean alone = isSmallAndAlone(operation);
    if (alone) {
      start(operation);
    }
    return alone;
  }

  private void queueDrain() {
    if (!drainQueued.get() && drainQueued.compareAndSet(false, true)) {
      try {
        loop.execute(drain);
      } catch (OutOfMemoryError | StackOverflowError full) {
        drainQueued.set(false);
        throw full;
      }
    }
  }

  private void drain() {
    try {
      startSome();
    } finally {
      if (startsLeft == 0) {
        yieldToSockets();
      } else {
        drainQueued.set(false);
        if (!inbox.isEmpty()) {
          queueDrain();
        }
      }
    }
  }

  /**
   * Netty runs tasks for up to a second before any I/O, as long as new ones come, but it reads its
   * sockets before it runs a timer. So a turn spans any number of drains, and the next turn begins
   * with a timer. Until then callers queue no drain of their own.
   */
  private void yieldToSockets() {
    startsLeft = STARTS_PER_TURN;
    try {
      loop.schedule(0, drain);
    } catch (OutOfMemoryError full) {
      drainQueued.set(false);
      throw full;
    }
  }

  private void startSome() {
    while (startsLeft > 0) {
      Operation<?> operation = inbox.poll();
      if (operation == null) {
        return;
      }
      startsLeft--;
      start(operation);
    }
  }

  /** Undoes {@link #remove}. */
  void takeBack(Operation<?> operation) {
    weightBytes.addAndGet(operation.weightBytes);
    gatheredBytes += operation.gatheredBytes;
    link(operation);
    ticker.hold(true);
  }

  private void link(Operation<?> operation) {
    operation.owner = this;
    operation.older = newest;
    if (newest != null) {
      newest.newer = operation;
    }
    newest = operation;
  }

  private void start(Operation<?> operation) {
    link(operation);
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
    gatheredBytes += bytes;
    if (operation.gatheredBytes > maxGatheredBytes) {
      operation.fail(Failure.tooManyBytes(maxGatheredBytes));
    } else if (gatheredBytes > maxGatheredBytes) {
      operation.fail(FULL);
    }
  }

  void remove(Operation<?> operation) {
    gatheredBytes -= operation.gatheredBytes;
    if (operation.newer == null) {
      newest = operation.older;
    } else {
      operation.newer.older = operation.older;
    }
    if (operation.older != null) {
      operation.older.newer = operation.newer;
    }
    ticker.hold(newest != null);
    operation.owner = null;
    operation.older = null;
    operation.newer = null;
    weightBytes.addAndGet(-operation.weightBytes);
  }

  /** Ends what is overdue or cancelled, and says whether anything is still open. */
  public boolean expire() {
    watchdog.noteTick();
    startsLeft = STARTS_PER_TURN;
    startSome(); // In case there was no memory to queue a drain.
    long nowNanos = loop.clock().nanos();
    if (nowNanos - nextSweepNanos < 0) {
      return newest != null;
    }
    nextSweepNanos = nowNanos + LONGEST_SWEEP_PAUSE_NANOS;
    matching(open -> isOver(open, nowNanos)).forEach(Operation::timeOut);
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

  /**
   * For the watchdog's thread. The loop stands still, so its list can be read. If it has just gone
   * on, some may be missed, which it then ends itself.
   */
  public void endOverdueFromOutside() {
    long nowNanos = loop.clock().nanos();
    for (Operation<?> waiting : List.copyOf(inbox)) {
      if (nowNanos - waiting.deadlineNanos >= 0 && inbox.remove(waiting)) {
        weightBytes.addAndGet(-waiting.weightBytes);
        waiting.fail(Failure.HELD_UP);
      }
    }
    matching(open -> open.fromOutside && nowNanos - open.deadlineNanos >= 0)
        .forEach(open -> open.endFromOutside(Failure.HELD_UP));
  }

  /** Only the loop lets go of an operation, so one that has died would be watched for ever. */
  private boolean hasNoMoreToEnd() {
    if (!closed) {
      return false;
    }
    for (Operation<?> open = newest; open != null; open = open.older) {
      if (open.fromOutside && !open.future.isDone()) {
        return false;
      }
    }
    return true;
  }

  /** Ends all but the writes that are out, and says whether none of those is left. */
  public boolean failUnsent(Failure failure) {
    matching(open -> !open.mayStillLand()).forEach(open -> open.fail(failure));
    for (Operation<?> out = newest; out != null; out = out.older) {
      out.fromOutside = true; // A caller that closes on the loop may end the loop next.
      watchdog.wake();
    }
    return newest == null;
  }

  public void failAll(Failure failure) {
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

  public boolean anyOpen() {
    return weightBytes.get() > 0;
  }

  public boolean closed() {
    return closed;
  }

  /** Refuses all that has not started, from now on. Any thread may call this. */
  public void close() {
    closed = true;
    refuseInbox();
  }

  private void refuseInbox() {
    for (Operation<?> operation = inbox.poll(); operation != null; operation = inbox.poll()) {
      weightBytes.addAndGet(-operation.weightBytes); // Or the watchdog would never rest.
      operation.fail(Failure.CLOSED);
    }
  }
}
