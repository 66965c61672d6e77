package dev.rangefence.control.admin;

import dev.rangefence.core.Address;
import java.time.Duration;
import java.util.List;

/**
 * The cluster as the leading controller sees it.
 *
 * @param servers one for each name, in the order in which they joined
 * @param unsettledRanges how many ranges are moving, or have no owner that is renewing
 * @param movingRanges those of them that left a working owner within the last few seconds
 * @param moves how often a range has been handed over, not counting those of failed servers
 * @param expiredLeases how many leases ran out, not counting servers that left in good order. A
 *     recovery counts as one
 * @param hotKeys the busiest positions, busiest first
 */
public record ClusterStatus(
    Address leader,
    List<Address> controllers,
    List<Server> servers,
    int ranges,
    int unsettledRanges,
    int movingRanges,
    long moves,
    long expiredLeases,
    long epoch,
    boolean sharderOn,
    List<HotKey> hotKeys) {

  /** How a cache server stands. Only one that is up is given ranges unasked. */
  public enum State {
    UP,
    /** Its ranges are being moved away, or have been. */
    DRAINING,
    /** It renews its lease but does not work, or lately did not (L8). */
    UNFIT,
    /** It has stopped renewing, and its lease is running out. */
    SILENT,
    /**
     * It has just joined, and is getting ready. It is given ranges only if no other can be (M3).
     */
    WARMING
  }

  /**
   * A cache server with a lease.
   *
   * @param relieved how many ranges this leader's sharder has taken from it for its load
   * @param load in key operations a second
   */
  public record Server(
      String name,
      Address address,
      State state,
      int ranges,
      int relieved,
      float load,
      Duration leaseLeft) {}

  /** A position with much load. Keys themselves never reach the controller. */
  public record HotKey(long position, String owner, float load) {}
}
