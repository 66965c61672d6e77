package dev.rangefence.cache.keys;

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

/** A server's key sets, by slice. A slice's own loop changes them, and any thread asks. */
public final class KeySets {
  private static final KeySet[] NONE = {};

  private final AtomicReferenceArray<KeySet @Nullable []> bySlice =
      new AtomicReferenceArray<>(Slices.COUNT);

  private final AtomicLongArray newestNanos = new AtomicLongArray(Slices.COUNT);

  /** Whether a key certainly has no value, given the id of the tenure that holds it (C9). */
  boolean ruleOut(long position, int hash, long tenureId) {
    for (KeySet set : at(position)) {
      if (set.rulesOut(position, hash, tenureId)) {
        return true;
      }
    }
    return false;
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
  KeySet[] at(long position) {
    KeySet[] sets = bySlice.get(Slices.of(position));
    return sets == null ? NONE : sets;
  }

  void add(KeySet set, long nowNanos) {
    long position = set.part().first();
    newestNanos.set(Slices.of(position), nowNanos);
    bySlice.set(
        Slices.of(position),
        Stream.concat(Arrays.stream(at(position)), Stream.of(set)).toArray(KeySet[]::new));
  }

  void remove(KeySet set) {
    long position = set.part().first();
    bySlice.set(
        Slices.of(position),
        Arrays.stream(at(position)).filter(other -> !other.equals(set)).toArray(KeySet[]::new));
  }

  boolean contains(KeySet set) {
    return Arrays.asList(at(set.part().first())).contains(set);
  }
}
