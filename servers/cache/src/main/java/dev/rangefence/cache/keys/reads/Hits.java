package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.protocol.AskTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lookups of one query, on any thread, with no lock. They are the first half of C1, "same
 * tenure". Nothing that they find may be used before {@link #leaseNanosLeft} has then been found
 * positive, which is the second half, nor after {@link #close}.
 */
public final class Hits implements AutoCloseable {
  private final Finder finder;
  private final Entries entries;
  private final Lease lease;
  private final int pin;
  private final Lookups lookups = Lookups.fresh();

  public Hits(Finder finder) {
    this.finder = finder;
    this.entries = finder.entries();
    this.lease = finder.lease();
    this.pin = entries.pin();
  }

  /**
   * As {@link #locate(Key)} for the key at {@code index}, but quicker if the keys after it come
   * next. Give every call the same list, and begin no other query on this thread in between.
   */
  public long locate(List<Key> keys, int index) {
    return keys.size() == 1 ? locate(keys.get(index)) : used(lookups.placeOf(keys, index, finder));
  }

  /** The same for the keys of a request. */
  public long locate(AskTable keys, int index) {
    return used(lookups.placeOf(keys, index, finder));
  }

  /** Returns what is known of the key in the tenure that still holds it, if anything. */
  public @Nullable Entry find(Key key) {
    return finder.entryAt(locate(key));
  }

  /** As {@link #find}, but gives a place for {@link Entries#at}, or {@link Entries#NOWHERE}. */
  public long locate(Key key) {
    return used(finder.locate(key));
  }

  private long used(long place) {
    if (place != Entries.NOWHERE) {
      entries.at(place).countUse();
    }
    return place;
  }

  /**
   * Since when a key has been as it was just {@linkplain #locate located} (S1). All that is found
   * after an instant, and has been so since before it, was storage's latest at that instant (S3).
   */
  public long sinceNanos(long position, long place) {
    return place == Entries.ABSENT
        ? finder.keySets().absentSinceNanos(position)
        : entries.at(place).sinceNanos();
  }

  /**
   * The encoded version of a key that was just found to have had no value since {@code sinceNanos}
   * (C12). It looks again once it has the bound, which could otherwise cover a later write.
   */
  public long absence(AskTable keys, int index, long sinceNanos) {
    long position = keys.position(index);
    long bound = bound(position, keys.hash(index));
    long place = finder.vouchFor(keys, index, entries.locate(keys, index));
    return absence(bound, position, place, sinceNanos);
  }

  /** The same for one key. */
  public long absence(Key key, long sinceNanos) {
    long bound = bound(key.position(), key.hashCode());
    return absence(bound, key.position(), finder.locate(key), sinceNanos);
  }

  /** A write is announced from before it gets its version until it has dropped the key's entry. */
  private long bound(long position, int hash) {
    long bound = finder.ownership().lastVersion(position);
    return entries.partition(entries.partitionOf(position)).isAnnounced(hash) ? 0 : bound;
  }

  private long absence(long bound, long position, long place, long sinceNanos) {
    boolean same =
        place != Entries.NOWHERE
            && entries.at(place).versionValue() == 0
            && sinceNanos(position, place) - sinceNanos <= 0;
    return Absence.upTo(same ? bound : 0);
  }

  /** Whether {@code version} is the key's latest, and its range is not about to move (L6). */
  public boolean mayLease(AskTable keys, int index, long version) {
    long position = keys.position(index);
    long place = finder.vouchFor(keys, index, entries.locate(keys, index));
    return place != Entries.NOWHERE
        && entries.at(place).versionValue() == version
        && finder.ownership().isServing(position);
  }

  /** Ask after the lookups: the process may pause between the two. */
  public long leaseNanosLeft() {
    return lease.nanosLeft();
  }

  @Override
  public void close() {
    entries.unpin(pin);
  }

  public static boolean belongsTo(Entry entry, long tenureId) {
    return tenureId == entry.tenureId();
  }
}
