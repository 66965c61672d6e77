package dev.rangefence.core.time;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One thread, with its clock, timers and randomness: all that protocol logic knows of the machine.
 * Tasks run one at a time and must not block. Those from one thread run in the order given.
 */
public interface Loop extends Executor {
  Clock clock();

  /** For this loop's thread only, and not for secrets. */
  RandomGenerator random();

  /** Whether the caller is running on this loop. */
  boolean inLoop();

  /** Whether {@code thread} is this loop's own. A simulated loop has none. */
  default boolean runsOn(Thread thread) {
    return false;
  }

  /**
   * Whether it goes on while another thread waits in real time. A simulated or closed loop does
   * not.
   */
  default boolean runsByItself() {
    return false;
  }

  /** Queues {@code task}, from any thread. It never runs inside this call. */
  @Override
  void execute(Runnable task);

  /**
   * If the loop is idle, and is a lock, runs {@code task} on the loop but on the calling thread,
   * which spares waking another. It never waits for the loop.
   *
   * <p>The tasks that {@code task} queues run here too. If they send a message, their timers ring
   * only once something has woken the loop. So queue a task later if no reply has come.
   *
   * @return false if the task has not run, and otherwise its result
   */
  default boolean tryVisit(BooleanSupplier task) {
    return false;
  }

  /**
   * If the loop is a lock, runs {@code chore} on this thread once it has left the lock. It is only
   * for work that whoever needs it first would do anyway, so it may also never run. Call it on the
   * loop.
   */
  default void prepareOutside(Runnable chore) {}

  /** Runs {@code task} once, no sooner than {@code delayNanos} from now. */
  Timer schedule(long delayNanos, Runnable task);

  default Timer schedule(Duration delay, Runnable task) {
    return schedule(delay.toNanos(), task);
  }

  /** Runs {@code task} again and again, {@code pause} apart. Missed runs are not made up for. */
  default Timer every(Duration pause, Runnable task) {
    return new RepeatingTimer(this, pause, task).arm();
  }

  /** Runs {@code task} at once if the caller is on this loop, and queues it otherwise. */
  default void run(Runnable task) {
    if (inLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }
}
