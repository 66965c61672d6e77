package dev.rangefence.placement;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import java.util.List;

/**
 * How a cluster stands with others that have had its name and addresses (G18). Like a {@link Fate},
 * it is stored as a point, that of group 0, and only rises.
 *
 * @param round rises with each cluster that is heard. Release 0.4.1 kept here when the youngest of
 *     them was founded, in milliseconds.
 */
record Predecessor(Standing standing, long round) {
  static final int GROUP = 0;

  /** Above every time that release 0.4.1 has stored. */
  private static final long FIRST_ROUND = 1L << 50;

  /** Above every real group. */
  private static final int FIRST_STAND_IN = 1 << 30;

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

  /** Records that {@code cluster} is disowned, as the fate of a group that stands in for it. */
  static Fate disowned(ClusterId cluster) {
    return new Fate(
        FIRST_STAND_IN | (int) (Key.of(cluster.toString()).position() >>> 34), Fate.Kind.DISOWNED);
  }

  /**
   * Whether {@code cluster} was disowned under release 0.4.1, which did that for all older ones.
   */
  boolean hasDisowned(ClusterId cluster) {
    return standing == Standing.DISOWNED && round < FIRST_ROUND && cluster.foundedMillis() <= round;
  }

  Predecessor withAnotherHeard() {
    return new Predecessor(Standing.HEARD, Math.max(FIRST_ROUND, round + 1));
  }

  GroupPoint asPoint() {
    return GroupPoint.at(GROUP, round, STANDINGS.indexOf(standing));
  }
}
