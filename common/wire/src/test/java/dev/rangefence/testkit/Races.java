package dev.rangefence.testkit;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import org.jetbrains.lincheck.Lincheck;
import org.jetbrains.lincheck.LincheckSettings;

/**
 * Has Lincheck's model checker try the interleavings of a few threads, and print the one that
 * fails. It assumes sequential consistency, so it cannot show that a field must be volatile.
 */
public final class Races {
  private static final int INTERLEAVINGS = 400;
  private static final int LONGEST_LOOP = 200;

  @SuppressWarnings({"UnusedVariable", "PMD.UnusedPrivateField"}) // The write is what counts.
  private static volatile Object published;

  private Races() {}

  /** Lincheck switches threads only in objects that it has seen escape, which a capture is not. */
  public static <T> T shared(T structure) {
    published = structure;
    return structure;
  }

  /**
   * Runs {@code scenario} afresh for each interleaving. It sets up, calls {@link #run}, and checks.
   */
  public static void explore(Runnable scenario) {
    // The public entry point takes any loop over a table of ours for a livelock.
    LincheckSettings usual = new LincheckSettings();
    Lincheck.runConcurrentTestInternal$lincheck(
        INTERLEAVINGS,
        usual.copy(usual.getAnalyzeStdLib(), LONGEST_LOOP, LONGEST_LOOP, usual.getRecursionBound()),
        scenario);
  }

  /** Runs each part on a thread of its own, until all have ended. */
  public static void run(Runnable... parts) {
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    List<Thread> threads = new ArrayList<>();
    for (Runnable part : parts) {
      Thread thread =
          new Thread(() -> {
            try {
              part.run();
            } catch (RuntimeException | AssertionError failure) {
              failures.add(failure);
            }
          });
      threads.add(thread);
      thread.start();
    }
    for (Thread thread : threads) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.peek());
    }
  }

  /** An assertion that is plain enough to keep the checker's trace short. */
  public static void require(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("it is not so that " + what);
    }
  }

  /** A loop whose tasks wait for {@link #drain}, and whose time stands still. */
  public static final class HeldLoop implements Loop, Clock {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    public void drain() {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return Timer.NONE;
    }

    @Override
    public boolean inLoop() {
      return false;
    }

    @Override
    public Clock clock() {
      return this;
    }

    @Override
    public RandomGenerator random() {
      return () -> 0;
    }

    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }
  }
}
