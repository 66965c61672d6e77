package dev.rangefence.client;

import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds attempts until they are worth making again. Each belongs to an open operation, which bounds
 * their number, and does nothing once that has ended.
 */
final class Retries {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(10);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(1280);

  /** About 134 ms. Every beat is a power of two, so the slower ones fall on the faster. */
  private static final long LONGEST_BEAT_NANOS = 1 << 27;

  private final Loop loop;
  private List<Runnable> parked = new ArrayList<>();

  Retries(Loop loop) {
    this.loop = loop;
  }

  /** For an attempt that has nowhere to go: waits for the next {@link #release}. */
  void park(Runnable attempt) {
    parked.add(attempt);
  }

  /**
   * For an attempt that a server turned away: waits twice as long each time, up to 1.3 s. In an
   * outage every open key is tried a dozen times. So the pauses end on a common beat, and the
   * attempts share their messages, and their fetches of one key.
   */
  void backOff(int earlierRefusals, Runnable attempt) {
    long pauseNanos = pauseNanos(earlierRefusals, LONGEST_PAUSE.toNanos());
    long beatNanos = Math.min(LONGEST_BEAT_NANOS, Long.highestOneBit(pauseNanos / 2));
    long pastBeatNanos = Math.floorMod(loop.clock().nanos() + pauseNanos, beatNanos);
    loop.schedule(pauseNanos - pastBeatNanos, attempt);
  }

  /** For an overload, in which attempts should not come together. Waits so long at most. */
  void backOff(int earlierRefusals, long longestNanos, Runnable attempt) {
    loop.schedule(pauseNanos(earlierRefusals, longestNanos), attempt);
  }

  private long pauseNanos(int earlierRefusals, long longestNanos) {
    long capNanos =
        Math.max(FIRST_PAUSE.toNanos(), Math.min(LONGEST_PAUSE.toNanos(), longestNanos));
    Backoff backoff = new Backoff(FIRST_PAUSE, Duration.ofNanos(capNanos)).after(earlierRefusals);
    return backoff.nextNanos(loop.random());
  }

  boolean anyParked() {
    return !parked.isEmpty();
  }

  /** Runs the parked attempts in a task of their own, since they may park again. */
  void release() {
    if (anyParked()) {
      List<Runnable> due = parked;
      parked = new ArrayList<>();
      loop.execute(() -> due.forEach(Runnable::run));
    }
  }
}
