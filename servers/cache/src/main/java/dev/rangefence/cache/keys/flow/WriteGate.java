package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.internal.FairShare;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a server's open writes. Each link gets a {@link FairShare} of it. From any
 * thread.
 */
public final class WriteGate {
  /** Room for the largest write beside others. */
  private static final long MAX_BYTES = 32 << 20;

  private static final int OVERHEAD_BYTES_PER_KEY = 1024;

  /** A reservation counts as at least this, so the memory limit also bounds their number. */
  private static final long LARGE_BYTES = 1 << 20;

  /** While storage is behind, smaller writes get only this much, or a large one might never fit. */
  private static final long MAX_SMALL_BYTES = 8 << 20;

  /** A link with less than this open passes that limit, and so gets to its turn beside a flood. */
  private static final long LIGHT_BYTES = 64 << 10;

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
    private final List<Reservation> reservations = new ArrayList<>(0);
    private long bytes;
    private long smallBytes;
    private final Ranks.Offers offers = new Ranks.Offers();
  }

  private final Sender all = new Sender();
  private final Ranks ranks = new Ranks();
  private final BooleanSupplier storageIsBehind;

  public WriteGate(BooleanSupplier storageIsBehind) {
    this.storageIsBehind = storageIsBehind;
  }

  public static long bytesOf(Transaction transaction) {
    return (long) OVERHEAD_BYTES_PER_KEY * transaction.parts() + transaction.bytes();
  }

  /** Counts a write, and returns its place in a {@link WriteWindow}'s queue. */
  public synchronized long rankNanos(Sender sender, long bytes, long nowNanos) {
    return ranks.next(sender.offers, bytes, nowNanos);
  }

  /** Whether a write of about this size is worth taking from its link. */
  public synchronized boolean mayArrive(Sender sender, long bytes) {
    return !sender.reservations.isEmpty() || hasMemoryFor(sender, bytes);
  }

  /** Returns null if there is no room, or else what gives it up unless its write has come. */
  public synchronized @Nullable Runnable tryReserve(Sender sender, long bytes) {
    Reservation reservation = new Reservation(Math.max(bytes, LARGE_BYTES));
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
  public synchronized boolean tryEnter(Sender sender, long bytes) {
    for (int i = 0; i < sender.reservations.size(); i++) {
      if (sender.reservations.get(i).bytes == bytes) {
        sender.reservations.remove(i);
        return true;
      }
    }
    return tryCount(sender, bytes);
  }

  private boolean tryCount(Sender sender, long bytes) {
    boolean fits =
        hasMemoryFor(sender, bytes)
            && (bytes >= LARGE_BYTES
                || sender.smallBytes <= Math.max(0, LIGHT_BYTES - bytes)
                || all.smallBytes + bytes <= MAX_SMALL_BYTES
                || !storageIsBehind.getAsBoolean());
    if (fits) {
      count(sender, bytes);
    }
    return fits;
  }

  public synchronized void leave(Sender sender, long bytes) {
    count(sender, -bytes);
  }

  private void count(Sender sender, long bytes) {
    long smallBytes = Math.abs(bytes) < LARGE_BYTES ? bytes : 0;
    sender.bytes += bytes;
    sender.smallBytes += smallBytes;
    all.bytes += bytes;
    all.smallBytes += smallBytes;
  }
}
