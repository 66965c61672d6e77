package dev.rangefence.raft.disk;

import java.io.File;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The room left on a node's disk. Writes are refused while a reserve is still free, so that
 * deletes, elections, flushes and the snapshots that shorten the log can go on.
 */
public final class DiskSpace {
  private static final double SMALL_DISK_BYTES = 5L << 30;
  private static final long LAST_BYTES = 1 << 20;

  private final LongSupplier gauge;
  private final BooleanSupplier access;
  private final long reserveBytes;
  private volatile boolean writable;
  private volatile long freeBytes;
  private long bookedBytes;

  public DiskSpace(LongSupplier gauge, long reserveBytes) {
    this(gauge, () -> true, reserveBytes);
  }

  DiskSpace(LongSupplier gauge, BooleanSupplier access, long reserveBytes) {
    this.access = access;
    this.writable = access.getAsBoolean();
    this.gauge = gauge;
    this.reserveBytes = reserveBytes;
    this.freeBytes = gauge.getAsLong();
  }

  /**
   * The disk that holds {@code folder}. On a small one the reserve shrinks in proportion, so that
   * of two nodes on one disk, the same one always stops first.
   */
  public static DiskSpace of(Path folder, long reserveBytes) {
    File file = folder.toFile();
    return new DiskSpace(
        file::getUsableSpace, file::canWrite, reserveOn(file.getTotalSpace(), reserveBytes));
  }

  public static long reserveOn(long diskBytes, long reserveBytes) {
    return (long) (reserveBytes * Math.min(1, diskBytes / SMALL_DISK_BYTES));
  }

  /** Asks the file system again. */
  public void measure() {
    freeBytes = gauge.getAsLong();
    writable = access.getAsBoolean();
  }

  /** What new replicas may take. A disk that has turned read-only has none, whatever is free. */
  public long spareBytes() {
    return (writable ? freeBytes : 0) - reserveBytes;
  }

  /** Sets room aside for a large copy, so that several cannot fill the disk and all fail. */
  public synchronized boolean book(long bytes) {
    boolean fits = freeBytes - bookedBytes - bytes >= reserveBytes;
    bookedBytes += fits ? bytes : 0;
    return fits;
  }

  /** Ends a booking to {@code bytes}, because they have been written or never will be. */
  public synchronized void release(long bytes) {
    bookedBytes -= bytes;
  }

  /** Whether {@code bytes} would fit if {@code freed} were deleted, and nobody is copying. */
  public synchronized boolean wouldFitAlone(long bytes, long freed) {
    return bookedBytes == 0 && freeBytes - bytes >= reserveBytes - freed;
  }

  public long freeBytes() {
    return freeBytes;
  }

  public long reserveBytes() {
    return reserveBytes;
  }

  /**
   * Under twice the reserve is free. Space is then reclaimed in haste, so that the disk does not
   * hover at {@link #low}.
   */
  public boolean tight() {
    return freeBytes / 2 < reserveBytes;
  }

  /** A leader takes no command that needs room. */
  public boolean low() {
    return freeBytes < reserveBytes;
  }

  /** A follower takes no data. This comes later, so that what leaders have taken can commit. */
  public boolean exhausted() {
    return freeBytes < reserveBytes / 2;
  }

  /** A leader takes no command at all. */
  public boolean brimful() {
    return freeBytes < Math.min(LAST_BYTES, reserveBytes / 2);
  }
}
