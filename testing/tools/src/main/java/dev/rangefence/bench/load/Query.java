package dev.rangefence.bench.load;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.check.Verdict;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A query on its way. The client hands it an answer for each key, one thread at a time, and then
 * calls {@link #done} or {@link #fail}. The answers are checked before the clock stops.
 */
public final class Query {
  private final Pacer pacer;
  private final FreshnessCheck check;
  private final int[] keys;
  private final long[] floors;
  private final int[] writes;
  private final long dueNanos;
  private final boolean watched;

  private int answers;
  private int notFound;
  private int evicted;
  private int stale;
  private int wrong;
  private boolean torn;
  private long bytes;

  Query(Pacer pacer, FreshnessCheck check, int[] keys, long dueNanos, boolean watched) {
    this.pacer = pacer;
    this.check = check;
    this.keys = keys;
    this.dueNanos = dueNanos;
    this.watched = watched;
    floors = new long[keys.length];
    writes = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      floors[i] = check.floor(keys[i]);
    }
  }

  public int size() {
    return keys.length;
  }

  public int key(int index) {
    return keys[index];
  }

  /** The answer of a system without versions; null if it found nothing. */
  public void answer(int index, byte @Nullable [] value) {
    if (value == null) {
      missing(index);
    } else {
      found(index, ByteBuffer.wrap(value), FreshnessCheck.NO_VERSION);
    }
  }

  public void found(int index, ByteBuffer value, long version) {
    bytes += value.remaining();
    Verdict verdict = check.found(keys[index], floors[index], value, version);
    count(verdict);
    writes[index] = verdict == Verdict.FRESH ? check.writeOf(value) : 0;
  }

  public void missing(int index) {
    notFound++;
    count(check.missing(keys[index], floors[index]));
  }

  /**
   * A peer that may evict has found nothing. If the key has a value, this takes it at no cost, as
   * from a database that is infinitely fast, and returns it for the client to put back.
   */
  public byte @Nullable [] lookAside(int index) {
    if (check.missing(keys[index], floors[index]) == Verdict.FRESH) {
      missing(index);
      return null;
    }
    byte[] value = check.valueAt(keys[index], floors[index]);
    evicted++;
    answer(index, value);
    return value;
  }

  private void count(Verdict verdict) {
    answers++;
    if (verdict == Verdict.STALE) {
      stale++;
    } else if (verdict == Verdict.WRONG) {
      wrong++;
    }
  }

  public void done() {
    wrong += Math.abs(keys.length - answers);
    torn = check.torn(keys, writes);
    settle(System.nanoTime() - dueNanos);
  }

  public void fail(Throwable cause) {
    pacer.explain("a query failed: " + cause);
    settle(Long.MAX_VALUE);
  }

  private void settle(long nanos) {
    Tally tally = pacer.tally();
    synchronized (tally) {
      pacer.recordQuery(dueNanos, nanos);
      if (watched) {
        Pacer.record(tally.watched, nanos);
      }
      tally.add(Count.READS, answers);
      tally.add(Count.READS_NOT_FOUND, notFound);
      tally.add(Count.READS_EVICTED, evicted);
      tally.add(Count.READ_BYTES, bytes);
      tally.add(Count.STALE_READS, stale);
      tally.add(Count.WRONG_READS, wrong);
      tally.add(Count.TORN_QUERIES, torn ? 1 : 0);
    }
  }
}
