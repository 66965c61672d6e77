package dev.rangefence.testkit;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * True time, and everything that is due to happen in it. Nothing runs until the test's own thread
 * calls one of the {@code run} methods, and one seed always gives one history. Whatever a task
 * throws comes out of that call.
 *
 * <pre>{@code
 * SimWorld world = new SimWorld(seed);
 * SimProcess cache = world.process("cache-1", Role.CACHE); // a Network, a Server and a Loop's home
 * world.wires().hold("cache-1", "storage-1");
 * world.runFor(Duration.ofSeconds(90));
 * }</pre>
 */
public final class SimWorld {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final class Event implements Comparable<Event> {
    final long dueNanos;
    final long order;
    @Nullable Runnable task;

    Event(long dueNanos, long order, Runnable task) {
      this.dueNanos = dueNanos;
      this.order = order;
      this.task = task;
    }

    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Address, SimProcess> processes = new LinkedHashMap<>();
  private final SimWires wires = new SimWires(this);
  private long nowNanos;
  private long scheduled;
  private long digest;
  private @Nullable SimLoop running;
  private @Nullable Throwable swallowed;

  public SimWorld(long seed) {
    random = new SplittableRandom(seed);
  }

  /** The address of the process called {@code name}, whether or not it runs. */
  public static Address addressOf(String name) {
    return new Address(name, 7000);
  }

  /** Starts a process. One of the same name that still runs crashes first. */
  public SimProcess process(String name, Role role) {
    SimProcess process = new SimProcess(this, name, role);
    SimProcess earlier = processes.put(process.address(), process);
    if (earlier != null) {
      earlier.crash();
    }
    return process;
  }

  /** The latest process of each name, crashed or not. */
  public List<SimProcess> processes() {
    return List.copyOf(processes.values());
  }

  public SimWires wires() {
    return wires;
  }

  public RandomGenerator random() {
    return random;
  }

  /** True time, which no process can see. */
  public long nowNanos() {
    return nowNanos;
  }

  /** A hash of when each event ran. Two runs that differ anywhere almost surely differ here. */
  public long digest() {
    return digest;
  }

  /** The name of the process whose task is running, or an empty string between tasks. */
  public String runningName() {
    return running == null ? "" : running.processName();
  }

  /** Runs {@code task} outside any process. */
  public Timer after(Duration delay, Runnable task) {
    return after(delay.toNanos(), task);
  }

  public Timer after(long delayNanos, Runnable task) {
    Event event = new Event(nowNanos + Math.max(0, delayNanos), scheduled++, task);
    events.add(event);
    return () -> event.task = null;
  }

  public void runFor(Duration time) {
    tryUntil(() -> false, time);
  }

  /** Runs until {@code done}, and fails if that takes longer than {@code limit}. */
  public void runUntil(BooleanSupplier done, Duration limit) {
    if (!tryUntil(done, limit)) {
      throw new AssertionError("still waiting after " + limit + " of simulated time");
    }
  }

  /** Runs until {@code future} completes, and returns its result. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, PATIENCE);
    return future.join();
  }

  /** Runs until {@code done} or for {@code limit}, and says whether it was the former. */
  public boolean tryUntil(BooleanSupplier done, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    Thread thread = Thread.currentThread();
    Thread.UncaughtExceptionHandler usual = thread.getUncaughtExceptionHandler();
    thread.setUncaughtExceptionHandler((unused, thrown) -> swallowed = thrown);
    try {
      while (!done.getAsBoolean()) {
        Event next = events.peek();
        if (next == null || next.dueNanos > endNanos) {
          nowNanos = endNanos;
          return false;
        }
        run(events.remove());
      }
      return true;
    } finally {
      thread.setUncaughtExceptionHandler(usual);
    }
  }

  private void run(Event event) {
    nowNanos = event.dueNanos;
    if (event.task != null) {
      digest = digest * 31 + nowNanos;
      event.task.run();
    }
    if (swallowed != null) {
      throw new AssertionError(swallowed);
    }
  }

  RandomGenerator splitRandom() {
    return random.split();
  }

  @Nullable SimProcess processAt(Address address) {
    return processes.get(address);
  }

  @Nullable SimLoop running() {
    return running;
  }

  void runOn(SimLoop loop, Runnable task) {
    SimLoop outer = running;
    running = loop;
    try {
      task.run();
    } finally {
      running = outer;
    }
  }
}
