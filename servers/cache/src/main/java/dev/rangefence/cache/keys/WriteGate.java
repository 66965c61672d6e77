package dev.rangefence.cache.keys;

import dev.rangefence.core.internal.FairShare;
import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Bounds the memory of a server's open writes. Small and large writes each have a pool, so that
 * neither kind can keep the other out. From any thread.
 *
 * <p>A small write enters or is refused at once. The more its link holds, the more of the pool it
 * must leave free. So however many links flood, a link that holds half as much finds room.
 *
 * <p>A large write asks for room before it is sent. Links take turns at that, one write each.
 */
public final class WriteGate {
  /** Room for the largest write beside others. */
  private static final long POOL_BYTES = 32 << 20;

  private static final long SMALL_BYTES = 1 << 20;

  /** What a link leaves free for each doubling of what it holds. Alone, it gets three quarters. */
  private static final long STEP_BYTES = POOL_BYTES / 64;

  /** Room that is not used by then is given up, so that a stalled client does not keep it. */
  private static final long RESERVATION_NANOS = 3_000_000_000L;

  /** One link's part of the open writes. */
  public static final class Sender {
    private long smallBytes;
    private final List<Reservation> reservations = new ArrayList<>(0);
  }

  /** Room for a large write, from the question until the write comes. Told apart by identity. */
  private static final class Reservation {
    final long bytes;
    final Loop loop;
    final Runnable onRoom;

    Reservation(long bytes, Loop loop, Runnable onRoom) {
      this.bytes = bytes;
      this.loop = loop;
      this.onRoom = onRoom;
    }
  }

  private final SequencedMap<Sender, Reservation> asking = new LinkedHashMap<>();
  private long freeSmallBytes = POOL_BYTES;
  private long freeLargeBytes = POOL_BYTES;

  /** Whether a large write of about this size is worth taking from its link. */
  public synchronized boolean mayArrive(Sender sender, long bytes) {
    return !sender.reservations.isEmpty() || fits(bytes);
  }

  /** Answers on {@code loop}, within a second. A link has one place in the line. */
  public synchronized void reserve(
      Sender sender, long bytes, Loop loop, Runnable onRoom, Runnable onRefusal) {
    Reservation room = new Reservation(Math.max(bytes, SMALL_BYTES + 1), loop, onRoom);
    if (!fits(room.bytes) && takeBack(sender, room.bytes)) {
      grant(sender, room); // A client that has taken this server for silent asks again.
    } else if (room.bytes > POOL_BYTES || asking.putIfAbsent(sender, room) != null) {
      loop.execute(onRefusal);
    } else {
      loop.schedule(AcceptedWrite.MAX_WAIT_NANOS, () -> giveUp(sender, room, onRefusal));
      giveTurns();
    }
  }

  private synchronized void giveUp(Sender sender, Reservation room, Runnable onRefusal) {
    if (asking.remove(sender, room)) {
      room.loop.execute(onRefusal);
      giveTurns();
    }
  }

  private void giveTurns() {
    while (!asking.isEmpty() && asking.firstEntry().getValue().bytes <= freeLargeBytes) {
      Sender sender = asking.firstEntry().getKey();
      Reservation room = asking.pollFirstEntry().getValue();
      freeLargeBytes -= room.bytes;
      grant(sender, room);
    }
  }

  private void grant(Sender sender, Reservation room) {
    sender.reservations.add(room);
    room.loop.execute(() -> {
      room.loop.schedule(RESERVATION_NANOS, () -> lapse(sender, room));
      room.onRoom.run();
    });
  }

  /** Ends one of the link's reservations of this size, if it has any. Its room stays taken. */
  private static boolean takeBack(Sender sender, long bytes) {
    return sender.reservations.stream()
        .filter(room -> room.bytes == bytes)
        .findFirst()
        .map(sender.reservations::remove)
        .orElse(false);
  }

  private boolean fits(long largeBytes) {
    return asking.isEmpty() && largeBytes <= freeLargeBytes;
  }

  private synchronized void lapse(Sender sender, Reservation room) {
    if (sender.reservations.remove(room)) {
      leave(sender, room.bytes);
    }
  }

  /** Whether one storage group may keep this much of what has entered, with such a write. */
  synchronized boolean isFairShare(long groupBytes, long writeBytes) {
    return FairShare.allows(groupBytes, writeBytes > SMALL_BYTES ? freeLargeBytes : freeSmallBytes);
  }

  /** What a link holds in small writes. */
  synchronized long heldBytes(Sender sender) {
    return sender.smallBytes;
  }

  /** A write that enters must {@link #leave}. */
  synchronized boolean tryEnter(Sender sender, long bytes) {
    if (bytes > SMALL_BYTES) {
      return tryEnterLarge(sender, bytes);
    }
    int doublings = Long.SIZE - Long.numberOfLeadingZeros((sender.smallBytes + bytes - 1) >> 11);
    if (freeSmallBytes - bytes < doublings * STEP_BYTES) {
      return false;
    }
    sender.smallBytes += bytes;
    freeSmallBytes -= bytes;
    return true;
  }

  private boolean tryEnterLarge(Sender sender, long bytes) {
    if (takeBack(sender, bytes)) {
      return true;
    }
    boolean fits = fits(bytes);
    freeLargeBytes -= fits ? bytes : 0;
    return fits;
  }

  synchronized void leave(Sender sender, long bytes) {
    if (bytes > SMALL_BYTES) {
      freeLargeBytes += bytes;
      giveTurns();
    } else {
      sender.smallBytes -= bytes;
      freeSmallBytes += bytes;
    }
  }
}
