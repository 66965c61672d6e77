package dev.rangefence.net.internal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.random.RandomGenerator;

/** A Netty event loop as a {@link Loop}. Once it has shut down, it drops what it is given. */
public final class NettyLoop implements Loop {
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
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runReporting(task));
    } catch (RejectedExecutionException shutDown) {
      // Late completions race with every shutdown, and nobody is left to want them.
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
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
    } catch (RuntimeException | Error thrown) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, thrown);
    }
  }
}
