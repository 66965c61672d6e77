package dev.rangefence.net.internal;

import dev.rangefence.core.internal.FairShare;
import dev.rangefence.core.internal.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the replies that one socket has not taken yet against a limit for the whole process. A
 * socket that takes everything at once touches nothing shared.
 *
 * <p>A slow peer looks like a stalled one for seconds, so neither may be closed soon. Instead large
 * replies may take only an eighth of the limit in each half second. Stalled peers then need four
 * seconds to fill it, and by that time the first of them have been closed.
 *
 * <pre>
 * all backlogs together
 * above half the limit    a peer that has read nothing for 3.5 s is closed
 * near the limit          there is no room for large replies, the largest first
 * above the limit         a link is writable only while it has no backlog at all
 * above 1.5 times that    a link whose backlog grows is closed
 * </pre>
 */
final class Backlog {
  /** A reply of this size is never refused. The kernel nearly always takes it whole. */
  static final int SMALL_BYTES = 64 << 10;

  /** How often {@link #hasStalled} is asked while there is a backlog. */
  static final Duration LOOK = Duration.ofMillis(500);

  /** The JVM's limit on direct memory is that on its heap, unless it is set apart. */
  static final Pool OF_PROCESS = new Pool(MemoryBudget.bytesOfHeap(4));

  /** For asking only. It never holds anything. */
  static final Backlog EMPTY = new Backlog(OF_PROCESS);

  /** Above the size of a refusal. */
  private static final int TRIFLE_BYTES = 1 << 10;

  private static final int STALLED_LOOKS = 7;

  /** Room for three of the largest replies at a time, however small the heap. */
  private static final long MIN_RECENT_BYTES = 64 << 20;

  /** Of the bytes that are held, the recent ones have come since their links' last looks. */
  record Pool(long limitBytes, AtomicLong heldBytes, AtomicLong recentBytes) {
    Pool(long limitBytes) {
      this(limitBytes, new AtomicLong(), new AtomicLong());
    }

    long freeBytes() {
      long recentLimit = Math.max(MIN_RECENT_BYTES, limitBytes / (STALLED_LOOKS + 1));
      return Math.min(limitBytes - heldBytes.get(), recentLimit - recentBytes.get());
    }
  }

  private final Pool pool;
  private long heldBytes;
  private long recentBytes;
  private int stalledLooks;
  private long lastProgress;

  Backlog(Pool pool) {
    this.pool = pool;
  }

  /** Whether a reply of this size may join the backlog now. */
  boolean hasRoomFor(long bytes) {
    return bytes <= SMALL_BYTES || FairShare.allows(heldBytes + bytes, pool.freeBytes() - bytes);
  }

  /** Notes the backlog's size, and says whether the socket may stay open. */
  boolean hold(long bytes) {
    long grownBytes = bytes - heldBytes;
    if (grownBytes == 0) {
      return true;
    }
    heldBytes = bytes;
    stalledLooks = bytes == 0 ? 0 : stalledLooks;
    long allBytes = pool.heldBytes.addAndGet(grownBytes);
    setRecent(Math.min(heldBytes, recentBytes + Math.max(0, grownBytes)));
    return grownBytes <= TRIFLE_BYTES || allBytes <= pool.limitBytes + pool.limitBytes / 2;
  }

  /** Whether the socket counts as writable, as far as the pool goes. */
  boolean mayGrow() {
    return heldBytes == 0 || pool.heldBytes.get() <= pool.limitBytes;
  }

  /**
   * Whether the socket must be closed. It counts looks and not time, so that a pause of this
   * process is not blamed on its peers.
   *
   * @param progress any number that changes when the peer reads
   */
  boolean hasStalled(long progress) {
    setRecent(0);
    stalledLooks = heldBytes == 0 || progress != lastProgress ? 0 : stalledLooks + 1;
    lastProgress = progress;
    return stalledLooks >= STALLED_LOOKS && pool.heldBytes.get() > pool.limitBytes / 2;
  }

  private void setRecent(long bytes) {
    pool.recentBytes.addAndGet(bytes - recentBytes);
    recentBytes = bytes;
  }
}
