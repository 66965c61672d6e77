package dev.rangefence.client;

import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * The flow control of one link's writes. A surplus waits here, where it costs the server nothing
 * and can still be refused for certain.
 *
 * <p>Writes share one {@link Window}, until the server says that a storage group is behind. That
 * group's tablets then have a window of their own, for as long as the server goes on saying so or
 * writes wait there. In a common one, their writes would hold all the permits, and healthy groups
 * would wait too.
 */
final class WriteWindows {
  private static final long MIN_BYTES = 4 << 10;

  /** A window earns the rest. A starved server would spend itself on refusing a whole one. */
  private static final long RESTING_BYTES = 256 << 10;

  private static final long MAX_BYTES = 4 << 20;

  /** A window may fall to its least in one round trip, and distant storage has few of those. */
  private static final double GROWTH_PER_ROUND = 1;

  /** By then a window has recovered. */
  private static final long BEHIND_NANOS = 2_000_000_000;

  /** A window, and what is known of the writes that go through it. */
  final class Lane {
    final Window window =
        new Window(loop, MIN_BYTES, RESTING_BYTES, MAX_BYTES, Long.MAX_VALUE, GROWTH_PER_ROUND);
    private long slowestNanos;
    private long answeredNanos;
    private long behindNanos;

    /** The longest wait for an answer since the queue was last empty, which fades. */
    long slowestNanos() {
      double ages = Math.abs(loop.clock().nanos() - answeredNanos) / (double) BEHIND_NANOS;
      return (long) (slowestNanos * StrictMath.exp(-ages));
    }

    private boolean isNeeded() {
      return window.waitingBytes() > 0 || loop.clock().nanos() - behindNanos < BEHIND_NANOS;
    }

    void answered(Call write) {
      long tookNanos = write.repliedNanos - write.sentNanos;
      slowestNanos = Math.max(tookNanos, window.waitingBytes() > 0 ? slowestNanos() : 0);
      answeredNanos = write.repliedNanos;
    }
  }

  private final Loop loop;
  private final Lane common;
  private final Map<Integer, Lane> byGroup = new HashMap<>();
  private final IntervalMap<Lane> behind = new IntervalMap<>();

  WriteWindows(Loop loop) {
    this.loop = loop;
    this.common = new Lane();
  }

  Lane at(long position) {
    IntervalMap.Span<Lane> tablet = behind.isEmpty() ? null : behind.spanAt(position);
    if (tablet == null) {
      return common;
    } else if (tablet.value().isNeeded()) {
      return tablet.value();
    }
    behind.remove(tablet.interval());
    return common;
  }

  Lane noteBehind(Reply.Behind reply) {
    Lane lane = byGroup.computeIfAbsent(reply.group(), group -> new Lane());
    lane.behindNanos = loop.clock().nanos();
    behind.put(reply.tablet(), lane);
    return lane;
  }
}
