package dev.rangefence.cache.leases;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A number for each pair of a key's hash and a holder, in a table with linear probing, so that a
 * lease is no object for the collector to move. It is not thread-safe.
 */
final class LeaseTable {
  /** The state of a pair that has no row. */
  static final int NONE = 0;

  private static final int MIN_SLOTS = 8;

  private final boolean byHolder;

  /** The hash above the state. */
  private long[] words = new long[MIN_SLOTS];

  private @Nullable ReadLeaseHolder[] holders = new ReadLeaseHolder[MIN_SLOTS];
  private int size;

  /**
   * @param byHolder whether it is for the holders of one hash. If not, a hash's rows lie together.
   */
  LeaseTable(boolean byHolder) {
    this.byHolder = byHolder;
  }

  int get(int hash, @Nullable ReadLeaseHolder holder) {
    return (int) words[slotOf(hash, holder)];
  }

  /** Returns the state that the pair had. */
  int set(int hash, @Nullable ReadLeaseHolder holder, int state) {
    int slot = slotOf(hash, holder);
    int before = (int) words[slot];
    if (state != NONE) {
      put(slot, hash, holder, state);
    } else if (before != NONE) {
      remove(slot);
    }
    return before;
  }

  boolean isEmpty() {
    return size == 0;
  }

  List<ReadLeaseHolder> holdersOf(int hash) {
    List<ReadLeaseHolder> listed = new ArrayList<>();
    if (byHolder) {
      forEach((holder, _) -> listed.add(holder));
      return listed;
    }
    for (int at = homeOf(hash, null); words[at] != 0; at = next(at)) {
      ReadLeaseHolder holder = holders[at];
      if (hashAt(at) == hash && holder != null) {
        listed.add(holder);
      }
    }
    return listed;
  }

  void forEach(ObjIntConsumer<ReadLeaseHolder> holderAndHash) {
    for (int at = 0; at < words.length; at++) {
      ReadLeaseHolder holder = holders[at];
      if (holder != null) {
        holderAndHash.accept(holder, hashAt(at));
      }
    }
  }

  /** The row's slot, or the empty one where it would go. */
  @SuppressWarnings("PMD.CompareObjectsWithEquals") // A holder is equal only to itself.
  private int slotOf(int hash, @Nullable ReadLeaseHolder holder) {
    int at = homeOf(hash, holder);
    while (words[at] != 0 && (hashAt(at) != hash || holders[at] != holder)) {
      at = next(at);
    }
    return at;
  }

  private void put(int slot, int hash, @Nullable ReadLeaseHolder holder, int state) {
    boolean fresh = words[slot] == 0;
    words[slot] = ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(state);
    holders[slot] = holder;
    if (fresh && ++size * 8L > words.length * 5L) {
      resize(words.length * 2);
    }
  }

  private void remove(int slot) {
    int mask = words.length - 1;
    int hole = slot;
    for (int at = next(hole); words[at] != 0; at = next(at)) {
      if (((at - homeOf(hashAt(at), holders[at])) & mask) >= ((at - hole) & mask)) {
        words[hole] = words[at];
        holders[hole] = holders[at];
        hole = at;
      }
    }
    words[hole] = 0;
    holders[hole] = null;
    if (--size * 5L < words.length && words.length > MIN_SLOTS) {
      resize(words.length / 2);
    }
  }

  private void resize(int slots) {
    long[] oldWords = words;
    @Nullable ReadLeaseHolder[] oldHolders = holders;
    words = new long[slots];
    holders = new ReadLeaseHolder[slots];
    for (int old = 0; old < oldWords.length; old++) {
      if (oldWords[old] != 0) {
        int slot = slotOf((int) (oldWords[old] >> Integer.SIZE), oldHolders[old]);
        words[slot] = oldWords[old];
        holders[slot] = oldHolders[old];
      }
    }
  }

  private int hashAt(int slot) {
    return (int) (words[slot] >> Integer.SIZE);
  }

  private int homeOf(int hash, @Nullable ReadLeaseHolder holder) {
    return (byHolder && holder != null ? holder.salt() : hash) & (words.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (words.length - 1);
  }
}
