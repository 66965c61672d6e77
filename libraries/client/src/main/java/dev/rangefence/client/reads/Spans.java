package dev.rangefence.client.reads;

/**
 * Decides whether some answers were all true at one instant (S4). It compares only times of the
 * client's own clock.
 *
 * <p>Each answer was storage's latest for one unbroken span of time. The span began no later than
 * {@code from}, and ended no earlier than {@code until}. For a server's answer, {@code from} is its
 * arrival less its age, and {@code until} is when its request left. So a young answer has a {@code
 * from} after its {@code until}, and all that is known is that it was true somewhere in between.
 *
 * <p>Spans share an instant if every two of them overlap. Two overlap if each one's {@code from} is
 * at or before the other's {@code until}, or if a server saw both at one instant (S3), which makes
 * them a <em>group</em>. An answer is never compared with itself, so one key that changes all the
 * time does not stand in the way: the others only have to reach past its arrival.
 */
final class Spans {
  /** The group of an answer that is simultaneous with no other. Real groups are positive. */
  static final long ALONE = 0;

  private static final int FROM = 0;
  private static final int UNTIL = 1;
  private static final int GROUP = 2;
  private static final int ROW = 3;

  private final long[] rows;

  // What the last review found.
  private long latestFrom;
  private long latestGroup;
  private long latestFromOutsideThatGroup;

  Spans(int size) {
    this.rows = new long[size * ROW];
  }

  /** Takes times as distances from any one origin, so that they don't wrap around. */
  void set(int slot, long from, long until, long group) {
    rows[slot * ROW + FROM] = from;
    rows[slot * ROW + UNTIL] = until;
    rows[slot * ROW + GROUP] = group == ALONE ? -1L - slot : group;
  }

  /** Says whether all share an instant, and readies {@link #needsConfirming}. */
  boolean review() {
    latestFrom = Long.MIN_VALUE;
    latestGroup = ALONE;
    latestFromOutsideThatGroup = Long.MIN_VALUE;
    for (int at = 0; at < rows.length; at += ROW) {
      long from = rows[at + FROM];
      if (rows[at + GROUP] == latestGroup) {
        latestFrom = Math.max(latestFrom, from);
      } else if (from > latestFrom) {
        latestFromOutsideThatGroup = latestFrom;
        latestFrom = from;
        latestGroup = rows[at + GROUP];
      } else {
        latestFromOutsideThatGroup = Math.max(latestFromOutsideThatGroup, from);
      }
    }
    for (int slot = 0; slot < rows.length / ROW; slot++) {
      if (needsConfirming(slot)) {
        return false;
      }
    }
    return true;
  }

  /** Whether this answer may have ended before another began, as of the last {@link #review}. */
  boolean needsConfirming(int slot) {
    boolean inLatestGroup = rows[slot * ROW + GROUP] == latestGroup;
    return rows[slot * ROW + UNTIL] < (inLatestGroup ? latestFromOutsideThatGroup : latestFrom);
  }
}
