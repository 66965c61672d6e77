package dev.rangefence.client.reads;

import dev.rangefence.client.Delay;
import dev.rangefence.client.links.Call;
import dev.rangefence.protocol.Trace;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Blames each slow query on the longest stretch of its last answer's way, and keeps the totals. A
 * query that is not slow costs it one comparison. Only the loop adds, and any thread reads.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals stay in this class.
public final class SlowQueries {
  private static final long SLOW_NANOS = 500_000;
  private static final Delay[] DELAYS = Delay.values();

  /** For each delay, a count and a time. */
  private final AtomicLongArray totals = new AtomicLongArray(2 * DELAYS.length);

  /** Whether a query is slow that {@code call}'s reply in hand would end. */
  static boolean isSlow(long startNanos, Call call) {
    return call.repliedNanos - startNanos > SLOW_NANOS + call.fastestNanos;
  }

  /**
   * What held up the round that {@code call}'s reply in hand has ended.
   *
   * @param repeated whether the query has met a refusal or a silent server
   */
  static Delay blame(long startNanos, Call call, boolean repeated) {
    long unsent = call.sentNanos - startNanos;
    long held = Trace.heldNanos(call.trace);
    long back = call.repliedNanos - call.sentNanos - call.fastestNanos - call.queuedNanos - held;
    long longest = Math.max(Math.max(unsent, call.queuedNanos), Math.max(held, back));
    if (longest == unsent) {
      return repeated ? Delay.OWNERSHIP : Delay.CLIENT;
    } else if (longest == back) {
      return Delay.REPLY;
    }
    return switch (longest == held ? Trace.waitedFor(call.trace) : Trace.Wait.NOTHING) {
      case NOTHING -> Delay.SERVER;
      case MISS -> Delay.MISS;
      case WRITE -> Delay.WRITE;
      case OWNERSHIP -> Delay.OWNERSHIP;
    };
  }

  void add(Delay delay, long nanos) {
    totals.incrementAndGet(2 * delay.ordinal());
    totals.addAndGet(2 * delay.ordinal() + 1, nanos);
  }

  public Map<Delay, Delay.Total> totals() {
    Map<Delay, Delay.Total> all = new EnumMap<>(Delay.class);
    for (Delay delay : DELAYS) {
      int at = 2 * delay.ordinal();
      all.put(delay, new Delay.Total(totals.get(at), totals.get(at + 1)));
    }
    return Collections.unmodifiableMap(all);
  }
}
