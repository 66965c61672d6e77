package dev.rangefence.bench.check;

import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.Traffic;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Judges every answer, in the same way for every system, with no clock. Thread-safe.
 *
 * <p>Writes are numbered as they begin, and each notes the newest number when it is acknowledged:
 * its <i>end</i>. Write A certainly precedes write B if B's number is above A's end. A key's
 * <i>floor</i> is the highest number among its acknowledged writes. A read notes the floor as it
 * begins, and is stale if what it gets certainly precedes that write. Overlapping writes may thus
 * land in either order, and a write of unknown outcome at any later time.
 *
 * <p>For a key that a generator with another ledger writes, the floor is instead the highest
 * version that any read here has returned: that version was committed, so no later read may return
 * a lower one.
 */
public final class FreshnessCheck {
  /** The version that a system without versions gives for every value. */
  public static final long NO_VERSION = 0;

  private static final int OPEN = 0;
  private static final int REFUSED = -1;
  private static final int MAX_WRITES = 1 << 29;

  // The ledger holds these two numbers, then three for each writable key, then each write's end.
  private static final int WRITER = 0;
  private static final int NEWEST_WRITE = 1;
  private static final long FLOORS = 16;

  private final Traffic traffic;
  private final Share share;
  private final int writableKeys;
  private final Values values;
  private final Ledger ledger;
  private final long openDeletes;
  private final long lastDeleteEnds;
  private final long ends;

  /** All that are given the same {@code ledgerFile} check as one, whatever process they are in. */
  public FreshnessCheck(Traffic traffic, Share share, Path ledgerFile) {
    this.traffic = traffic;
    this.share = share;
    writableKeys = traffic.writableKeys();
    openDeletes = FLOORS + writableKeys;
    lastDeleteEnds = openDeletes + writableKeys;
    ends = lastDeleteEnds + writableKeys;
    ledger = new Ledger(ledgerFile, ends + MAX_WRITES);
    long writer = ledger.setOnce(WRITER, ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE));
    values = new Values(traffic.hasJsonValues(), (int) writer);
  }

  /** Call before the write is sent. Returns its number. */
  public int begin(int key, boolean delete) {
    if (delete) {
      ledger.add(openDeletes + key, 1);
    }
    return (int) ledger.add(NEWEST_WRITE, 1);
  }

  public byte[] value(int key, int write, int bytes) {
    byte[] content = traffic.content(key);
    return content == null ? values.make(key, write, bytes) : values.make(key, write, content);
  }

  public void acknowledged(int key, int write, boolean delete) {
    long end = ledger.get(NEWEST_WRITE);
    ledger.set(ends + write, end);
    if (delete) {
      ledger.raiseTo(lastDeleteEnds + key, end);
      ledger.add(openDeletes + key, -1);
    }
    ledger.raiseTo(FLOORS + key, write);
  }

  /** The write was certainly not applied. One of unknown outcome is simply left open. */
  public void refused(int key, int write, boolean delete) {
    ledger.set(ends + write, REFUSED);
    if (delete) {
      ledger.add(openDeletes + key, -1);
    }
  }

  /** Call before the read is sent, and pass the result back with its answer. */
  public long floor(int key) {
    return key < writableKeys ? ledger.get(FLOORS + key) : 0;
  }

  /**
   * The latest value that {@code floor} knows of, as a look-aside cache's database would give it.
   */
  public byte[] valueAt(int key, long floor) {
    return value(key, (int) floor, traffic.loadedBytes(key));
  }

  public Verdict found(int key, long floor, ByteBuffer value, long version) {
    if (key >= writableKeys || !Values.intact(key, value)) {
      return Verdict.WRONG;
    }
    if (!share.writes(key)) {
      if (version > floor) {
        ledger.raiseTo(FLOORS + key, version);
      }
      return version < floor ? Verdict.STALE : Verdict.FRESH;
    }
    int write = values.write(value);
    if (write == floor) {
      return Verdict.FRESH;
    }
    if (write == 0) {
      return Verdict.STALE; // From before this ledger, which has written the key since.
    }
    long end = ledger.get(ends + write);
    if (end == REFUSED) {
      return Verdict.WRONG;
    }
    return end == OPEN || end >= floor ? Verdict.FRESH : Verdict.STALE;
  }

  /** The number of the write that made an intact value, or 0 if it is not in this ledger. */
  public int writeOf(ByteBuffer value) {
    return values.write(value);
  }

  /**
   * Whether a query's values were certainly not all current at one instant: one of them had been
   * replaced before the write of another began. It looks only at each key's latest write, so it can
   * miss a tear, but it never reports a false one.
   *
   * @param writes for each key, {@link #writeOf} its value, or 0 if it had none
   */
  public boolean torn(int[] keys, int[] writes) {
    int newest = 0;
    for (int write : writes) {
      newest = Math.max(newest, write);
    }
    for (int i = 0; i < keys.length; i++) {
      long latest = writes[i] > 0 && share.writes(keys[i]) ? floor(keys[i]) : 0;
      if (latest > writes[i] && precedes(writes[i], latest) && precedes(latest, newest)) {
        return true;
      }
    }
    return false;
  }

  private boolean precedes(long write, long other) {
    long end = ledger.get(ends + write);
    return end > OPEN && end < other;
  }

  public Verdict missing(int key, long floor) {
    if (key >= writableKeys) {
      return Verdict.FRESH;
    }
    if (traffic.permanent(key)) {
      return Verdict.WRONG;
    }
    // Open deletes first: an acknowledgement records its end before it closes the delete.
    return !share.writes(key)
            || ledger.get(openDeletes + key) > 0
            || ledger.get(lastDeleteEnds + key) >= floor
        ? Verdict.FRESH
        : Verdict.STALE;
  }
}
