package dev.rangefence.placement;

import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import java.util.List;

/**
 * How a cluster stands with older ones of its name and addresses (G18). Like a {@link Fate}, it is
 * stored as a point, that of group 0, and only rises. So disowning one disowns all before it.
 *
 * @param foundedMillis that of the youngest such cluster that has been heard, or 0
 */
record Predecessor(Standing standing, long foundedMillis) {
  static final int GROUP = 0;

  /** The order is part of the formats on the wire and on disk. */
  enum Standing {
    /** This cluster was loaded or recovered, and so was given the data that it is meant to have. */
    IGNORED,
    /** This cluster was created empty, which may have been a mistake. */
    AWAITED,
    HEARD,
    DISOWNED
  }

  private static final List<Standing> STANDINGS = List.of(Standing.values());

  static Predecessor of(GroupPoint point) {
    return new Predecessor(STANDINGS.get((int) point.index()), point.term());
  }

  GroupPoint asPoint() {
    return GroupPoint.at(GROUP, foundedMillis, STANDINGS.indexOf(standing));
  }
}
