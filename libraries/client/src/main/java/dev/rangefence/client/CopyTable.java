package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.map.RangeMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The client's copies, within a memory limit. The loop changes it; any thread reads leased copies.
 *
 * <p>A copy with no lease is only a hint, which a server must confirm by its version. Dropping a
 * copy or its lease is always safe, so nothing here but {@link #findLeased} and {@link #recall}
 * bears on freshness. A key gets in only by being worth more than the copies that it pushes out,
 * and where copies leave before their reads have repaid them, only by having been read more often
 * too.
 */
final class CopyTable {
  /** Only a table of very small values gets near this share for its sketch. */
  private static final int MAX_SKETCH_SHARE = 8;

  private static final int COPIES_PER_SAMPLE = 8;

  /**
   * Now and then a key that has no chance is let try, which finds weaker copies and so a lower bar.
   */
  private static final int CANDIDATES_PER_LOOK = 128;

  /** A key must be clearly better than a copy to replace it, since the change has its own cost. */
  private static final float MARGIN = 1.25f;

  private static final float MIN_READS_STEP = 0.05f;
  private static final float MAX_MIN_READS = 4;
  private static final float MAX_GAIN = 8;

  /** Lets a few keys in even so, whose fate tells whether copies have begun to pay again. */
  private static final float MIN_READS_DECAY = 0.99f;

  private final boolean revalidates;
  private final boolean leases;
  private final long limitBytes;
  private final Popularity popularity;
  private final CopyIndex index = new CopyIndex();
  private final List<Copy> slots = new ArrayList<>();

  /** Picks copies to compare. It needs no secrecy, and a fixed seed makes runs repeatable. */
  private final SplittableRandom sampler = new SplittableRandom(0);

  /** The least worth keeping of the copies sampled since the last eviction. */
  private @Nullable Copy weakest;

  /** What the weakest was last worth, in reads. */
  private float bar;

  /** The earlier reads that a key needs. It rises while copies leave that have not paid. */
  private float minReads;

  private int candidates;

  private volatile int size;
  private volatile long usedBytes;

  CopyTable(Copies kinds, long memoryBytes) {
    this.limitBytes = kinds == Copies.NONE ? 0 : memoryBytes;
    this.revalidates = kinds == Copies.REVALIDATE || kinds == Copies.BOTH;
    this.leases = kinds == Copies.LEASE || kinds == Copies.BOTH;
    this.popularity = new Popularity(limitBytes / MAX_SKETCH_SHARE);
  }

  /**
   * Loads what these keys will need, whether they have copies or must be asked for. See {@link
   * Touch}. Any thread may call this.
   */
  void prepareToFind(Key[] keys, RangeMap map) {
    if (limitBytes == 0) {
      return;
    }
    long touched = 0;
    for (Key key : keys) {
      touched += index.touch(key.hashCode());
    }
    for (Key key : keys) {
      Copy likely = index.likely(key.hashCode());
      touched += likely == null ? map.touch(key.position()) : likely.touch();
    }
    Touch.keep(touched);
  }

  /**
   * Finds the copy that may answer the key with no message. Any thread may call this.
   *
   * <p>Takes the clocks as they were before the call. A copy found was storage's latest at that
   * time or later.
   */
  @Nullable Copy findLeased(Key key, long nowNanos, long nowMillis) {
    Copy copy = leases ? index.find(key) : null;
    if (copy == null) {
      return null;
    }
    LeaseTerm term = copy.term;
    if (term == null || !term.covers(nowNanos, nowMillis)) {
      return null;
    }
    term.markUsed();
    copy.countRead(popularity.unit());
    return copy;
  }

  /** Takes the leases off the copies with these hashes (R2), and returns how many had one. */
  int recall(int... keyHashes) {
    int recalled = 0;
    for (int hash : keyHashes) {
      recalled += index.endLeases(hash);
    }
    return recalled;
  }

  /** Drops every copy, when they turn out to be another cluster's (I3). */
  void clear() {
    List.copyOf(slots).forEach(this::remove);
  }

  @Nullable Copy find(Key key) {
    return index.find(key);
  }

  /** The copy, if the server should be asked to confirm it instead of sending the value. */
  @Nullable Copy toRevalidate(@Nullable Copy copy, int connection) {
    return revalidates && copy != null && copy.comparableOn(connection) ? copy : null;
  }

  boolean wantsLease(@Nullable Copy copy) {
    return leases && copy != null && copy.leasePays();
  }

  /** Makes it quicker to {@link #countMiss}. */
  int touchCount(int keyHash) {
    return popularity.touch(keyHash);
  }

  /**
   * Counts a read of a key that has no copy.
   *
   * @return the key's earlier reads, for {@link #mayAdmit} and {@link #learn}
   */
  float countMiss(int keyHash) {
    if (limitBytes == 0) {
      return 0;
    }
    age();
    return popularity.countMiss(keyHash) / popularity.unit();
  }

  /** False for most answers to keys with no copy, which then cost the table nothing. */
  boolean mayAdmit(int valueBytes, float earlierReads) {
    int sizeBytes = Copy.OVERHEAD_BYTES + valueBytes;
    if (usedBytes + sizeBytes <= limitBytes - popularity.sizeBytes()) {
      return true;
    }
    boolean look = ++candidates % CANDIDATES_PER_LOOK == 0;
    if (look) {
      minReads *= MIN_READS_DECAY;
    }
    return earlierReads >= minReads && (look || Copy.worth(earlierReads, sizeBytes) > MARGIN * bar);
  }

  /**
   * Takes in a server's answer, with the term of its lease if it came with one.
   *
   * @param earlierReads from {@link #countMiss}, or 0
   * @return the copy that now holds the answer, if the table keeps it
   */
  @Nullable Copy learn(
      Key key,
      long version,
      Payload value,
      float earlierReads,
      long arrivedNanos,
      Source source,
      @Nullable LeaseTerm granted) {
    if (limitBytes <= 0) {
      return null;
    }
    Copy copy = index.find(key);
    if (copy != null && copy.version() == version && copy.comparableOn(source.connection())) {
      copy.countRead(popularity.unit());
    } else if (copy == null) {
      copy = admit(key, version, value, earlierReads * popularity.unit(), arrivedNanos);
    } else {
      age();
      copy = replace(copy, key, version, value, arrivedNanos);
    }
    if (copy == null) {
      return null;
    }
    copy.confirmedAt = Math.max(copy.confirmedAt, source.opened());
    if (granted != null) {
      if (version == 0) {
        copy.sinceNanos = arrivedNanos;
      }
      granted.markUsed();
      copy.term = granted;
    }
    return copy;
  }

  /** A key is judged by its earlier reads, since every candidate has just been read once. */
  private @Nullable Copy admit(
      Key key, long version, Payload value, float earlier, long arrivedNanos) {
    int sizeBytes = Copy.sizeBytes(key, value.length());
    float worth = Copy.worth(earlier, sizeBytes) / MARGIN;
    if (!makeRoom(sizeBytes, worth) || !makePlace(key, worth)) {
      return null;
    }
    float unit = popularity.unit();
    return add(new Copy(key, version, ReadSet.onHeap(value), arrivedNanos, earlier + unit, unit));
  }

  private @Nullable Copy replace(
      Copy old, Key key, long version, Payload value, long arrivedNanos) {
    old.countChange();
    remove(old);
    float unit = popularity.unit();
    float earlier = old.popularity(unit);
    int sizeBytes = Copy.sizeBytes(key, value.length());
    if (!makeRoom(sizeBytes, Copy.worth(earlier, sizeBytes))) {
      popularity.remember(old.hash, earlier);
      return null;
    }
    Copy next = new Copy(key, version, ReadSet.onHeap(value), arrivedNanos, earlier, unit);
    next.inheritCounts(old);
    return add(next);
  }

  private void age() {
    float scale = popularity.age(slots.size());
    if (scale != 1) {
      slots.forEach(copy -> copy.rescale(scale));
    }
  }

  private boolean makeRoom(int sizeBytes, float worth) {
    long roomBytes = limitBytes - popularity.sizeBytes();
    float unit = popularity.unit();
    while (usedBytes + sizeBytes > roomBytes) {
      // The table is over its limit by itself only just after the sketch has grown.
      boolean over = usedBytes > roomBytes;
      if (slots.isEmpty() || (!over && sizeBytes > roomBytes)) {
        return false;
      }
      Copy victim = sampleWeakest(unit);
      bar = victim.worth(unit) / unit;
      if (!over && victim.worth(unit) >= worth) {
        return false;
      }
      evict(victim, unit);
    }
    return true;
  }

  private boolean makePlace(Key key, float worth) {
    List<Copy> rivals = index.rivals(key.hashCode());
    if (rivals.isEmpty()) {
      return true;
    }
    float unit = popularity.unit();
    Copy victim = Collections.min(rivals, Comparator.comparingDouble(rival -> rival.worth(unit)));
    if (victim.worth(unit) >= worth) {
      return false;
    }
    evict(victim, unit);
    return true;
  }

  private void evict(Copy victim, float unit) {
    float loss = Math.max(-MAX_GAIN, 1 - victim.payoff());
    minReads = Math.max(0, Math.min(MAX_MIN_READS, minReads + MIN_READS_STEP * loss));
    remove(victim);
    popularity.remember(victim.hash, victim.popularity(unit));
  }

  /** The weakest stays on from one sample to the next, so a victim is the weakest of many. */
  private Copy sampleWeakest(float unit) {
    // All are drawn before any is judged, so that their cache misses overlap.
    Copy[] sample = new Copy[COPIES_PER_SAMPLE];
    for (int i = 0; i < sample.length; i++) {
      sample[i] = slots.get(sampler.nextInt(slots.size()));
    }
    Copy found = weakest == null ? sample[0] : weakest;
    for (Copy other : sample) {
      found = other.worth(unit) < found.worth(unit) ? other : found;
    }
    weakest = found;
    return found;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private Copy add(Copy copy) {
    copy.slot = slots.size();
    slots.add(copy);
    index.add(copy);
    size = slots.size();
    usedBytes += copy.sizeBytes;
    return copy;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void remove(Copy copy) {
    // A reader may have found the copy already, and no later recall would reach it.
    copy.term = null;
    index.remove(copy);
    Copy last = slots.remove(slots.size() - 1);
    if (copy.slot < slots.size()) {
      last.slot = copy.slot;
      slots.set(copy.slot, last);
    }
    if (copy.equals(weakest)) {
      weakest = null;
    }
    size = slots.size();
    usedBytes -= copy.sizeBytes;
  }

  long size() {
    return size;
  }

  long usedBytes() {
    return usedBytes;
  }
}
