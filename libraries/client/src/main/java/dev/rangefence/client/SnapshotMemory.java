package dev.rangefence.client;

import dev.rangefence.client.operations.Failure;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what a client's snapshots hold while no open query counts it: the answers of steps that
 * wait for their turns, and the keys of pages that are about to be unpacked. Any thread.
 */
final class SnapshotMemory {
  private static final Failure FULL =
      new Failure(Reason.OVERLOADED, "other snapshots of this client hold its memory for reads");

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  SnapshotMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Share newShare() {
    return new Share();
  }

  /** The most that any run of one snapshot has held, since each run takes over the last's keys. */
  final class Share {
    private long heldBytes;
    private boolean released;

    /** Throws a {@link ReadException} if there is no room. */
    synchronized void growTo(long bytes) {
      if (bytes > limitBytes) {
        throw Failure.tooManyBytes(limitBytes).toReadException();
      } else if (released || bytes <= heldBytes) {
        return;
      }
      if (usedBytes.addAndGet(bytes - heldBytes) > limitBytes) {
        usedBytes.addAndGet(heldBytes - bytes);
        throw FULL.toReadException();
      }
      heldBytes = bytes;
    }

    synchronized void release() {
      released = true;
      if (heldBytes > 0) {
        usedBytes.addAndGet(-heldBytes);
        heldBytes = 0;
      }
    }
  }
}
