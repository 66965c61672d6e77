package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Loop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a message waits for one loop, which is the time of a turn over its links. It is measured
 * by a timer now and then, and only while somebody asks. On that loop.
 *
 * <p>Clients size their windows by it. And it is not storage's delay: a window that took it for
 * that would close just when the loop is busy with misses, and so keep it busy.
 */
public final class LoopDelay {
  private static final long PAUSE_NANOS = 20_000_000;

  /** A read waits to be sent, and its answer to be read and for its own task. Turns also vary. */
  private static final int TURNS_PER_ANSWER = 4;

  /** Clients hold reads back at such a delay, which is an overload although nothing is refused. */
  private static final long OVERLOAD_NANOS = 100_000_000;

  private final Loop loop;
  private final Runnable ring = this::ring;
  private long delayNanos;

  /** When the timer was set, or else when it last rang. */
  private long sinceNanos;

  private boolean timing;
  private final AtomicLong overloads = new AtomicLong();
  private final Lag lag;

  public LoopDelay(Loop loop) {
    this.loop = loop;
    this.sinceNanos = loop.clock().nanos();
    this.lag = new Lag(sinceNanos);
  }

  /** Zero unless the loop is far behind. */
  public long nanos(long nowNanos) {
    long ageNanos = nowNanos - sinceNanos;
    if (timing) {
      return ageNanos < PAUSE_NANOS ? delayNanos : Math.max(delayNanos, ageNanos);
    } else if (ageNanos >= PAUSE_NANOS) {
      delayNanos = ageNanos > PAUSE_NANOS + delayNanos ? 0 : delayNanos;
      sinceNanos = loop.clock().nanos();
      loop.schedule(0, ring);
      timing = true;
      lag.onTurnBegun(sinceNanos);
    }
    return delayNanos;
  }

  /** How much of a wait for storage, which ends now, was not a wait for this loop. */
  public long netNanos(long beganNanos, long nowNanos) {
    return Math.max(0, nowNanos - beganNanos - TURNS_PER_ANSWER * nanos(nowNanos));
  }

  /** How often the loop has been found far behind. From any thread. */
  public long overloads() {
    return overloads.get();
  }

  public Lag lag() {
    return lag;
  }

  private void ring() {
    long nowNanos = loop.clock().nanos();
    delayNanos = nowNanos - sinceNanos < PAUSE_NANOS ? 0 : nowNanos - sinceNanos;
    sinceNanos = nowNanos;
    timing = false;
    lag.onTurnEnded(nowNanos);
    if (delayNanos >= OVERLOAD_NANOS) {
      overloads.incrementAndGet();
    }
  }
}
