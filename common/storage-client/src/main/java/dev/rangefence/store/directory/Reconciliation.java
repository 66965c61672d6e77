package dev.rangefence.store.directory;

import dev.rangefence.core.Interval;
import java.util.List;
import java.util.Locale;

/**
 * How far placement is with a directory that it rebuilds from the groups (G15).
 *
 * @param done whether every position has one owner, and the directory says so
 * @param unowned the positions that no group with a leader has
 * @param doubts why a group that has not been heard may have positions, or newer copies of them
 * @param changes what this leader has had groups take, in an operator's words
 */
public record Reconciliation(
    boolean done, List<Interval> unowned, List<String> doubts, List<String> changes) {
  /** A doubt. Nodes that were added later look the same, while those with the data are down. */
  public static final String MAY_BE_NEW =
      "enough storage nodes for a new cluster report, and none has data, as when the controllers"
          + " are lost while a cluster is being created";

  /** A doubt. The dispute was on record with the lost controllers, and nodes remember it (G18). */
  public static final String DISPUTED =
      "the cluster had stopped between two histories before its controllers were lost, so going on"
          + " with the nodes that report gives up the other history's writes";

  /** A doubt. Nothing shows that the folders are of one history (G15). */
  public static final String TWO_COPIES =
      "two storage groups have the same keys, as after disks went back in time, and each copy may"
          + " have writes that the other lacks";

  /** Whether going on could keep a part of each history. No operator's word allows that. */
  public boolean mixesHistories() {
    return doubts.contains(TWO_COPIES);
  }

  /** Whether an operator may give up every position. */
  public boolean mayBeNew() {
    return doubts.contains(MAY_BE_NEW);
  }

  public boolean isStuck() {
    return !done && !(unowned.isEmpty() && doubts.isEmpty());
  }

  public static String describe(List<Interval> positions) {
    double share = positions.stream().mapToDouble(Interval::share).sum();
    return String.format(Locale.ROOT, "%.3g%% of all keys", 100 * share);
  }
}
