package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One version of one key, or its absence, held by the client. A new version is a new copy, so a
 * reader on another thread can never pair one version's lease with another's value.
 *
 * <p>The fields are bare arrays and numbers, since each further object would be one more miss in
 * the processor's cache. Readers update the statistics with no synchronisation: a lost update only
 * blurs an estimate.
 */
final class Copy implements Payload, Answer {
  /** A lease costs a recall at each change, which is worth about this many requests saved. */
  private static final float READS_TO_REPAY_A_RECALL = 4;

  /** This object, the headers of its two arrays, and its places in the tables. */
  static final int OVERHEAD_BYTES = 160;

  /** The cost of asking for a key, in bytes that could be sent for as much CPU. */
  private static final int REQUEST_COST_BYTES = 2048;

  /** In the same unit: the cost of choosing, filing, leasing and later dropping a copy. */
  private static final int ADMISSION_COST_BYTES = 6144;

  /** Past these the counts tell nothing more, and hot copies are read with no store at all. */
  private static final int MAX_READS = 64;

  private static final int MAX_POPULARITY = 256;

  /** Caps a key's popularity at the rate that would have brought this many reads since its last. */
  private static final float MISSED_READS = 2;

  final int hash;
  final int sizeBytes;

  /** Null unless the owner has leased this very version and not recalled it. */
  volatile @Nullable LeaseTerm term;

  /**
   * A time by which this was storage's latest: when it arrived. An absence can end and begin again,
   * so it counts from its latest lease. Written before {@link #term}, and read after it.
   */
  volatile long sinceNanos;

  /** Its place in {@link CopyTable}'s list. */
  int slot;

  /** How many connections had opened when a server last gave or confirmed this value. */
  int confirmedAt;

  private final byte[] key;
  private final byte[] value;
  private final long version;

  /** Recent reads that found the key unchanged, in the units of {@link Popularity}. */
  private float popularity;

  /** The unit at the latest read, which serves as its time. */
  private float lastUnit;

  private byte reads;

  /**
   * A moving mean over earlier versions. It starts just high enough for a new copy to be leased.
   */
  private float readsPerVersion = READS_TO_REPAY_A_RECALL;

  Copy(Key key, long version, Bytes value, long sinceNanos, float popularity, float unit) {
    this.hash = key.hashCode();
    this.key = key.bytes().toByteArray(); // A new array lies beside this object.
    this.value = Raw.array(value);
    this.version = version;
    this.sinceNanos = sinceNanos;
    this.sizeBytes = sizeBytes(key, this.value.length);
    this.popularity = popularity;
    this.lastUnit = unit;
  }

  boolean isOf(Key other) {
    return Arrays.equals(key, Raw.array(other));
  }

  /** Loads this object and the start of both its arrays. */
  int touch() {
    return key.length + value.length;
  }

  @Override
  public Payload payload() {
    return this;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public int length() {
    return value.length;
  }

  ByteBuffer view() {
    return ByteBuffer.wrap(value);
  }

  Bytes value() {
    return Bytes.wrap(value);
  }

  /**
   * Whether a version means the same here as on the connection of this number. A cluster that is
   * wiped and made again under its old name uses the old versions anew, for other values. A server
   * that was connected while this copy was being confirmed cannot belong to such a successor.
   */
  boolean comparableOn(int connection) {
    return connection <= confirmedAt;
  }

  boolean isLeased(long nowNanos, long nowMillis) {
    LeaseTerm now = term;
    return now != null && now.covers(nowNanos, nowMillis);
  }

  void countRead(float unit) {
    if (reads < MAX_READS) {
      reads++;
    }
    if (popularity < MAX_POPULARITY * unit) {
      popularity += unit;
    }
    if (lastUnit != unit) {
      lastUnit = unit;
    }
  }

  /** Notes that the key has another version now. */
  void countChange() {
    readsPerVersion += (reads - readsPerVersion) / 4;
    reads = 0;
  }

  void inheritCounts(Copy earlier) {
    reads = earlier.reads;
    readsPerVersion = earlier.readsPerVersion;
  }

  /**
   * Whether the key is read often enough between changes to be worth a lease. The current version's
   * reads count for half, since a run without a change may be chance.
   */
  boolean leasePays() {
    return Math.max(readsPerVersion, (reads - 1) / 2f) >= READS_TO_REPAY_A_RECALL;
  }

  /** What its reads have saved, as a multiple of what it cost to make. */
  float payoff() {
    return reads
        * (float) (sizeBytes + REQUEST_COST_BYTES)
        / (sizeBytes / 2f + ADMISSION_COST_BYTES);
  }

  /** A once hot key that has gone quiet is marked down at once, without waiting for it to fade. */
  float popularity(float unit) {
    float idle = 1 - lastUnit / unit;
    return idle <= 0 ? popularity : Math.min(popularity, MISSED_READS * unit / idle);
  }

  void rescale(float scale) {
    popularity *= scale;
    lastUnit *= scale;
  }

  float worth(float unit) {
    return worth(popularity(unit), sizeBytes);
  }

  /** The work that a copy saves for each byte that it takes. */
  static float worth(float popularity, int sizeBytes) {
    return popularity * (1 + (float) REQUEST_COST_BYTES / sizeBytes);
  }

  static int sizeBytes(Key key, int valueBytes) {
    return OVERHEAD_BYTES + key.length() + valueBytes;
  }
}
