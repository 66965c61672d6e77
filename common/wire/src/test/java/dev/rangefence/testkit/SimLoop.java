package dev.rangefence.testkit;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** A loop whose tasks each wait a few random microseconds, so that loops interleave by seed. */
final class SimLoop implements Loop {
  private static final int MAX_TASK_WAIT_NANOS = 5_000;

  private final SimWorld world;
  private final SimProcess process;
  private final RandomGenerator random;
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private boolean awake;

  SimLoop(SimWorld world, SimProcess process) {
    this.world = world;
    this.process = process;
    this.random = world.splitRandom();
  }

  @Override
  public Clock clock() {
    return process.clock();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Loops have no other identity.
  public boolean inLoop() {
    return world.running() == this;
  }

  @Override
  public void execute(Runnable task) {
    if (!process.crashed()) {
      ready.add(task);
      wake();
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Alarm alarm = new Alarm(clock().nanos() + delayNanos, task);
    alarm.set();
    return alarm;
  }

  String processName() {
    return process.name();
  }

  boolean hasWork() {
    return !ready.isEmpty();
  }

  void wake() {
    if (!awake && !ready.isEmpty()) {
      awake = true;
      long waitNanos = process.core().busyNanos() + world.random().nextInt(MAX_TASK_WAIT_NANOS);
      world.after(waitNanos, this::runOne);
    }
  }

  private void runOne() {
    awake = false;
    if (process.running() && process.core().isTaken(this, process.loops())) {
      wake();
    } else if (process.running()) {
      process.core().run(this, ready.remove());
      wake();
    }
  }

  private final class Alarm implements Timer {
    private final long dueNanos;
    private final Runnable task;
    private boolean cancelled;

    Alarm(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    void set() {
      world.after(
          process.clock().trueNanos(dueNanos - clock().nanos()),
          () -> {
            if (!cancelled) {
              execute(this::ring);
            }
          });
    }

    private void ring() {
      if (clock().nanos() - dueNanos < 0) {
        set(); // The clock slowed or stood still meanwhile.
      } else if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
