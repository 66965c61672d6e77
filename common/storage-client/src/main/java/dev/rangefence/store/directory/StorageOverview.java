package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Storage as placement's leader sees it, from reports that are a fraction of a second old. */
public record StorageOverview(
    List<Node> nodes, List<Group> groups, List<TabletInfo> tablets, boolean settled) {
  /** What placement makes of a node. */
  public enum NodeState {
    UP,
    /** It has stopped reporting, and is expected back. */
    SILENT,
    /** It has been silent for so long that its replicas are being made again elsewhere. */
    GONE,
    DRAINING,
    /** It holds nothing, and gets nothing until it is undrained. */
    DRAINED
  }

  /** A storage node. Its {@code bytes} are those of its replicas' keys and values. */
  public record Node(
      String name,
      Address address,
      NodeState state,
      int replicas,
      int leads,
      long bytes,
      StorageCounters counters) {}

  /** A Raft group. It is {@code whole} if every member is a healthy voter. */
  public record Group(
      int id, List<String> members, @Nullable String leader, boolean whole, long bytes) {}

  /** Whether every position has a tablet in a group with a leader. */
  public boolean ready() {
    IntervalMap<Boolean> served = new IntervalMap<>();
    for (TabletInfo tablet : tablets) {
      if (leaderOf(tablet).isPresent()) {
        served.put(tablet.route().bounds(), true);
      }
    }
    return served.gaps(Interval.ALL).isEmpty();
  }

  public Optional<TabletInfo> locate(long position) {
    return tablets.stream().filter(t -> t.route().bounds().contains(position)).findFirst();
  }

  /** The name of the node that leads the tablet's group. */
  public Optional<String> leaderOf(TabletInfo tablet) {
    return groups.stream()
        .filter(group -> group.id() == tablet.route().group())
        .findFirst()
        .map(Group::leader);
  }

  public int guardFragments() {
    return tablets.stream().mapToInt(TabletInfo::guardFragments).sum();
  }

  public StorageCounters counters() {
    return nodes.stream().map(Node::counters).reduce(StorageCounters.ZERO, StorageCounters::plus);
  }
}
