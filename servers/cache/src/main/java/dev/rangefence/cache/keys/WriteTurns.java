package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends one shard's writes to {@linkplain Contention contended} positions in bursts (S7). On the
 * shard's loop.
 *
 * <p>Queues lengthen a round trip, more answers are then too young for their snapshots, and the
 * further rounds lengthen the queues. This breaks that circle: a read is spoilt only if it meets a
 * burst, and between bursts copies stay current. Every server goes by its wall clock, so that their
 * bursts coincide.
 *
 * <p>No answer's truth depends on this, or on the clocks: a held write is like one that is slow in
 * the network.
 */
final class WriteTurns {
  /** Several round trips of a server whose queues are full. */
  static final long PERIOD_MILLIS = 128;

  /**
   * If writes gather more slowly, their writers probably wait for each before the next. Bursts then
   * only throttle them, and stop for a while.
   */
  private static final long MAX_MILLIS_PER_WRITE = 4;

  private static final long REST_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final Contention contention;

  /** Bounded by the server's limit on waiting writes. */
  private final List<Runnable> held = new ArrayList<>();

  /** A write never passes an earlier one at its position. */
  private final Set<Long> heldPositions = new HashSet<>();

  private long restUntilNanos;

  WriteTurns(Loop loop, Contention contention) {
    this.loop = loop;
    this.contention = contention;
    this.restUntilNanos = loop.clock().nanos();
  }

  /** Runs {@code write} inside this call, or with the next burst. */
  void pass(long position, Runnable write) {
    boolean waits = contention.isContended(position) && loop.clock().nanos() - restUntilNanos >= 0;
    if (!waits && (held.isEmpty() || !heldPositions.contains(position))) {
      write.run();
      return;
    }
    if (held.isEmpty()) {
      long leftMillis = PERIOD_MILLIS - Math.floorMod(loop.clock().wallMillis(), PERIOD_MILLIS);
      loop.schedule(Duration.ofMillis(leftMillis), () -> release(leftMillis));
    }
    held.add(write);
    heldPositions.add(position);
  }

  private void release(long gatheredMillis) {
    if (held.size() * MAX_MILLIS_PER_WRITE < gatheredMillis) {
      restUntilNanos = loop.clock().nanos() + REST_NANOS;
    }
    List<Runnable> burst = List.copyOf(held);
    held.clear();
    heldPositions.clear();
    burst.forEach(Runnable::run);
  }
}
