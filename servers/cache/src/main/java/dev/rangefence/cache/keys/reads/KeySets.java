package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.memory.Slices;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server's key sets, by slice. A slice's own loop changes them, and any thread asks.
 *
 * <p>Most slices have one set that counts, which is complete and covers the slice. Its table and
 * its tenure are also kept in arrays by slice, which spares a lookup three waits for memory.
 */
public final class KeySets {
  private static final KeySet[] NONE = {};

  private final AtomicReferenceArray<KeySet @Nullable []> bySlice =
      new AtomicReferenceArray<>(Slices.COUNT);

  private final AtomicLongArray newestNanos = new AtomicLongArray(Slices.COUNT);
  private final AtomicReferenceArray<int @Nullable []> wholeTables =
      new AtomicReferenceArray<>(Slices.COUNT);

  /** Each only rises, so a table that is read between two sightings of one id is that tenure's. */
  private final AtomicLongArray wholeTenureIds = new AtomicLongArray(Slices.COUNT);

  /** Whether a key certainly has no value, given the id of the tenure that holds it (C9). */
  public boolean ruleOut(long position, int hash, long tenureId) {
    int slice = Slices.of(position);
    int[] table = wholeTenureIds.get(slice) == tenureId ? wholeTables.get(slice) : null;
    if (table != null && wholeTenureIds.get(slice) == tenureId) {
      return KeySet.lacks(table, hash);
    }
    for (KeySet set : at(position)) {
      if (set.rulesOut(position, hash, tenureId)) {
        return true;
      }
    }
    return false;
  }

  /** Loads what {@link #ruleOut} will most likely need. */
  long touch(long position, int hash) {
    int slice = Slices.of(position);
    int[] table = wholeTables.getPlain(slice);
    long touched = wholeTenureIds.getPlain(slice) + newestNanos.getPlain(slice);
    return table == null ? touched : touched + KeySet.touch(table, hash);
  }

  /**
   * Since when a key that was just ruled out has had no value (S2). Its set has noted every write
   * since it was made, and is no newer than this.
   */
  long absentSinceNanos(long position) {
    return newestNanos.get(Slices.of(position));
  }

  /** The complete sets that {@code tenures} kept, as far as {@code maxBytes} go (M1). */
  public List<KnownHashes> export(List<Tenure.Run> tenures, long maxBytes) {
    List<KnownHashes> all = new ArrayList<>();
    long room = maxBytes;
    for (Tenure.Run run : tenures) {
      for (Interval part : Slices.cut(run.interval())) {
        for (KeySet set : at(part.first())) {
          if (set.isComplete()
              && set.tenure().id() == run.id()
              && set.part().contains(part)
              && set.bytes() <= room) {
            room -= set.bytes();
            all.add(new KnownHashes(part, set.export()));
          }
        }
      }
    }
    return all;
  }

  /** The sets of the slice that {@code position} is in. The caller must not change the array. */
  public KeySet[] at(long position) {
    KeySet[] sets = bySlice.get(Slices.of(position));
    return sets == null ? NONE : sets;
  }

  void add(KeySet set, long nowNanos) {
    long position = set.part().first();
    newestNanos.set(Slices.of(position), nowNanos);
    bySlice.set(
        Slices.of(position),
        Stream.concat(Arrays.stream(at(position)), Stream.of(set)).toArray(KeySet[]::new));
    set.watch(() -> findWholeTable(position));
    findWholeTable(position);
  }

  void remove(KeySet set) {
    long position = set.part().first();
    bySlice.set(
        Slices.of(position),
        Arrays.stream(at(position)).filter(other -> !other.equals(set)).toArray(KeySet[]::new));
    findWholeTable(position);
  }

  private void findWholeTable(long position) {
    int slice = Slices.of(position);
    KeySet[] sets = at(position);
    KeySet newest = sets.length == 0 ? null : sets[sets.length - 1];
    wholeTables.set(slice, null);
    if (newest != null
        && newest.part().equals(Slices.bounds(slice))
        && newest.tenure().id() >= wholeTenureIds.get(slice)) {
      wholeTenureIds.set(slice, newest.tenure().id());
      wholeTables.set(slice, newest.completeTable());
    }
  }

  boolean contains(KeySet set) {
    return Arrays.asList(at(set.part().first())).contains(set);
  }
}
