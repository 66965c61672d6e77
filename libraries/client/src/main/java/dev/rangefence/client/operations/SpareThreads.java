package dev.rangefence.client.operations;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Real threads, for work that must go on while the loop stands still. */
final class SpareThreads {
  /** Each task gets a thread at once, or its sender an error. An idle thread ends in a second. */
  static final Executor POOL =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          SpareThreads::spareThread);

  private SpareThreads() {}

  static void pause(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException expected) {
      // The pause is only shorter. The thread is one of the pool's, which nobody may stop.
    }
  }

  private static Thread spareThread(Runnable work) {
    Thread thread = new Thread(null, work, "rangefence-watchdog", 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
