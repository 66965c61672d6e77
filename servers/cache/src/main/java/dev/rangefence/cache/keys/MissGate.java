package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the reads that wait for more than a lookup, and closes to new ones while storage cannot
 * keep up. A closed gate turns a miss away at once, for the cost of a hit, unless its client says
 * that it has been turned away before. Each client chooses whole reads to send again, and no more
 * than are answered soon, so storage's time goes to reads that succeed. From any thread.
 *
 * <p>It closes only after some read has been shed, and stays closed while a queue stands.
 */
public final class MissGate {
  private static final int MAX_WAITING = 65_536;

  /** A queue stands if it takes longer than this to get through. */
  private static final long QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /** Outlasts the dips in the queue, as clients adjust their windows. */
  private static final long CLOSED_NANOS = Duration.ofMillis(500).toNanos();

  /** For so long after it has opened, a queue alone closes it again. */
  private static final long WARY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final AtomicLong entered = new AtomicLong();
  private final AtomicLong left = new AtomicLong();
  private volatile long closedUntilNanos;
  private volatile long lookedNanos;
  private long enteredAtLastLook;

  MissGate(Clock clock) {
    this.clock = clock;
    this.lookedNanos = clock.nanos();
    this.closedUntilNanos = lookedNanos - WARY_NANOS;
  }

  /** Whether a miss that has not been turned away before should be now. */
  public boolean isClosed() {
    long nowNanos = clock.nanos();
    if (nowNanos - closedUntilNanos < WARY_NANOS && nowNanos - lookedNanos >= QUEUE_NANOS) {
      look(nowNanos);
    }
    return closedUntilNanos - nowNanos > 0 && entered.get() > left.get();
  }

  private synchronized void look(long nowNanos) {
    if (nowNanos - lookedNanos >= QUEUE_NANOS) {
      if (left.get() < enteredAtLastLook) {
        closedUntilNanos = nowNanos + CLOSED_NANOS;
      }
      lookedNanos = nowNanos;
      enteredAtLastLook = entered.get();
    }
  }

  /** Says whether the read may wait. Either way it must {@link #leave}. */
  boolean enter() {
    return entered.incrementAndGet() - left.get() <= MAX_WAITING;
  }

  void leave() {
    left.incrementAndGet();
  }

  /** A read was refused for overload behind the gate. */
  void shed() {
    closedUntilNanos = clock.nanos() + CLOSED_NANOS;
  }
}
