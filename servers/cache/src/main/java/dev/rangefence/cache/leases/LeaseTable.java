package dev.rangefence.cache.leases;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A state for each pair of a key's id and a holder, in a table with linear probing, so that a lease
 * is no object for the collector to move. It is not thread-safe.
 */
final class LeaseTable {
  /** The state of a pair that has no row. */
  static final int NONE = 0;

  private static final int MIN_SLOTS = 8;

  private final boolean byHolder;
  private long[] ids = new long[MIN_SLOTS];
  private int[] states = new int[MIN_SLOTS];
  private @Nullable ReadLeaseHolder[] holders = new ReadLeaseHolder[MIN_SLOTS];
  private int size;

  /**
   * @param byHolder whether it is for the holders of one id. If not, an id's rows lie together.
   */
  LeaseTable(boolean byHolder) {
    this.byHolder = byHolder;
  }

  int get(long id, @Nullable ReadLeaseHolder holder) {
    return states[slotOf(id, holder)];
  }

  /** Returns the state that the pair had. */
  int set(long id, @Nullable ReadLeaseHolder holder, int state) {
    int slot = slotOf(id, holder);
    int before = states[slot];
    if (state != NONE) {
      fill(slot, id, holder, state);
      if (before == NONE && ++size * 8L > ids.length * 5L) {
        resize(ids.length * 2);
      }
    } else if (before != NONE) {
      remove(slot);
    }
    return before;
  }

  boolean isEmpty() {
    return size == 0;
  }

  List<ReadLeaseHolder> holdersOf(long id) {
    List<ReadLeaseHolder> listed = new ArrayList<>();
    if (byHolder) {
      forEach((holder, _) -> listed.add(holder));
      return listed;
    }
    for (int at = homeOf(id, null); states[at] != NONE; at = next(at)) {
      ReadLeaseHolder holder = holders[at];
      if (ids[at] == id && holder != null) {
        listed.add(holder);
      }
    }
    return listed;
  }

  /** In a table where they lie together. */
  int countRows(long id) {
    int rows = 0;
    for (int at = homeOf(id, null); states[at] != NONE; at = next(at)) {
      rows += ids[at] == id ? 1 : 0;
    }
    return rows;
  }

  void forEach(ObjLongConsumer<ReadLeaseHolder> holderAndId) {
    for (int at = 0; at < ids.length; at++) {
      ReadLeaseHolder holder = holders[at];
      if (holder != null) {
        holderAndId.accept(holder, ids[at]);
      }
    }
  }

  /** The row's slot, or the empty one where it would go. */
  @SuppressWarnings("PMD.CompareObjectsWithEquals") // A holder is equal only to itself.
  private int slotOf(long id, @Nullable ReadLeaseHolder holder) {
    int at = homeOf(id, holder);
    while (states[at] != NONE && (ids[at] != id || holders[at] != holder)) {
      at = next(at);
    }
    return at;
  }

  private void fill(int slot, long id, @Nullable ReadLeaseHolder holder, int state) {
    ids[slot] = id;
    holders[slot] = holder;
    states[slot] = state;
  }

  private void remove(int slot) {
    int mask = ids.length - 1;
    int hole = slot;
    for (int at = next(hole); states[at] != NONE; at = next(at)) {
      if (((at - homeOf(ids[at], holders[at])) & mask) >= ((at - hole) & mask)) {
        fill(hole, ids[at], holders[at], states[at]);
        hole = at;
      }
    }
    fill(hole, 0, null, NONE);
    if (--size * 5L < ids.length && ids.length > MIN_SLOTS) {
      resize(ids.length / 2);
    }
  }

  private void resize(int slots) {
    long[] oldIds = ids;
    int[] oldStates = states;
    @Nullable ReadLeaseHolder[] oldHolders = holders;
    ids = new long[slots];
    states = new int[slots];
    holders = new ReadLeaseHolder[slots];
    for (int old = 0; old < oldIds.length; old++) {
      if (oldStates[old] != NONE) {
        fill(slotOf(oldIds[old], oldHolders[old]), oldIds[old], oldHolders[old], oldStates[old]);
      }
    }
  }

  private int homeOf(long id, @Nullable ReadLeaseHolder holder) {
    return (byHolder && holder != null ? holder.salt() : (int) id) & (ids.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (ids.length - 1);
  }
}
