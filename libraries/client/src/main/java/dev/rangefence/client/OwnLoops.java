package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads of a client that was given none: one, and more while {@link LoopDemand} says so. */
final class OwnLoops implements LoopOwner {
  /** A loop with a thread of its own, and how to end that. */
  record Started(Loop loop, Runnable end) {}

  private static final int MAX_LOOPS = 8;
  private static final long REVIEW_NANOS = 500_000_000;

  private final Supplier<Started> starter;
  private final int maxLoops;
  private final LoopDemand demand;
  private final AtomicLongArray threadIds;
  private final long[] cpuNanos;

  // Guarded by this.
  private final List<Started> started = new ArrayList<>();

  private @Nullable CompletableFuture<ThreadMXBean> meter;
  private long reviewedNanos;

  OwnLoops(Supplier<Started> starter) {
    this.starter = starter;
    // One core is left to the application.
    maxLoops = Math.max(1, Math.min(MAX_LOOPS, Runtime.getRuntime().availableProcessors() - 1));
    demand = new LoopDemand(maxLoops);
    threadIds = new AtomicLongArray(maxLoops);
    cpuNanos = new long[maxLoops];
  }

  synchronized Loop start() {
    int number = started.size();
    started.add(starter.get());
    Loop loop = started.get(number).loop();
    if (number == 0) {
      reviewedNanos = loop.clock().nanos();
    }
    loop.execute(() -> threadIds.set(number, Thread.currentThread().getId()));
    return loop;
  }

  @Override
  public void review(RoutingClient first, Lanes lanes) {
    long nowNanos = first.loop().clock().nanos();
    if (maxLoops == 1 || nowNanos - reviewedNanos < REVIEW_NANOS) {
      return;
    }
    if (meter == null) {
      // Loading its classes would hold up the loop, or the start of a short program.
      meter = CompletableFuture.supplyAsync(ManagementFactory::getThreadMXBean);
    }
    if (meter.isDone()) {
      int wanted = demand.review(takeCpuNanos(meter.join(), lanes) / (nowNanos - reviewedNanos));
      reviewedNanos = nowNanos;
      // A lane that opens now has until the next review to make its connections.
      lanes.use(wanted);
      for (int open = lanes.all().size(); open < wanted; open++) {
        lanes.add(() -> first.newLane(start()));
      }
    }
  }

  /** What the loops in use have taken since the last time. It is 0 if the JVM does not measure. */
  private double takeCpuNanos(ThreadMXBean threads, Lanes lanes) {
    long sum = 0;
    for (int i = 0; threads.isThreadCpuTimeSupported() && i < maxLoops; i++) {
      long total = threadIds.get(i) == 0 ? 0 : threads.getThreadCpuTime(threadIds.get(i));
      sum += i < lanes.inUse() ? Math.max(0, total - cpuNanos[i]) : 0;
      cpuNanos[i] = total;
    }
    return sum;
  }

  @Override
  public void close() {
    List<Started> all;
    synchronized (this) {
      all = List.copyOf(started);
    }
    all.forEach(each -> each.end().run());
  }
}
