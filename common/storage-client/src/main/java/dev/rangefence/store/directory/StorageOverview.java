package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Storage as placement's leader sees it, from reports that are a fraction of a second old. */
public record StorageOverview(
    List<Node> nodes, List<Group> groups, List<TabletInfo> tablets, boolean settled) {
  public static final StorageOverview EMPTY =
      new StorageOverview(List.of(), List.of(), List.of(), false);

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
      String zone,
      NodeState state,
      int replicas,
      int leads,
      long bytes,
      StorageCounters counters) {}

  /**
   * A Raft group.
   *
   * @param whole whether every member is a healthy voter, and none is being replaced
   * @param hasSpare whether its healthy voters would still be a majority without one of them
   */
  public record Group(
      int id,
      List<String> members,
      @Nullable String leader,
      boolean whole,
      boolean hasSpare,
      long bytes) {}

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
    return groupOf(tablet).map(Group::leader);
  }

  public Optional<Group> groupOf(TabletInfo tablet) {
    return groups.stream().filter(group -> group.id() == tablet.route().group()).findFirst();
  }

  public int guardFragments() {
    return tablets.stream().mapToInt(TabletInfo::guardFragments).sum();
  }

  public StorageCounters counters() {
    return nodes.stream().map(Node::counters).reduce(StorageCounters.ZERO, StorageCounters::plus);
  }

  /** The groups whose keys can be neither written nor fetched. */
  public List<Group> leaderless() {
    return groups.stream().filter(group -> group.leader() == null && hasTablets(group)).toList();
  }

  /** The groups that were given a spare copy, but would now stop with the loss of one more node. */
  public List<Group> degraded() {
    return groups.stream()
        .filter(group -> group.leader() != null && group.members().size() > 2 && !group.hasSpare())
        .toList();
  }

  /** What is amiss, in an operator's words. */
  public List<String> problems() {
    return Stream.concat(
            leaderless().stream()
                .map(group -> describe(group, "has no leader, so its keys are out")),
            degraded().stream().map(group -> describe(group, "cannot lose another node")))
        .toList();
  }

  private boolean hasTablets(Group group) {
    return tablets.stream().anyMatch(tablet -> tablet.route().group() == group.id());
  }

  private static String describe(Group group, String problem) {
    return "storage group "
        + group.id()
        + " on "
        + String.join(", ", group.members())
        + " "
        + problem;
  }
}
