package dev.rangefence.core.internal;

import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes that any thread may take from, and must give back. */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong freeBytes;

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    this.freeBytes = new AtomicLong(limitBytes);
  }

  public static MemoryBudget partOfHeap(int divisor) {
    return new MemoryBudget(bytesOfHeap(divisor));
  }

  /** A fraction of the heap's limit, but enough for the largest message with room beside it. */
  public static long bytesOfHeap(int divisor) {
    return Math.max(Limits.MAX_FRAME_BYTES * 4L / 3, Runtime.getRuntime().maxMemory() / divisor);
  }

  public boolean tryTake(long bytes) {
    if (freeBytes.addAndGet(-bytes) < 0) {
      release(bytes);
      return false;
    }
    return true;
  }

  public void release(long bytes) {
    freeBytes.addAndGet(bytes);
  }

  public long freeBytes() {
    return freeBytes.get();
  }

  /** Whether more than half is taken. */
  public boolean isScarce() {
    return freeBytes.get() < limitBytes / 2;
  }
}
