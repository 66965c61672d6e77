package dev.rangefence.core.internal;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;

/**
 * Timers that are nearly always cancelled, and that mostly have one length. They stand in a list in
 * the order of their deadlines, and share one of the loop's timers. On that loop only.
 */
public final class Timeouts {
  private final Loop loop;

  /** Closes the ring: the earliest timeout is after it, and the latest before it. */
  private final Timeout ends = new Timeout(0, () -> {});

  /** When the loop's timer is due, if there is one. No timeout in the list is due before it. */
  private long alarmNanos;

  private boolean alarmSet;

  public Timeouts(Loop loop) {
    this.loop = loop;
  }

  /** As {@link Loop#schedule}. */
  public Timer schedule(long delayNanos, Runnable task) {
    long dueNanos = loop.clock().nanos() + delayNanos;
    if ((alarmSet && dueNanos - alarmNanos < 0)
        || (!isEmpty() && dueNanos - ends.before.dueNanos < 0)) {
      return loop.schedule(delayNanos, task);
    }
    Timeout timeout = new Timeout(dueNanos, task);
    timeout.before = ends.before;
    timeout.after = ends;
    ends.before.after = timeout;
    ends.before = timeout;
    setAlarm();
    return timeout;
  }

  private boolean isEmpty() {
    return ends.equals(ends.after);
  }

  private void setAlarm() {
    if (!alarmSet && !isEmpty()) {
      alarmSet = true;
      alarmNanos = ends.after.dueNanos;
      loop.schedule(Math.max(0, ends.after.dueNanos - loop.clock().nanos()), this::runDue);
    }
  }

  private void runDue() {
    long nowNanos = loop.clock().nanos();
    try {
      while (!isEmpty() && nowNanos - ends.after.dueNanos >= 0) {
        Timeout first = ends.after;
        first.cancel();
        first.task.run();
      }
    } finally {
      alarmSet = false;
      setAlarm();
    }
  }

  private static final class Timeout implements Timer {
    final long dueNanos;
    final Runnable task;
    Timeout before = this;
    Timeout after = this;

    Timeout(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      before.after = after;
      after.before = before;
      before = this;
      after = this;
    }
  }
}
