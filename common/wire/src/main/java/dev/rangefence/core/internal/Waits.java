package dev.rangefence.core.internal;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** How a thread waits in a {@code close} for an end that some loop has to bring about. */
public final class Waits {
  /** The loop that each such thread of this process waits for. It has no cycle. */
  private static final Map<Thread, Loop> AWAITED = new HashMap<>();

  private Waits() {}

  /**
   * Notes that this thread waits for {@code loop} until it {@linkplain #leave leaves}, unless that
   * loop waits for this thread.
   */
  public static synchronized boolean enlist(Loop loop) {
    if (waitsFor(loop, Thread.currentThread())) {
      return false;
    }
    AWAITED.put(Thread.currentThread(), loop);
    return true;
  }

  public static synchronized void leave() {
    AWAITED.remove(Thread.currentThread());
  }

  /**
   * Waits for at most so much time, whatever interrupts come, and says whether the future has ended
   * in any way. It needs no timer: the JDK has one thread for all, which a full heap can end.
   */
  public static boolean await(Future<?> future, long nanos, Clock clock) {
    long startNanos = clock.nanos();
    boolean interrupted = false;
    try {
      while (true) {
        try {
          future.get(nanos - (clock.nanos() - startNanos), TimeUnit.NANOSECONDS);
          return true;
        } catch (InterruptedException e) {
          interrupted = true;
        } catch (ExecutionException | CancellationException | TimeoutException e) {
          return future.isDone();
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static boolean waitsFor(Loop loop, Thread thread) {
    return loop.runsOn(thread)
        || AWAITED.entrySet().stream()
            .anyMatch(wait -> loop.runsOn(wait.getKey()) && waitsFor(wait.getValue(), thread));
  }
}
