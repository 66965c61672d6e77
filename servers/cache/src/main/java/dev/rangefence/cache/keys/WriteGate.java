package dev.rangefence.cache.keys;

import dev.rangefence.core.internal.FairShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writes a server takes on. It takes as many as storage commits soon, so that a
 * surplus waits in its clients. A link with under half an equal share of that limit passes it, so
 * one that writes little is not refused beside those that flood. Of the memory, which is a hard
 * limit, each gets a {@link FairShare}. From any thread.
 */
public final class WriteGate {
  /** Room for the largest write beside others. */
  private static final long MAX_BYTES = 32 << 20;

  /** Enough to keep storage's pipelines full. */
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  /** A larger write counts as this much against the limit, or it might never fit. */
  private static final long MAX_WEIGHT_BYTES = MIN_LIMIT_BYTES / 4;

  private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();
  private static final int GROWTH_DIVISOR = 8;

  /** Room that is not used by then is given up, so that a stalled client does not keep it. */
  public static final Duration RESERVATION_TERM = Duration.ofSeconds(3);

  /** Room that counts as an open write until that write comes. Told apart by identity. */
  private static final class Reservation {
    private final long bytes;

    Reservation(long bytes) {
      this.bytes = bytes;
    }
  }

  /** One link's part of the open writes. */
  public static final class Sender {
    private long bytes;
    private long weightBytes;
    private final List<Reservation> reservations = new ArrayList<>(0);
  }

  private final Sender all = new Sender();
  private long limitBytes = MAX_BYTES;
  private long shrunkNanos;

  /** Those with open writes. */
  private int senders;

  WriteGate(long nowNanos) {
    shrunkNanos = nowNanos;
  }

  /** Whether a write of about this size is worth taking from its link. */
  public synchronized boolean mayArrive(Sender sender, long bytes) {
    return !sender.reservations.isEmpty() || hasMemoryFor(sender, bytes);
  }

  /** Returns null if there is no room, or else what gives it up unless its write has come. */
  public synchronized @Nullable Runnable tryReserve(Sender sender, long bytes) {
    // Each counts as at least a large write, so the memory limit also bounds their number.
    Reservation reservation = new Reservation(Math.max(bytes, MAX_WEIGHT_BYTES));
    if (!tryCount(sender, reservation.bytes)) {
      return null;
    }
    sender.reservations.add(reservation);
    return () -> cancel(sender, reservation);
  }

  private synchronized void cancel(Sender sender, Reservation reservation) {
    if (sender.reservations.remove(reservation)) {
      leave(sender, reservation.bytes);
    }
  }

  private boolean hasMemoryFor(Sender sender, long bytes) {
    return FairShare.allows(sender.bytes + bytes, MAX_BYTES - all.bytes - bytes);
  }

  /** A write that enters must {@link #leave}. */
  synchronized boolean tryEnter(Sender sender, long bytes) {
    for (int i = 0; i < sender.reservations.size(); i++) {
      if (sender.reservations.get(i).bytes == bytes) {
        sender.reservations.remove(i);
        return true;
      }
    }
    return tryCount(sender, bytes);
  }

  private boolean tryCount(Sender sender, long bytes) {
    long weight = Math.min(bytes, MAX_WEIGHT_BYTES);
    // Many links with one write each can pass the limit together. A link is then light if it has no
    // more than the mean.
    boolean light =
        sender.weightBytes <= limitBytes / (2L * (senders + 1))
            || sender.weightBytes + weight <= all.weightBytes / (senders + 1);
    boolean fits = hasMemoryFor(sender, bytes) && (light || all.weightBytes + weight <= limitBytes);
    if (fits) {
      count(sender, bytes, weight);
    }
    return fits;
  }

  synchronized void leave(Sender sender, long bytes) {
    count(sender, -bytes, -Math.min(bytes, MAX_WEIGHT_BYTES));
  }

  /**
   * Only the wait for storage counts. Writes that queue for one hot key say nothing of the rest.
   */
  synchronized void storageAnswered(long bytes, long sentNanos, long nowNanos) {
    if (nowNanos - sentNanos <= SLOW_NANOS) {
      limitBytes = Math.min(MAX_BYTES, limitBytes + bytes / GROWTH_DIVISOR);
    } else if (sentNanos - shrunkNanos >= 0) {
      // Once a round: the writes that were sent before the last change say nothing about it.
      shrunkNanos = nowNanos;
      limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes - limitBytes / 4);
    }
  }

  private void count(Sender sender, long bytes, long weight) {
    senders += Long.signum(sender.bytes + bytes) - Long.signum(sender.bytes);
    sender.bytes += bytes;
    sender.weightBytes += weight;
    all.bytes += bytes;
    all.weightBytes += weight;
  }
}
