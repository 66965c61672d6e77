package dev.rangefence.net.internal;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A turn of an idle loop that another thread takes, so that a lone request wakes no thread on its
 * way out. See journal/callers-that-send.md.
 *
 * <p>The visitor holds the loop's lock throughout. It runs only its own task and those that follow
 * from it, and only if no other task is queued, which keeps their order. It reads no socket. What
 * goes beyond a few tasks and sends is left to the loop's own thread.
 */
final class Visit {
  private static final int MAX_TASKS = 8;

  /** They take about a round trip, after which the first reply wakes the loop's thread anyway. */
  private static final int MAX_SENDS = 3;

  private final AtomicInteger queuedElsewhere = new AtomicInteger();
  private volatile @Nullable Thread visitor;

  // The visitor's own. The queues never grow, so a full heap cannot lose a task.
  private final Queue<Runnable> tasks = new ArrayDeque<>(MAX_TASKS);
  private final Queue<Runnable> flushes = new ArrayDeque<>(MAX_SENDS);
  private int tasksLeft;
  private int sends;

  /** Counts the tasks that the loop's own thread has yet to finish. */
  void countQueued(int change) {
    queuedElsewhere.addAndGet(change);
  }

  boolean isCallers() {
    return Thread.currentThread().equals(visitor);
  }

  /**
   * Inside the loop's lock.
   *
   * @param wake wakes the loop's own thread, if work is left for it or no reply will come
   * @return false if other tasks are queued, and otherwise the result of {@code first}
   */
  boolean run(BooleanSupplier first, Runnable wake) {
    if (queuedElsewhere.get() > 0) {
      return false;
    }
    visitor = Thread.currentThread();
    tasksLeft = MAX_TASKS;
    sends = 0;
    try {
      return first.getAsBoolean();
    } finally {
      try {
        runTasks();
      } finally {
        visitor = null;
      }
      if (sends == 0 || sends > MAX_SENDS) {
        wake.run();
      }
    }
  }

  /** Links are flushed after the tasks, so that the frames for each share a packet. */
  private @Nullable Runnable nextTask() {
    return tasks.isEmpty() ? flushes.poll() : tasks.poll();
  }

  private void runTasks() {
    for (Runnable task = nextTask(); task != null; task = nextTask()) {
      try {
        task.run();
      } catch (Throwable thrown) {
        NettyLoop.report(thrown);
      }
    }
  }

  /** Says whether the calling thread will run the task itself. */
  boolean takeTask(Runnable task) {
    return isCallers() && tasksLeft-- > 0 && tasks.add(task);
  }

  /** Says whether the calling thread will run a link's flush before its visit ends. */
  boolean takeFlush(Runnable flush) {
    return isCallers() && (flushes.contains(flush) || (++sends <= MAX_SENDS && flushes.add(flush)));
  }
}
