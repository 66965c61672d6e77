package dev.rangefence.client.links;

import dev.rangefence.client.copies.LeaseTerm;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.time.Loop;
import java.util.concurrent.TimeUnit;

/**
 * One connection's {@link LeaseTerm}, which it keeps alive for as long as that pays. It looks only
 * when the term is nearly spent, and not at all while no copy is leased or read.
 */
final class ReadLeases {
  /**
   * A use of the leases pays for keeping them a little under half a term, which is one ping at
   * most. So a client that seldom reads from each of many servers sends no more pings than it saves
   * requests.
   */
  private static final long NANOS_PER_USE = TimeUnit.MILLISECONDS.toNanos(240);

  /** Leases that were much used are kept through a lull of up to five seconds. */
  private static final long LONGEST_LULL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A ping leaves this long and two round trips before the end, or else at half the term. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final Runnable ping;
  private final Runnable look = this::look;
  private final LeaseTerm term;
  private long marginNanos;
  private long paidUntilNanos;
  private boolean looking;

  ReadLeases(Loop loop, Runnable ping) {
    this.loop = loop;
    this.ping = ping;
    this.paidUntilNanos = loop.clock().nanos();
    this.term = new LeaseTerm(paidUntilNanos, Long.MIN_VALUE);
  }

  LeaseTerm term() {
    return term;
  }

  /**
   * R1: counts from when {@code call} was sent. A reply with no lease time vouches for nothing, not
   * even up to then, because a recall may be unsent (R4).
   */
  void extend(Call call, long leaseNanos) {
    if (leaseNanos > 0) {
      term.extend(
          call.sentNanos + leaseNanos, call.sentMillis + TimeUnit.NANOSECONDS.toMillis(leaseNanos));
    }
    marginNanos = Math.min(leaseNanos / 2, MARGIN_NANOS + 2 * (call.repliedNanos - call.sentNanos));
  }

  /** To be called after each reply, once its grants have been taken. */
  void watch(long nowNanos) {
    if (!looking && isPaidFor(nowNanos)) {
      lookInTime(nowNanos);
    }
  }

  private boolean isPaidFor(long nowNanos) {
    long paidNanos = Math.max(0, paidUntilNanos - nowNanos) + term.takeUses() * NANOS_PER_USE;
    paidUntilNanos = nowNanos + Math.min(LONGEST_LULL_NANOS, paidNanos);
    return paidNanos > 0;
  }

  private void lookInTime(long nowNanos) {
    loop.schedule(Ticker.alignedNanos(nowNanos, nanosToPing(nowNanos)), look);
    looking = true;
  }

  private long nanosToPing(long nowNanos) {
    return term.remainingNanos(nowNanos) - marginNanos;
  }

  /** Sets no timer after sending a ping, since its reply calls {@link #watch}. */
  private void look() {
    looking = false;
    long nowNanos = loop.clock().nanos();
    if (!isPaidFor(nowNanos) || !term.covers(nowNanos, loop.clock().wallMillis())) {
      return;
    }
    if (nanosToPing(nowNanos) > 0) {
      lookInTime(nowNanos);
    } else {
      ping.run();
    }
  }

  void dropAll() {
    term.end();
  }
}
