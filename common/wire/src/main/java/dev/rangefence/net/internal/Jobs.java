package dev.rangefence.net.internal;

import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of a loop's sockets that are due, oldest first. Any thread may take one.
 *
 * <p>A job is idle, waiting or running. One that is added while it runs waits again once it is
 * done. So each {@link #add} is followed by a whole run, and no job runs on two threads at once.
 * The queue goes through the jobs themselves, so that a full heap cannot lose one.
 */
final class Jobs {
  /** Work that is done again and again. */
  static final class Job {
    private final Runnable work;
    private @Nullable Job next;
    private boolean due;
    private boolean running;

    Job(Runnable work) {
      this.work = work;
    }
  }

  private @Nullable Job first;
  private @Nullable Job last;
  private int count;
  private volatile int waiting;

  int waiting() {
    return waiting;
  }

  synchronized void add(Job job) {
    if (!job.due && !job.running) {
      append(job);
    }
    job.due = true;
  }

  /** Runs the oldest job, and says whether there was one. */
  boolean runOne() {
    Job job = waiting == 0 ? null : take();
    if (job == null) {
      return false;
    }
    try {
      job.work.run();
    } finally {
      finish(job);
    }
    return true;
  }

  private synchronized @Nullable Job take() {
    Job job = first;
    if (job != null) {
      first = job.next;
      last = first == null ? null : last;
      job.next = null;
      job.due = false;
      job.running = true;
      waiting = --count;
    }
    return job;
  }

  private synchronized void finish(Job job) {
    job.running = false;
    if (job.due) {
      append(job);
    }
  }

  private void append(Job job) {
    if (last == null) {
      first = job;
    } else {
      last.next = job;
    }
    last = job;
    waiting = ++count;
  }
}
