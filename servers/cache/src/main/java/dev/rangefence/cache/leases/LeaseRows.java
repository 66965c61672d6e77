package dev.rangefence.cache.leases;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * The read leases of one slice. Each method is one atomic step.
 *
 * <p>A row is a key's id, a holder and a state: held, or being recalled under some number. A row
 * with no holder counts the writes that forbid new leases on that id.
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

  /** A key with so many holders gets a table of its own, or a recall would cost their square. */
  private static final int CROWD = 32;

  private final LeaseTable common = new LeaseTable(false);
  private final Map<Long, LeaseTable> crowded = new TreeMap<>();

  synchronized Grant add(long id, ReadLeaseHolder holder) {
    if (common.get(id, null) != LeaseTable.NONE) {
      return Grant.REFUSED;
    }
    int before = tableOf(id).set(id, holder, HELD);
    if (before != LeaseTable.NONE) {
      return before == HELD ? Grant.ALREADY_HELD : Grant.AFTER_RECALL;
    }
    if (common.countRows(id) >= CROWD) {
      LeaseTable own = new LeaseTable(true);
      for (ReadLeaseHolder each : common.holdersOf(id)) {
        own.set(id, each, common.set(id, each, LeaseTable.NONE));
      }
      crowded.put(id, own);
    }
    return Grant.FIRST;
  }

  /** Forbids new leases on {@code id}, and returns who is listed for it. */
  synchronized List<ReadLeaseHolder> block(long id) {
    common.set(id, null, common.get(id, null) + 1);
    return holdersOf(id);
  }

  synchronized List<ReadLeaseHolder> holdersOf(long id) {
    return tableOf(id).holdersOf(id);
  }

  synchronized void unblock(long id) {
    common.set(id, null, Math.max(LeaseTable.NONE, common.get(id, null) - 1));
  }

  synchronized boolean isHeld(long id, ReadLeaseHolder holder) {
    return tableOf(id).get(id, holder) == HELD;
  }

  /** Notes that recall {@code number} is the latest word that the holder has had on this id. */
  synchronized void markRecalled(long id, ReadLeaseHolder holder, long number) {
    LeaseTable table = tableOf(id);
    if (table.get(id, holder) != LeaseTable.NONE) {
      table.set(id, holder, recalledState(number));
    }
  }

  /** Removes the row and returns true, unless a grant or a recall has followed {@code number}. */
  synchronized boolean removeRecalled(long id, ReadLeaseHolder holder, long number) {
    LeaseTable table = tableOf(id);
    boolean latest = table.get(id, holder) == recalledState(number);
    if (latest) {
      table.set(id, holder, LeaseTable.NONE);
      if (table.isEmpty()) {
        crowded.remove(id);
      }
    }
    return latest;
  }

  synchronized void forEach(ObjLongConsumer<ReadLeaseHolder> holderAndId) {
    common.forEach(holderAndId);
    crowded.values().forEach(table -> table.forEach(holderAndId));
  }

  private LeaseTable tableOf(long id) {
    return crowded.isEmpty() ? common : crowded.getOrDefault(id, common);
  }

  private static int recalledState(long number) {
    return (int) number | Integer.MIN_VALUE;
  }
}
