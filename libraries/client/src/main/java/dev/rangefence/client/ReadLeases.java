package dev.rangefence.client;

import dev.rangefence.core.time.Clock;
import java.util.concurrent.TimeUnit;

/** One connection's current {@link LeaseTerm}, and whether it is worth keeping alive. */
final class ReadLeases {
  /**
   * A use of the leases pays for keeping them a little under half a term, which is one ping at
   * most. So a client that seldom reads from each of many servers sends no more pings than it saves
   * requests.
   */
  private static final int TICKS_PER_USE =
      (int) (TimeUnit.MILLISECONDS.toNanos(240) / Ticker.TICK_NANOS);

  /** Leases that were much used are kept through a lull of up to five seconds. */
  private static final int MAX_TICKS_TO_IDLE =
      (int) (TimeUnit.SECONDS.toNanos(5) / Ticker.TICK_NANOS);

  private final Clock clock;
  private LeaseTerm term = new LeaseTerm(0, Long.MIN_VALUE);
  private long lengthNanos;
  private int ticksToIdle;

  ReadLeases(Clock clock) {
    this.clock = clock;
  }

  /** The term that a grant joins, in the reply that was last passed to {@link #extend}. */
  LeaseTerm term() {
    return term;
  }

  /** R1: counts from when {@code call} was sent, and first drops all leases if they have lapsed. */
  void extend(Call call, long leaseNanos) {
    long toNanos = call.sentNanos + leaseNanos;
    long toMillis = call.sentMillis + TimeUnit.NANOSECONDS.toMillis(leaseNanos);
    if (term.covers(call.repliedNanos, call.repliedMillis)) {
      term.extend(toNanos, toMillis);
    } else {
      term.end();
      term = new LeaseTerm(toNanos, toMillis);
    }
    lengthNanos = leaseNanos;
  }

  /** Says whether the leases are in use. */
  boolean tick() {
    ticksToIdle =
        term.takeUsed()
            ? Math.min(MAX_TICKS_TO_IDLE, ticksToIdle + TICKS_PER_USE)
            : Math.max(0, ticksToIdle - 1);
    return ticksToIdle > 0;
  }

  /** Whether no reply has extended the term for half of its length. */
  boolean halfSpent() {
    long remainingNanos = term.remainingNanos(clock.nanos());
    return remainingNanos > 0 && remainingNanos < lengthNanos / 2;
  }

  void dropAll() {
    term.end();
  }
}
