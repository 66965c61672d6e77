package dev.rangefence.linked;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Calls the application's logger, so that no loop waits for it. A surplus is dropped. */
final class LogThread implements Executor {
  static final LogThread OF_PROCESS = new LogThread();

  private static final int MAX_LINES = 10_000;
  private static final Logger DIRECT = System.getLogger(LogThread.class.getName());

  private final AtomicLong dropped = new AtomicLong();
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_LINES),
          Thread.ofPlatform().name("rangefence-log").daemon().factory(),
          (_, _) -> dropped.incrementAndGet());

  private LogThread() {}

  @Override
  public void execute(Runnable line) {
    thread.execute(() -> {
      line.run();
      long gap = dropped.getAndSet(0);
      if (gap > 0) {
        DIRECT.log(Level.WARNING, gap + " lines were dropped, since the logger was too slow");
      }
    });
  }
}
