package dev.rangefence.core.internal;

import dev.rangefence.core.time.Loop;
import java.util.HashMap;
import java.util.Map;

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

  private static boolean waitsFor(Loop loop, Thread thread) {
    return loop.runsOn(thread)
        || AWAITED.entrySet().stream()
            .anyMatch(wait -> loop.runsOn(wait.getKey()) && waitsFor(wait.getValue(), thread));
  }
}
