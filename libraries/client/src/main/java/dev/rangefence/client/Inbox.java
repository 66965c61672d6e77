package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets operations of one kind in, and carries them from any thread to the loop. It refuses on the
 * caller's thread what would pass their memory, and what the loop could not get to in time. Many
 * callers can begin operations faster than one loop can even fail them.
 *
 * <p>Whichever thread takes an operation from here owns it. So a write that a closing client
 * reports as refused cannot also have been started.
 */
final class Inbox {
  static final Failure FULL =
      new Failure(Reason.OVERLOADED, "too many operations of this client are open");

  private static final Failure BEHIND =
      new Failure(Reason.OVERLOADED, "this client's event loop is too far behind");

  private static final int STARTS_PER_TASK = 256;

  /** With less open than this, a loop that is late has been paused, and will soon catch up. */
  private static final long BACKLOG_BYTES = 8 << 20;

  private final Loop loop;
  private final long maxBytes;
  private final Consumer<Operation<?>> start;
  private final Queue<Operation<?>> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainQueued = new AtomicBoolean();
  private final AtomicLong openBytes = new AtomicLong();

  Inbox(Loop loop, long maxBytes, Consumer<Operation<?>> start) {
    this.loop = loop;
    this.maxBytes = maxBytes;
    this.start = start;
  }

  /** Counts the operation until it is {@linkplain #release released}, or says why it cannot. */
  @Nullable Failure reserve(Operation<?> operation) {
    long bytes = openBytes.addAndGet(operation.weightBytes);
    Failure why = bytes > maxBytes ? FULL : null;
    if (why == null && bytes > BACKLOG_BYTES && wouldWaitTooLong(operation)) {
      why = BEHIND;
    }
    if (why != null) {
      release(operation);
    }
    return why;
  }

  /** Whether the oldest here has waited for a third of the time that this one has. */
  private boolean wouldWaitTooLong(Operation<?> operation) {
    long nowNanos = loop.clock().nanos();
    operation.backloggedNanos = nowNanos;
    Operation<?> oldest = waiting.peek();
    return oldest != null
        && oldest.backloggedNanos != 0
        && nowNanos - oldest.backloggedNanos > (operation.deadlineNanos - nowNanos) / 3
        && !loop.inLoop();
  }

  long openBytes() {
    return openBytes.get();
  }

  void release(Operation<?> operation) {
    openBytes.addAndGet(-operation.weightBytes);
  }

  void add(Operation<?> operation) {
    waiting.add(operation);
    if (!drainQueued.get() && drainQueued.compareAndSet(false, true)) {
      loop.execute(this::drain);
    }
  }

  /**
   * Takes a bounded share, so that busy callers cannot keep the loop from its sockets. It goes on
   * by a timer, since Netty runs the tasks that tasks add for up to a second before any I/O.
   */
  private void drain() {
    for (int i = 0; i < STARTS_PER_TASK; i++) {
      Operation<?> operation = waiting.poll();
      if (operation == null) {
        drainQueued.set(false);
        if (waiting.isEmpty() || !drainQueued.compareAndSet(false, true)) {
          return;
        }
      } else {
        start.accept(operation);
      }
    }
    loop.schedule(0, this::drain);
  }

  void refuseAll() {
    for (Operation<?> operation = waiting.poll(); operation != null; operation = waiting.poll()) {
      operation.fail(Failure.CLOSED);
    }
  }
}
