package dev.rangefence.store.directory;

import static java.util.stream.Collectors.toMap;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Storage as placement's leader sees it, from reports that are a fraction of a second old.
 *
 * @param backupMillis the instant of the last whole backup, since 1970, or 0 if there was none
 */
public record StorageOverview(
    List<Node> nodes,
    List<Group> groups,
    List<TabletInfo> tablets,
    boolean settled,
    long backupMillis) {
  public static final StorageOverview EMPTY =
      new StorageOverview(List.of(), List.of(), List.of(), false, 0);

  /** A daily backup, and two hours for it to run. The alert BackupOld has the same limit. */
  private static final Duration BACKUP_OVERDUE = Duration.ofHours(26);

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

  /** Whether it has no leader, or is between two groups, where it stays if the second is lost. */
  public boolean isOut(TabletInfo tablet) {
    return leaderOf(tablet).isEmpty() || tablet.phase() == TabletPhase.HANDED_OVER;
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

  /** The groups of which no leader reports. Unless it is only cut off, their keys are out. */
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
  public List<String> problems(Instant now) {
    List<String> problems = new ArrayList<>();
    leaderless().forEach(it -> problems.add(describe(it, whyLeaderless(it))));
    degraded().forEach(it -> problems.add(describe(it, "cannot lose another node")));
    Map<String, String> zones = nodes.stream().collect(toMap(Node::name, Node::zone));
    if (zones.values().stream().filter(zone -> !zone.isEmpty()).distinct().count() > 1) {
      for (Group group : groups) {
        vitalZone(group.members().stream().map(name -> zones.getOrDefault(name, "")).toList())
            .ifPresent(zone -> problems.add(describe(group, "cannot lose zone " + zone)));
      }
    }
    lastBackup()
        .filter(instant -> instant.plus(BACKUP_OVERDUE).isBefore(now))
        .ifPresent(instant -> problems.add("the last backup is of " + instant));
    return problems;
  }

  public Optional<Instant> lastBackup() {
    return backupMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(backupMillis));
  }

  /** Given each voter's zone, or "" if it has none, the one without which they lack a majority. */
  public static Optional<String> vitalZone(List<String> zones) {
    return zones.stream()
        .filter(zone -> !zone.isEmpty() && 2 * Collections.frequency(zones, zone) >= zones.size())
        .findFirst();
  }

  /** Only a member that reports can show that the fault is not in the way to the controllers. */
  private String whyLeaderless(Group group) {
    boolean unheard =
        nodes.stream()
            .filter(node -> group.members().contains(node.name()))
            .allMatch(node -> node.state() == NodeState.SILENT || node.state() == NodeState.GONE);
    return unheard
        ? "does not report to the controllers: it is down, or cut off from them"
        : "has no leader that reports, so its keys are out unless that one is only cut off";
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
