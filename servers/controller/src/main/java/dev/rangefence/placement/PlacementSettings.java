package dev.rangefence.placement;

import java.time.Duration;

/**
 * How storage is laid out.
 *
 * @param initialNodes how many storage nodes a new cluster waits for before it makes its groups
 * @param goneAfter how long a node may be silent before its replicas are made again elsewhere
 */
public record PlacementSettings(int initialNodes, Duration goneAfter) {
  public PlacementSettings {
    if (initialNodes < 1) {
      throw new IllegalArgumentException("a cluster needs at least one storage node");
    }
    if (goneAfter.compareTo(NodeReports.SILENT_AFTER) < 0) {
      throw new IllegalArgumentException(
          "a storage node cannot count as gone in less than "
              + NodeReports.SILENT_AFTER.toSeconds()
              + " s");
    }
  }

  public static PlacementSettings defaults() {
    return new PlacementSettings(GroupPlan.COPIES, Duration.ofMinutes(5));
  }

  public PlacementSettings withInitialNodes(int nodes) {
    return new PlacementSettings(nodes, goneAfter);
  }

  public PlacementSettings withGoneAfter(Duration silence) {
    return new PlacementSettings(initialNodes, silence);
  }
}
