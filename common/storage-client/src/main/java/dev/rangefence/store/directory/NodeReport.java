package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.store.directory.PlacementMessage.NodeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a storage node tells placement, several times a second.
 *
 * @param stopping whether the process is about to end, and so should lead nothing
 */
public record NodeReport(
    String name,
    Address address,
    String zone,
    boolean stopping,
    List<ReplicaReport> replicas,
    StorageCounters counters) {
  /** One replica. It is {@code healthy} if its group can count on it. */
  public record ReplicaReport(
      int group, long term, long appliedIndex, boolean healthy, @Nullable LeaderReport leader) {}

  /** What only a group's leader reports. */
  public record LeaderReport(
      GroupLife life, List<NodeName> voters, List<String> learners, List<TabletInfo> tablets) {
    public List<String> voterNames() {
      return voters.stream().map(NodeName::name).toList();
    }
  }
}
