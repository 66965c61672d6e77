package dev.rangefence.net.internal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** A Netty event loop as a {@link Loop}. Once it has shut down, it drops what it is given. */
public final class NettyLoop implements Loop {
  private static final String HEAP = "heap space";
  private static final String COLLECTOR = "GC overhead";

  private static final int ATTEMPTS_AT_A_TIMER = 100;
  private static final long PAUSE_NANOS = 50_000_000;

  private final EventLoop eventLoop;
  private final RandomGenerator random = new SplittableRandom();

  public NettyLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns Netty's own form of a real loop. */
  public static EventLoop unwrap(Loop loop) {
    return ((NettyLoop) loop).eventLoop;
  }

  @Override
  public Clock clock() {
    return SystemClock.INSTANCE;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public boolean inLoop() {
    return eventLoop.inEventLoop();
  }

  @Override
  public boolean runsOn(Thread thread) {
    return eventLoop.inEventLoop(thread);
  }

  @Override
  public boolean runsByItself() {
    return !eventLoop.isShuttingDown();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runReporting(task));
    } catch (RejectedExecutionException shutDown) {
      // Late completions race with every shutdown, and nobody is left to want them.
    }
  }

  /**
   * A timer that is never set would leave calls open for ever. So the loop, which can do nothing
   * without memory anyway, waits for a full heap to pass.
   */
  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    for (int attempt = 1; ; attempt++) {
      try {
        return setTimer(delayNanos, task);
      } catch (OutOfMemoryError full) {
        if (attempt == ATTEMPTS_AT_A_TIMER || !inLoop()) {
          throw full;
        }
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }

  private Timer setTimer(long delayNanos, Runnable task) {
    try {
      Future<?> due = eventLoop.schedule(() -> runReporting(task), delayNanos, NANOSECONDS);
      return () -> due.cancel(false);
    } catch (RejectedExecutionException shutDown) {
      return Timer.NONE;
    }
  }

  /** Netty would only log a task's exception, and hide a timer's in a future that nobody reads. */
  private static void runReporting(Runnable task) {
    try {
      task.run();
    } catch (Throwable thrown) {
      report(thrown);
    }
  }

  /** Tells the thread's handler, by which a server stops. It never throws. */
  @SuppressWarnings("PMD.EmptyCatchBlock")
  static void report(Throwable thrown) {
    try {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, thrown);
    } catch (OutOfMemoryError unprintable) {
      // Nobody is left to tell, and the loop must go on.
    }
  }

  /** A lack of direct memory is planned for, and costs only a link. This can strike anywhere. */
  static boolean isFullHeap(Throwable thrown) {
    String message = thrown instanceof OutOfMemoryError ? thrown.getMessage() : null;
    return message != null && (message.contains(HEAP) || message.contains(COLLECTOR));
  }
}
