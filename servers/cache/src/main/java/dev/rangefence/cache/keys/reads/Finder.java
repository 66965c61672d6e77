package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.protocol.AskTable;
import org.jspecify.annotations.Nullable;

/** Finds what the cache knows of a key in its current tenure. On any thread, with no lock. */
public record Finder(Ownership ownership, Entries entries, KeySets keySets, Fronting fronting) {

  /** What hits and read leases rest on: {@link Ownership#lease}, and a fronted database's (F7). */
  public Lease lease() {
    return fronting.limit(ownership.lease());
  }

  /**
   * What the cache knows of {@code key} in the tenure that holds it now: its entry's place, {@link
   * Entries#ABSENT} (C9), or {@link Entries#NOWHERE}. This is the "same tenure" of C1, so the
   * tenure is looked at last.
   */
  long locate(Key key) {
    return vouchFor(key.position(), key.hashCode(), Fronted.hasPrefix(key), entries.locate(key));
  }

  /** The same, given the {@code place} that the index has just given for the key. */
  long vouchFor(AskTable keys, int index, long place) {
    boolean underSql = Fronted.hasPrefix(keys.bytes(), keys.offset(index), keys.length(index));
    return vouchFor(keys.position(index), keys.hash(index), underSql, place);
  }

  /** No absence under {@code sql/} is vouched for: its table may be fronted by now (F11). */
  private long vouchFor(long position, int hash, boolean underSql, long place) {
    long tenureId = ownership.unbrokenTenureIdAt(position);
    if (tenureId == 0) {
      return Entries.NOWHERE;
    }
    long label = underSql ? fronting.labelIn(tenureId) : tenureId;
    if (place != Entries.NOWHERE && Hits.belongsTo(entries.at(place), label)) {
      return underSql && entries.at(place).version().isAbsent() ? Entries.NOWHERE : place;
    }
    return !underSql
            && keySets.ruleOut(position, hash, tenureId)
            && ownership.unbrokenTenureIdAt(position) == tenureId
        ? Entries.ABSENT
        : Entries.NOWHERE;
  }

  public @Nullable Entry find(Key key) {
    return entryAt(locate(key));
  }

  @Nullable Entry entryAt(long place) {
    return place == Entries.NOWHERE ? null : entries.at(place);
  }
}
