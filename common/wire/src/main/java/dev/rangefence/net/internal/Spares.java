package dev.rangefence.net.internal;

import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Threads that sleep unless a loop's jobs queue, and so cost nothing while it keeps up. Each is
 * started when it is first needed. No job depends on them: the loop's own thread takes what is
 * left.
 */
final class Spares {
  /**
   * Waking a thread costs as much as three jobs, and two threads also wait for each other. So the
   * messages of one usual query wake none. See journal/a-thin-transport.md.
   */
  private static final int JOBS_FOR_FIRST = 10;

  private static final int JOBS_FOR_NEXT = 8;

  private final Jobs jobs;
  private final ThreadFactory threads;
  private final List<Spare> all;
  private volatile boolean stopped;

  Spares(Jobs jobs, int count, ThreadFactory threads) {
    this.jobs = jobs;
    this.threads = threads;
    this.all = Stream.generate(Spare::new).limit(count).toList();
  }

  /** Wakes as many as so many jobs are worth, and returns how many are awake. For one thread. */
  int wakeFor(int waiting) {
    int awake = 0;
    for (int i = 0; i < all.size(); i++) {
      Spare spare = all.get(i);
      if (!spare.awake && waiting >= ((Knob.v & 16) != 0 ? 6 : JOBS_FOR_FIRST) + i * ((Knob.v & 8) != 0 ? 4 : JOBS_FOR_NEXT) && !stopped) {
        spare.wake();
      }
      awake += spare.awake ? 1 : 0;
    }
    crowded = awake > 1 && (Knob.v & 4) != 0;
    return awake;
  }

  private volatile boolean crowded;

  private boolean findsJobSoon() {
    long fromNanos = System.nanoTime();
    while (crowded && System.nanoTime() - fromNanos < 50_000) {
      if (jobs.waiting() > 0) {
        return true;
      }
      Thread.onSpinWait();
    }
    return false;
  }

  void stop() {
    stopped = true;
    all.forEach(spare -> LockSupport.unpark(spare.thread));
  }

  private final class Spare implements Runnable {
    private volatile @Nullable Thread thread;
    private volatile boolean awake;
    private boolean refused;

    void wake() {
      awake = !refused;
      if (thread != null || refused) {
        LockSupport.unpark(thread);
        return;
      }
      try {
        Thread made = threads.newThread(this);
        thread = made;
        made.start();
      } catch (OutOfMemoryError noThread) {
        awake = false;
        refused = thread != null; // A full heap passes, and a limit on threads does not.
      }
    }

    @Override
    public void run() {
      while (!stopped) {
        if (!jobs.runOne() && !findsJobSoon()) {
          awake = false;
          Thread.interrupted(); // A callback may have set the flag, which would end every sleep.
          LockSupport.park(this);
        }
      }
    }
  }
}
