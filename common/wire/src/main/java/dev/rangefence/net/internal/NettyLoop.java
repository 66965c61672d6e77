package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop and its {@link Crew} as a {@link Loop}. Once it has shut down, it drops what
 * it is given.
 */
public final class NettyLoop implements Loop {
  private static final String HEAP = "heap space";
  private static final String COLLECTOR = "GC overhead";

  private static final int ATTEMPTS_AT_A_TIMER = 100;
  private static final long PAUSE_NANOS = 50_000_000;

  private final EventLoop eventLoop;
  private final Crew crew;
  private final HotBuffers buffers;
  private final RandomGenerator random = new SplittableRandom();

  public NettyLoop(EventLoop eventLoop) {
    this(eventLoop, 0, Thread::new);
  }

  /** Only a loop with native sockets gets its spare threads. */
  public NettyLoop(EventLoop eventLoop, int spares, ThreadFactory spareThreads) {
    this.eventLoop = eventLoop;
    this.crew = new Crew(eventLoop, Sockets.isNative(eventLoop) ? spares : 0, spareThreads);
    this.buffers = new HotBuffers(crew.visit());
  }

  /** Ends the spare threads and frees the buffers, once Netty's thread has ended. */
  public void release() {
    crew.disband();
    buffers.release();
  }

  Wire newWire(Wire.Owner owner) {
    return new Wire(crew, buffers, owner);
  }

  Crew crew() {
    return crew;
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
    return crew.isInside(Thread.currentThread());
  }

  @Override
  public boolean runsOn(Thread thread) {
    return eventLoop.inEventLoop(thread) || crew.isInside(thread);
  }

  @Override
  public boolean runsByItself() {
    return !eventLoop.isShuttingDown();
  }

  @Override
  public void execute(Runnable task) {
    try {
      if (!crew.hasSpares()) {
        eventLoop.execute(() -> runReporting(task));
      } else if (!crew.visit().takeTask(task)) {
        queueCounted(task);
      }
    } catch (RejectedExecutionException shutDown) {
      // Late completions race with every shutdown, and nobody is left to want them.
    }
  }

  private void queueCounted(Runnable task) {
    crew.visit().countQueued(1);
    try {
      eventLoop.execute(() -> {
        runReporting(task);
        crew.visit().countQueued(-1);
      });
    } catch (OutOfMemoryError full) {
      crew.visit().countQueued(-1);
      throw full;
    }
  }

  @Override
  public boolean tryVisit(BooleanSupplier task) {
    return crew.hasSpares()
        && runsByItself()
        && crew.tryInside(() -> crew.visit().run(task, () -> execute(() -> {})));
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
      if (crew.visit().isCallers()) {
        return setOnceAwake(delayNanos, task);
      }
      Alarm alarm = new Alarm(task);
      alarm.due = eventLoop.schedule(() -> runReporting(alarm), delayNanos, NANOSECONDS);
      return alarm;
    } catch (RejectedExecutionException shutDown) {
      return Timer.NONE;
    }
  }

  /** Netty would wake its thread for each timer that another thread sets. */
  private Timer setOnceAwake(long delayNanos, Runnable task) {
    LateTimer late = new LateTimer(delayNanos, task);
    ((AbstractEventExecutor) eventLoop).lazyExecute(() -> runReporting(late));
    return late;
  }

  private final class LateTimer implements Timer, Runnable {
    private final long fromNanos = clock().nanos();
    private final long delayNanos;
    private final Runnable task;
    private Timer set = Timer.NONE;
    private boolean cancelled;

    LateTimer(long delayNanos, Runnable task) {
      this.delayNanos = delayNanos;
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        set = schedule(delayNanos - (clock().nanos() - fromNanos), task);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      set.cancel();
    }
  }

  /** A spare thread may cancel a timer that Netty has begun, and that waits for the lock. */
  private static final class Alarm implements Timer, Runnable {
    private final Runnable task;
    private @Nullable Future<?> due;
    private boolean cancelled;

    Alarm(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      requireNonNull(due).cancel(false);
    }
  }

  /** Netty would only log a task's exception, and hide a timer's in a future that nobody reads. */
  private void runReporting(Runnable task) {
    try {
      crew.runInside(task);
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
  static void reportIfFullHeap(@Nullable Throwable thrown) {
    if (thrown instanceof OutOfMemoryError) {
      String message = thrown.getMessage();
      if (message != null && (message.contains(HEAP) || message.contains(COLLECTOR))) {
        report(thrown);
      }
    }
  }
}
