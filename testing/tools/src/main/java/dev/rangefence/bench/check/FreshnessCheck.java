package dev.rangefence.bench.check;

import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.Traffic;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Judges every answer, in the same way for every system, with no clock. Thread-safe.
 *
 * <p>Writes are numbered as they begin, and each notes the newest number when it is acknowledged:
 * its <i>end</i>. Write A certainly precedes write B if B's number is above A's end. A key's
 * <i>floor</i> is the highest number among its acknowledged writes. A read notes the floor as it
 * begins, and is stale if what it gets certainly precedes that write. Overlapping writes may thus
 * land in either order, and a write of unknown outcome at any later time.
 *
 * <p>For a key that another generator writes, the floor is instead the highest version that any
 * read here has returned: that version was committed, so no later read may return a lower one.
 */
public final class FreshnessCheck {
  /** The version that a system without versions gives for every value. */
  public static final long NO_VERSION = 0;

  private static final int OPEN = 0;
  private static final int REFUSED = -1;
  private static final int PAGE_SIZE = 1 << 16;

  private final Traffic traffic;
  private final Share share;
  private final int writableKeys;
  private final Values values;
  private final AtomicInteger newestWrite = new AtomicInteger();
  private final Map<Integer, AtomicIntegerArray> endPages = new ConcurrentHashMap<>();
  private final AtomicLongArray floors;
  private final AtomicIntegerArray openDeletes;
  private final AtomicIntegerArray lastDeleteEnds;

  public FreshnessCheck(Traffic traffic, Share share) {
    this.traffic = traffic;
    this.share = share;
    values = new Values(traffic.hasJsonValues());
    writableKeys = traffic.writableKeys();
    floors = new AtomicLongArray(writableKeys);
    openDeletes = new AtomicIntegerArray(writableKeys);
    lastDeleteEnds = new AtomicIntegerArray(writableKeys);
  }

  /** Call before the write is sent. Returns its number. */
  public int begin(int key, boolean delete) {
    if (delete) {
      openDeletes.incrementAndGet(key);
    }
    return newestWrite.incrementAndGet();
  }

  public byte[] value(int key, int write, int bytes) {
    return values.make(key, write, bytes);
  }

  public void acknowledged(int key, int write, boolean delete) {
    int end = newestWrite.get();
    page(write).set(write % PAGE_SIZE, end);
    if (delete) {
      lastDeleteEnds.accumulateAndGet(key, end, Math::max);
      openDeletes.decrementAndGet(key);
    }
    floors.accumulateAndGet(key, write, Math::max);
  }

  /** The write was certainly not applied. One of unknown outcome is simply left open. */
  public void refused(int key, int write, boolean delete) {
    page(write).set(write % PAGE_SIZE, REFUSED);
    if (delete) {
      openDeletes.decrementAndGet(key);
    }
  }

  /** Call before the read is sent, and pass the result back with its answer. */
  public long floor(int key) {
    return key < writableKeys ? floors.get(key) : 0;
  }

  /**
   * The latest value that {@code floor} knows of, as a look-aside cache's database would give it.
   */
  public byte[] valueAt(int key, long floor) {
    return values.make(key, (int) floor, traffic.loadedBytes(key));
  }

  public Verdict found(int key, long floor, ByteBuffer value, long version) {
    if (key >= writableKeys || !Values.intact(key, value)) {
      return Verdict.WRONG;
    }
    if (!share.writes(key)) {
      if (version > floor) {
        floors.accumulateAndGet(key, version, Math::max);
      }
      return version < floor ? Verdict.STALE : Verdict.FRESH;
    }
    int write = values.write(value);
    if (write == floor) {
      return Verdict.FRESH;
    }
    if (write == 0) {
      return Verdict.STALE; // From before this process, which has written the key since.
    }
    int end = page(write).get(write % PAGE_SIZE);
    if (end == REFUSED) {
      return Verdict.WRONG;
    }
    return end == OPEN || end >= floor ? Verdict.FRESH : Verdict.STALE;
  }

  public Verdict missing(int key, long floor) {
    if (key >= writableKeys) {
      return Verdict.FRESH;
    }
    if (traffic.permanent(key)) {
      return Verdict.WRONG;
    }
    // Open deletes first: an acknowledgement records its end before it closes the delete.
    return !share.writes(key) || openDeletes.get(key) > 0 || lastDeleteEnds.get(key) >= floor
        ? Verdict.FRESH
        : Verdict.STALE;
  }

  private AtomicIntegerArray page(int write) {
    return endPages.computeIfAbsent(write / PAGE_SIZE, _ -> new AtomicIntegerArray(PAGE_SIZE));
  }
}
