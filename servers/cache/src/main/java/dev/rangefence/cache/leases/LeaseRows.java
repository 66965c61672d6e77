package dev.rangefence.cache.leases;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The read leases of one slice. Each method is one atomic step.
 *
 * <p>A row is a key's hash, a holder and a state: held, or being recalled under some number. A row
 * with no holder counts the writes that forbid new leases on that hash. A key with many holders has
 * a table of its own. In the common one, each step for one holder would pass all the others, and a
 * recall would cost the square of their number.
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

  private static final int HELD = 1;
  private static final int CROWD = 8;
  private static final long[] NO_LENGTHS = {};

  private final LeaseTable common = new LeaseTable(false);
  private final Map<Integer, LeaseTable> crowds = new HashMap<>();

  /** The lengths of all prefixes that have a row, among others. Reset when no row is left. */
  private volatile long[] prefixLengths = NO_LENGTHS;

  /** As {@link #add}, for the hash of a prefix of this length. */
  synchronized Grant addPrefix(int hash, int length, ReadLeaseHolder holder) {
    BitSet lengths = BitSet.valueOf(prefixLengths);
    lengths.set(length);
    prefixLengths = lengths.toLongArray();
    return add(hash, holder);
  }

  /** Null if no prefix has a row, which costs a write no lock to find out. */
  @Nullable BitSet prefixLengths() {
    long[] lengths = prefixLengths;
    return lengths.length == 0 ? null : BitSet.valueOf(lengths);
  }

  synchronized List<ReadLeaseHolder> holdersOf(int hash) {
    return tableOf(hash).holdersOf(hash);
  }

  synchronized Grant add(int hash, ReadLeaseHolder holder) {
    if (common.get(hash, null) != LeaseTable.NONE) {
      return Grant.REFUSED;
    }
    int before = tableOf(hash).set(hash, holder, HELD);
    if (before != LeaseTable.NONE) {
      return before == HELD ? Grant.ALREADY_HELD : Grant.AFTER_RECALL;
    }
    List<ReadLeaseHolder> inCommon = common.holdersOf(hash);
    if (inCommon.size() >= CROWD) {
      LeaseTable own = new LeaseTable(true);
      inCommon.forEach(each -> own.set(hash, each, common.set(hash, each, LeaseTable.NONE)));
      crowds.put(hash, own);
    }
    return Grant.FIRST;
  }

  /** Forbids new leases on {@code hash}, and returns who is listed for it. */
  synchronized List<ReadLeaseHolder> block(int hash) {
    common.set(hash, null, common.get(hash, null) + 1);
    return holdersOf(hash);
  }

  synchronized void unblock(int hash) {
    common.set(hash, null, Math.max(LeaseTable.NONE, common.get(hash, null) - 1));
    forgetLengthsIfEmpty();
  }

  synchronized boolean isHeld(int hash, ReadLeaseHolder holder) {
    return tableOf(hash).get(hash, holder) == HELD;
  }

  /** Notes that recall {@code number} is the latest word that the holder has had on this hash. */
  synchronized void markRecalled(int hash, ReadLeaseHolder holder, long number) {
    LeaseTable table = tableOf(hash);
    if (table.get(hash, holder) != LeaseTable.NONE) {
      table.set(hash, holder, recalledState(number));
    }
  }

  /** Removes the row and returns true, unless a grant or a recall has followed {@code number}. */
  synchronized boolean removeRecalled(int hash, ReadLeaseHolder holder, long number) {
    LeaseTable table = tableOf(hash);
    boolean latest = table.get(hash, holder) == recalledState(number);
    if (latest) {
      table.set(hash, holder, LeaseTable.NONE);
    }
    if (table.isEmpty()) {
      crowds.remove(hash);
    }
    forgetLengthsIfEmpty();
    return latest;
  }

  private void forgetLengthsIfEmpty() {
    if (prefixLengths.length > 0 && common.isEmpty() && crowds.isEmpty()) {
      prefixLengths = NO_LENGTHS;
    }
  }

  synchronized void forEach(ObjIntConsumer<ReadLeaseHolder> holderAndHash) {
    common.forEach(holderAndHash);
    crowds.values().forEach(crowd -> crowd.forEach(holderAndHash));
  }

  private LeaseTable tableOf(int hash) {
    return crowds.getOrDefault(hash, common);
  }

  private static int recalledState(long number) {
    return (int) number | Integer.MIN_VALUE;
  }
}
