package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the reads that wait for more than a lookup, and closes to new ones while storage cannot
 * keep up. A closed gate turns a miss away at once, for the cost of a hit, unless its client says
 * that it has been turned away before. Each client chooses whole reads to send again, and no more
 * than are answered soon, so storage's time goes to reads that succeed. From any thread.
 *
 * <p>It closes only after some read has been shed, and stays closed while reads queue for their
 * turn at storage. Slow answers alone do not count: no fewer reads would make them quicker.
 */
public final class MissGate {
  private static final int MAX_WAITING = 65_536;

  /** A queue stands if it takes longer than this to get through. */
  private static final long QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * While the gate is closed, a queue of this length takes no more reads. It is short, because
   * clients slow down only when reads are shed.
   */
  private static final long FULL_QUEUE_NANOS = Duration.ofMillis(100).toNanos();

  /** Outlasts the dips in the queue, as clients adjust their windows. */
  private static final long CLOSED_NANOS = Duration.ofMillis(500).toNanos();

  /** For so long after it has opened, a queue alone closes it again. */
  private static final long WARY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile long closedUntilNanos;

  MissGate(Clock clock) {
    this.clock = clock;
    this.closedUntilNanos = clock.nanos() - WARY_NANOS;
  }

  /** Whether a miss that has not been turned away before should be now. */
  public boolean isClosed() {
    return closedUntilNanos - clock.nanos() > 0 && waiting.get() > 0;
  }

  /** Whether a read may join a queue for storage whose head has waited for {@code headNanos}. */
  boolean mayQueue(long headNanos, long nowNanos) {
    long openNanos = nowNanos - closedUntilNanos;
    if (headNanos > QUEUE_NANOS && openNanos > -CLOSED_NANOS / 2 && openNanos < WARY_NANOS) {
      closedUntilNanos = nowNanos + CLOSED_NANOS;
    }
    return openNanos >= 0 || headNanos <= FULL_QUEUE_NANOS;
  }

  /** Says whether the read may wait. Either way it must {@link #leave}. */
  boolean enter() {
    return waiting.incrementAndGet() <= MAX_WAITING;
  }

  void leave() {
    waiting.decrementAndGet();
  }

  /** A read was refused for overload behind the gate. */
  void shed() {
    closedUntilNanos = clock.nanos() + CLOSED_NANOS;
  }
}
