package dev.rangefence.raft;

import java.util.concurrent.Executor;

/** The threads on which a node waits for its disk. */
public final class Workers {
  private Workers() {}

  /**
   * Stops the node, by a failure on {@code loop}, if {@code pool} cannot start a thread for a task.
   * The JVM does not exit for that error. A future would swallow it, and leave a leader that looks
   * healthy and waits for ever.
   */
  public static Executor orStop(Executor pool, Executor loop) {
    return task -> {
      try {
        pool.execute(task);
      } catch (OutOfMemoryError noThread) {
        loop.execute(() -> {
          throw noThread;
        });
        throw noThread;
      }
    };
  }
}
