package dev.rangefence.net.internal;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one loop. Netty's thread polls the sockets and runs the tasks and timers. Reading
 * and writing are {@link Jobs}, which it shares with its {@link Spares} once they queue.
 *
 * <p>With spares, the loop is a lock. Protocol code runs under it, one task or one read at a time.
 * System calls and the cipher run outside it. With no spares, the one thread needs no lock.
 */
final class Crew {
  /** An event loop that calls {@link #work} in each turn, and does not sleep while jobs wait. */
  interface Driver {
    void drive(Crew crew);
  }

  /** The lock is held for a few microseconds, and a thread that sleeps for it loses about 50. */
  private static final int SPINS = 2000;

  private final EventExecutor thread;
  private final Jobs jobs = new Jobs();
  private final @Nullable Spares spares;
  private final Visit visit = new Visit();
  private final Object lock = new Object();
  private final Runnable work = this::workAsTask;
  private final boolean driven;
  private boolean workQueued;

  /** Whoever runs inside holds the monitor too. A visitor claims this first, and others second. */
  private final AtomicReference<@Nullable Thread> holder = new AtomicReference<>();

  Crew(EventExecutor thread, int spareCount, ThreadFactory spareThreads) {
    this.thread = thread;
    this.spares = spareCount == 0 ? null : new Spares(jobs, spareCount, spareThreads);
    this.driven = thread instanceof Driver;
    if (thread instanceof Driver driver) {
      driver.drive(this);
    }
  }

  boolean hasSpares() {
    return spares != null;
  }

  /** Whether {@code some} may touch the loop's state now. */
  boolean isInside(Thread some) {
    return spares == null ? thread.inEventLoop(some) : some.equals(holder.get());
  }

  /** Runs protocol code. Only the crew's own threads may call this. */
  void runInside(Runnable task) {
    if (spares == null || isInside(Thread.currentThread())) {
      task.run();
      return;
    }
    if ((Knob.v & 2) != 0) {
      claim();
      try {
        synchronized (lock) {
          task.run();
        }
      } finally {
        holder.set(null);
      }
      return;
    }
    while (true) {
      for (int spins = 0; spins < SPINS && holder.get() != null; spins++) {
        Thread.onSpinWait();
      }
      synchronized (lock) {
        if (holder.compareAndSet(null, Thread.currentThread())) {
          try {
            task.run();
            return;
          } finally {
            holder.set(null);
          }
        }
      }
    }
  }

  private void claim() {
    Thread waiter = Thread.currentThread();
    while (true) {
      for (int spins = 0; spins < 2 * SPINS; spins++) {
        if (holder.get() == null && holder.compareAndSet(null, waiter)) {
          return;
        }
        Thread.onSpinWait();
      }
      synchronized (lock) {
        if (holder.compareAndSet(null, waiter)) {
          return;
        }
      }
    }
  }

  /** For any thread, if the crew has spares. It gives false at once if another is inside. */
  boolean tryInside(BooleanSupplier task) {
    if (!holder.compareAndSet(null, Thread.currentThread())) {
      return false;
    }
    synchronized (lock) {
      try {
        return task.getAsBoolean();
      } finally {
        holder.set(null);
      }
    }
  }

  Visit visit() {
    return visit;
  }

  /** Each of the crew's threads looks for jobs before it sleeps. A visitor wakes one. */
  void add(Jobs.Job job) {
    jobs.add(job);
    if (!driven) {
      queueWork();
    }
  }

  boolean hasJobs() {
    return jobs.waiting() > 0;
  }

  /** For Netty's thread, which takes only its share, since it alone finds the next jobs. */
  void work() {
    int waiting = jobs.waiting();
    int hands = 1 + (spares == null || waiting == 0 ? 0 : spares.wakeFor(waiting));
    int left = (waiting + hands - 1) / hands;
    while (left > 0 && jobs.runOne()) {
      left--;
    }
  }

  private void queueWork() {
    if (!workQueued && !thread.isShutdown()) {
      thread.execute(work);
      workQueued = true;
    }
  }

  private void workAsTask() {
    workQueued = false;
    work();
    if (hasJobs()) {
      queueWork();
    }
  }

  /** Once Netty's thread has ended. */
  void disband() {
    if (spares != null) {
      spares.stop();
    }
  }
}
