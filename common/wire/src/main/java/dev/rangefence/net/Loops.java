package dev.rangefence.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.core.time.Loop;
import dev.rangefence.net.internal.NettyLoop;
import dev.rangefence.net.internal.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** A fixed number of real loops, each a daemon thread that also does its links' I/O. */
public final class Loops implements AutoCloseable {
  /** With more, they would only wait for the loop's lock. */
  private static final int MAX_SPARES = 3;

  private final EventLoopGroup group;
  private final List<Loop> loops;
  private final AtomicInteger turn = new AtomicInteger();

  public Loops(String name, int count) {
    this(name, count, 0);
  }

  private Loops(String name, int count, int spares) {
    ThreadFactory threads = new DefaultThreadFactory(name, true);
    group = Sockets.newLoops(count, threads);
    List<Loop> made = new ArrayList<>();
    for (EventExecutor executor : group) {
      NettyLoop loop = new NettyLoop((EventLoop) executor, spares, threads);
      executor.terminationFuture().addListener(ended -> loop.release());
      made.add(loop);
    }
    loops = List.copyOf(made);
  }

  /**
   * One loop that spare threads help while its sockets' work queues. Its tasks and callbacks still
   * run one at a time, but not all on one thread. Handlers on its {@link #group} are not on the
   * loop.
   */
  public static Loops oneWithSpares(String name) {
    return new Loops(name, 1, Math.min(MAX_SPARES, Runtime.getRuntime().availableProcessors() / 2));
  }

  public List<Loop> list() {
    return loops;
  }

  /** Returns each loop in turn. */
  public Loop next() {
    return loops.get(Math.floorMod(turn.getAndIncrement(), loops.size()));
  }

  /** Whether any loop has ended or is ending, by {@link #close} or by an error inside Netty. */
  public boolean hasEndedLoop() {
    return loops.stream().anyMatch(loop -> NettyLoop.unwrap(loop).isShuttingDown());
  }

  /** Returns Netty's own form of these loops. */
  public EventLoopGroup group() {
    return group;
  }

  /** Runs the tasks that are queued, closes all links, and ends the threads. */
  @Override
  public void close() {
    // By a task behind the others, since Netty closes the links before it runs what is queued.
    loops.forEach(loop -> loop.execute(() -> shutDown(loop)));
    if (loops.stream().noneMatch(Loop::inLoop)) {
      group.terminationFuture().awaitUninterruptibly(5, SECONDS);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The group's own future covers every loop.
  private static void shutDown(Loop loop) {
    NettyLoop.unwrap(loop).shutdownGracefully(0, 2, SECONDS);
  }
}
