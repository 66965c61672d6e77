package dev.rangefence.cache.leases;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The read leases of one slice, in a table with linear probing, so that a lease is no object for
 * the collector to move. Each method is one atomic step.
 *
 * <p>A row is a key's hash, a holder and a state: held, or being recalled under some number. A row
 * with no holder counts the writes that forbid new leases on that hash.
 */
final class LeaseRows {
  /** What came of a request for a lease. */
  enum Grant {
    REFUSED,
    FIRST,
    /** The holder was still listed, for a recall that has yet to complete. */
    AFTER_RECALL,
    ALREADY_HELD
  }

  private static final int MIN_SLOTS = 8;
  private static final int HELD = 1;

  /** The hash above the state, which is never 0. */
  private long[] words = new long[MIN_SLOTS];

  private @Nullable ReadLeaseHolder[] holders = new ReadLeaseHolder[MIN_SLOTS];
  private int size;

  synchronized Grant add(int hash, ReadLeaseHolder holder) {
    if (words[slotOf(hash, null)] != 0) {
      return Grant.REFUSED;
    }
    int slot = slotOf(hash, holder);
    int before = (int) words[slot];
    put(slot, hash, holder, HELD);
    if (before == 0) {
      return Grant.FIRST;
    }
    return before == HELD ? Grant.ALREADY_HELD : Grant.AFTER_RECALL;
  }

  /** Forbids new leases on {@code hash}, and returns who is listed for it. */
  synchronized List<ReadLeaseHolder> block(int hash) {
    List<ReadLeaseHolder> listed = new ArrayList<>();
    for (int at = homeOf(hash); words[at] != 0; at = next(at)) {
      ReadLeaseHolder holder = holders[at];
      if (hashAt(at) == hash && holder != null) {
        listed.add(holder);
      }
    }
    int slot = slotOf(hash, null);
    put(slot, hash, null, (int) words[slot] + 1);
    return listed;
  }

  synchronized void unblock(int hash) {
    int slot = slotOf(hash, null);
    if ((int) words[slot] > 1) {
      words[slot]--;
    } else if (words[slot] != 0) {
      remove(slot);
    }
  }

  synchronized boolean isHeld(int hash, ReadLeaseHolder holder) {
    return (int) words[slotOf(hash, holder)] == HELD;
  }

  /** Notes that recall {@code number} is the latest word that the holder has had on this hash. */
  synchronized void markRecalled(int hash, ReadLeaseHolder holder, long number) {
    int slot = slotOf(hash, holder);
    if (words[slot] != 0) {
      put(slot, hash, holder, recalledState(number));
    }
  }

  /** Removes the row and returns true, unless a grant or a recall has followed {@code number}. */
  synchronized boolean removeRecalled(int hash, ReadLeaseHolder holder, long number) {
    int slot = slotOf(hash, holder);
    boolean latest = (int) words[slot] == recalledState(number);
    if (latest) {
      remove(slot);
    }
    return latest;
  }

  synchronized void forEach(ObjIntConsumer<ReadLeaseHolder> holderAndHash) {
    for (int at = 0; at < words.length; at++) {
      ReadLeaseHolder holder = holders[at];
      if (holder != null) {
        holderAndHash.accept(holder, hashAt(at));
      }
    }
  }

  private static int recalledState(long number) {
    return (int) number | Integer.MIN_VALUE;
  }

  /** The row's slot, or the empty one where it would go. */
  @SuppressWarnings("PMD.CompareObjectsWithEquals") // A holder is equal only to itself.
  private int slotOf(int hash, @Nullable ReadLeaseHolder holder) {
    int at = homeOf(hash);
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
      if (((at - homeOf(hashAt(at))) & mask) >= ((at - hole) & mask)) {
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

  private int homeOf(int hash) {
    return hash & (words.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (words.length - 1);
  }
}
