package dev.rangefence.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps the writes that a server has not read yet to what it will read soon, at its recent pace. A
 * server cannot refuse what is still on the link. Behind a slow link or a starved server, a surplus
 * would time out there with unknown outcomes, and reads would wait behind it.
 *
 * <p>A server reads in order, so any reply shows that it has read all earlier calls. The allowance
 * at least doubles with each round trip while the server keeps up, and fades when the link is idle.
 */
final class WritePace {
  private static final long FLOOR_BYTES = 32 << 10;
  private static final long HORIZON_NANOS = 100_000_000;

  private record Unread(long call, long bytes) {}

  private final Queue<Unread> unread = new ArrayDeque<>();
  private long unreadBytes;
  private double readBytes;
  private long readNanos;

  /** Takes the time that a write has left, and the link's shortest round trip. */
  boolean hasRoom(long nowNanos, long leftNanos, long travelNanos) {
    if (unreadBytes < FLOOR_BYTES) {
      return true;
    }
    double share = Math.min(1, leftNanos / 3.0 / horizonNanos(travelNanos));
    return unreadBytes < FLOOR_BYTES + share * readLately(nowNanos, travelNanos);
  }

  void sent(long call, long bytes) {
    unread.add(new Unread(call, bytes));
    unreadBytes += bytes;
  }

  void reached(long call, long nowNanos, long travelNanos) {
    long bytes = 0;
    while (!unread.isEmpty() && unread.element().call <= call) {
      bytes += unread.remove().bytes;
    }
    if (bytes > 0) {
      unreadBytes -= bytes;
      readBytes = readLately(nowNanos, travelNanos) + bytes;
      readNanos = nowNanos;
    }
  }

  private double readLately(long nowNanos, long travelNanos) {
    return readBytes * StrictMath.exp(-Math.abs(nowNanos - readNanos) / horizonNanos(travelNanos));
  }

  private static double horizonNanos(long travelNanos) {
    return HORIZON_NANOS + 2.0 * travelNanos;
  }
}
