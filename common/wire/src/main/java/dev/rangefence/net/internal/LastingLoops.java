package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Loops that outlive an {@link Error} in Netty's own code, such as a full heap, which would end
 * their threads for good. Netty 4.1 needs {@link OlderLoops} instead.
 */
final class LastingLoops extends MultiThreadIoEventLoopGroup {
  private LastingLoops(int count, ThreadFactory threads, IoHandlerFactory io) {
    super(count, threads, io);
  }

  static EventLoopGroup of(int count, ThreadFactory threads, boolean epoll) {
    return new LastingLoops(
        count, threads, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... unused) {
    Promise<Boolean> ended = ImmediateEventExecutor.INSTANCE.newPromise();
    Executor tellingOfTheEnd =
        life ->
            executor.execute(() -> {
              try {
                life.run();
              } finally {
                ended.trySuccess(true);
              }
            });
    return new Lasting(this, tellingOfTheEnd, io, ended);
  }

  /** A turn polls the sockets, reads them, runs the tasks and timers, and sends what they made. */
  private static final class Lasting extends SingleThreadIoEventLoop implements Crew.Driver {
    /** A long queue is worked off, with what it gives rise to, before more is read. */
    private static final int GENERATIONS = 4;

    private static final int TASKS_PER_FLUSH = 64;

    private final Future<?> ended;
    private @Nullable Crew crew;

    Lasting(LastingLoops group, Executor executor, IoHandlerFactory io, Future<?> ended) {
      super(group, executor, io);
      this.ended = ended;
    }

    /** Netty's own tells its listeners on one global thread, which a full heap ends for good. */
    @Override
    public Future<?> terminationFuture() {
      return ended;
    }

    /** Before the thread starts. */
    @Override
    public void drive(Crew given) {
      crew = given;
    }

    @Override
    protected void run() {
      while (true) {
        try {
          super.run();
          return;
        } catch (OutOfMemoryError full) {
          NettyLoop.report(full);
        }
      }
    }

    @Override
    protected boolean hasTasks() {
      return super.hasTasks() || requireNonNull(crew).hasJobs();
    }

    /** Netty would run tasks for up to a second before it polls, as long as new ones come. */
    @Override
    protected boolean runAllTasks(long timeoutNanos) {
      Crew hands = requireNonNull(crew);
      hands.work();
      boolean any = super.runAllTasks(0); // It queues the timers that are due, and runs a few.
      int left = any ? GENERATIONS * pendingTasks() : 0;
      for (; left > 0 && runOneTask(); left--) {
        if (left % TASKS_PER_FLUSH == 0) {
          hands.work();
        }
      }
      hands.work();
      return any;
    }

    private boolean runOneTask() {
      Runnable task = pollTask();
      if (task != null) {
        safeExecute(task);
      }
      return task != null;
    }
  }
}
