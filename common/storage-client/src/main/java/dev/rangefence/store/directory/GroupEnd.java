package dev.rangefence.store.directory;

import java.util.List;

/**
 * The entries that a group's log had when the group ended, and other groups had all its tablets.
 * The writes in those entries live on. Any other entry of that group is from another history (G18).
 *
 * <p>A group that 0.4.0 or an earlier release ended has none. In its place is a <em>stand-in</em>,
 * under the group's negated id. That has the entries of the controllers' log, which has gone back
 * too if the group has.
 */
public record GroupEnd(int group, List<Era> eras) {
  /** The entries between two leaps of the term. */
  public record Era(long firstTerm, long lastTerm, long lastIndex) {
    boolean has(GroupPoint entry) {
      return firstTerm <= entry.term() && entry.term() <= lastTerm && entry.index() <= lastIndex;
    }
  }

  /**
   * Whether this log has leapt since the entry. It may then have gone back even if it still has
   * that entry, since the controllers commit nothing for a write.
   */
  boolean leapsAfter(GroupPoint entry) {
    return entry.group() == group
        && !eras.isEmpty()
        && eras.getFirst().firstTerm() <= entry.term()
        && entry.term() < eras.getLast().firstTerm();
  }

  /** Whether all that {@code point} knows of the group had happened in this log. */
  boolean covers(GroupPoint point) {
    return point.group() == group
        && eras.stream().anyMatch(era -> point.index() == 0 || era.has(point))
        && point.promisedTerm() <= eras.getLast().lastTerm();
  }
}
