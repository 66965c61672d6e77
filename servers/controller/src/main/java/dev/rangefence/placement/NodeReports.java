package dev.rangefence.placement;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.NodeReport.LeaderReport;
import dev.rangefence.store.directory.NodeReport.ReplicaReport;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import dev.rangefence.store.directory.TabletInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes have reported to this leader. None of it is replicated: a new leader has it all
 * again within one round of reports.
 *
 * <p>A node is given up only for a silence during which others were heard. So after a long outage
 * of all storage, or of the network to it, the first nodes to return do not take over from the
 * rest.
 *
 * <p>Giving up a whole zone copies a third of all data, and copies it back when the zone returns.
 * So its nodes are waited for much longer, and for the usual time again once the first is back.
 */
final class NodeReports {
  static final Duration SILENT_AFTER = Duration.ofSeconds(2);

  /** Longer than a replica takes to open its files. */
  private static final Duration EMPTY_AFTER = Duration.ofSeconds(15);

  private static final int PATIENCE_FOR_A_ZONE = 12;

  /** Reports are not simultaneous, so a follower is compared with its leader of this many ago. */
  private static final int REPORTS_KEPT = 4;

  /** Shares that add up to less leave a gap, however they were rounded. */
  private static final double NEARLY_ALL = 0.999_999;

  /** A group's leader, its account of the group, and how far it had applied a moment ago. */
  record Lead(String node, long earlierIndex, LeaderReport report, GroupTablets tablets) {
    long bytes() {
      return tablets.bytes();
    }

    List<TabletInfo> owned() {
      return tablets.owned();
    }

    boolean hasRetired() {
      return report.life() == GroupLife.RETIRED;
    }

    boolean isMovingTablets() {
      return tablets.isMoving();
    }
  }

  private record Heard(
      List<NodeReport> newestFirst,
      long atNanos,
      Map<Integer, Long> emptySinceNanos,
      Map<Integer, GroupTablets> led) {
    NodeReport report() {
      return newestFirst.getFirst();
    }
  }

  final Plan plan;

  final EndExchange ends = new EndExchange(this);
  private final Clock clock;
  private final Duration goneAfter;
  private final Map<String, Heard> heard = new TreeMap<>();
  private final Map<String, Long> room = new TreeMap<>();
  private final Set<String> outOfReach = new TreeSet<>();
  private final SilentZones zones = new SilentZones();
  private final SlowNodes slowNodes = new SlowNodes();
  private long surveyedNanos;
  private long nowNanos;
  private long anyHeardNanos;
  private long hearingSinceNanos;
  private long firstHeardNanos;

  NodeReports(Plan plan, Clock clock, Duration goneAfter) {
    this.plan = plan;
    this.clock = clock;
    this.goneAfter = goneAfter;
    this.nowNanos = clock.nanos();
    this.surveyedNanos = nowNanos;
    this.anyHeardNanos = nowNanos;
    this.hearingSinceNanos = nowNanos;
  }

  /** Time stands still between calls, so that no node falls silent in the middle of a plan. */
  void readClock() {
    nowNanos = clock.nanos();
    if (nowNanos - anyHeardNanos >= SILENT_AFTER.toNanos()) {
      hearingSinceNanos = nowNanos;
    }
    if (nowNanos - surveyedNanos >= SILENT_AFTER.toNanos() / 4) {
      surveyedNanos = nowNanos;
      if (hasHeardForARound()) {
        zones.survey(this, nowNanos);
      }
    }
  }

  void hear(NodeReport report) {
    readClock();
    if (heard.isEmpty() || nowNanos - anyHeardNanos >= SILENT_AFTER.toNanos()) {
      firstHeardNanos = nowNanos;
    }
    anyHeardNanos = nowNanos;
    List<NodeReport> earlier =
        isReporting(report.name())
            ? requireNonNull(heard.get(report.name())).newestFirst()
            : List.of();
    Map<Integer, Long> wasEmpty =
        earlier.isEmpty() ? Map.of() : requireNonNull(heard.get(report.name())).emptySinceNanos();
    Map<Integer, Long> emptySinceNanos = new TreeMap<>();
    report.replicas().stream()
        .filter(replica -> replica.appliedIndex() == 0)
        .forEach(empty ->
            emptySinceNanos.put(empty.group(), wasEmpty.getOrDefault(empty.group(), nowNanos)));
    heard.put(
        report.name(),
        new Heard(
            Stream.concat(Stream.of(report), earlier.stream()).limit(REPORTS_KEPT).toList(),
            nowNanos,
            emptySinceNanos,
            sumUp(report)));
  }

  private Map<Integer, GroupTablets> sumUp(NodeReport report) {
    Map<Integer, GroupTablets> led = new TreeMap<>();
    for (ReplicaReport replica : report.replicas()) {
      if (replica.leader() != null) {
        GroupTablets tablets =
            ledBy(report.name()).getOrDefault(replica.group(), new GroupTablets());
        tablets.update(replica.leader().tablets());
        led.put(replica.group(), tablets);
      }
    }
    return led;
  }

  /** The groups that the node led by its last report. */
  Map<Integer, GroupTablets> ledBy(String node) {
    Heard last = heard.get(node);
    return last == null ? Map.of() : last.led();
  }

  /**
   * Where another process reports under the same name, if this report is to be ignored for it. The
   * name stays with the one that has it, unless its groups have admitted only the other.
   */
  Optional<Address> rivalOf(NodeReport report) {
    readClock();
    return lastReport(report.name())
        .filter(last -> isReporting(report.name()) && !last.address().equals(report.address()))
        .filter(last -> hasHealthyReplica(last) || !hasHealthyReplica(report))
        .map(NodeReport::address);
  }

  /** Takes the time that went into the writes which {@code report} counts. */
  void noteWriteNanos(NodeReport report, long nanos) {
    String node = report.name();
    slowNodes.hear(node, ledBy(node).size(), report.counters().writes(), nanos, nowNanos);
  }

  /** See {@link SlowNodes}. */
  boolean isSlow(String node) {
    return slowNodes.isSlow(node, nowNanos);
  }

  void noteRoom(String node, long bytes) {
    room.put(node, bytes);
    outOfReach.remove(node);
  }

  void noteOutOfReach(String node) {
    room.remove(node);
    outOfReach.add(node);
  }

  boolean isReachable(String node) {
    return !outOfReach.contains(node);
  }

  boolean isFull(String node) {
    return !hasRoom(node, 0) && isReachable(node);
  }

  /** A node that has not been asked yet is taken to have room. */
  boolean hasRoom(String node, long bytes) {
    return isReachable(node) && room.getOrDefault(node, Long.MAX_VALUE) >= bytes;
  }

  void forget(String node) {
    room.remove(node);
    outOfReach.remove(node);
    slowNodes.forget(node);
    ends.forget(node);
    heard.remove(node);
  }

  Optional<NodeReport> lastReport(String node) {
    return Optional.ofNullable(heard.get(node)).map(Heard::report);
  }

  /** A node that this leader has never heard is taken to be in no zone. */
  String zoneOf(String node) {
    return lastReport(node).map(NodeReport::zone).orElse("");
  }

  boolean isReporting(String node) {
    return silenceNanos(node) < SILENT_AFTER.toNanos();
  }

  /** Whether nodes have been heard for so long that each one that is up has reported. */
  boolean hasHeardForARound() {
    return !heard.isEmpty() && nowNanos - firstHeardNanos >= SILENT_AFTER.toNanos();
  }

  /** Whether the node's replica has never taken part in its group, and so holds nothing. */
  boolean isBlank(String node, int group) {
    return replica(node, group).filter(it -> it.term() == 0 && it.appliedIndex() == 0).isPresent();
  }

  /** Whether the node has opened its replica's files, and they hold something. */
  boolean hasTakenPart(String node, int group) {
    return replica(node, group).filter(it -> it.term() > 0 || it.appliedIndex() > 0).isPresent();
  }

  boolean isGone(String node) {
    long usualNanos = goneAfter.toNanos();
    boolean withZone = zones.wasSilentSince(node, nowNanos - usualNanos);
    return Math.min(silenceNanos(node), nowNanos - hearingSinceNanos)
        > (withZone ? PATIENCE_FOR_A_ZONE * usualNanos : usualNanos);
  }

  NodeState state(String node) {
    if (requireNonNull(plan.nodes.get(node)).draining()) {
      boolean deleted = !isReporting(node) || lastReport(node).orElseThrow().replicas().isEmpty();
      return deleted && plan.groupsOn(node).isEmpty() ? NodeState.DRAINED : NodeState.DRAINING;
    } else if (isGone(node)) {
      return NodeState.GONE;
    }
    return isReporting(node) && !lastReport(node).orElseThrow().stopping()
        ? NodeState.UP
        : NodeState.SILENT;
  }

  /** Whether the node is to keep its replicas. */
  boolean stays(String node) {
    return !requireNonNull(plan.nodes.get(node)).draining() && !isGone(node);
  }

  /** Whether the node may be given more to do. */
  boolean isUp(String node) {
    return stays(node) && state(node) == NodeState.UP;
  }

  List<String> staying() {
    return plan.nodes.keySet().stream().filter(this::stays).toList();
  }

  Optional<ReplicaReport> replica(String node, int group) {
    return lastReport(node)
        .filter(_ -> isReporting(node))
        .flatMap(report -> replicaIn(report, group));
  }

  /** The member that claims to lead in the highest term. */
  @Nullable Lead lead(GroupPlan group) {
    return leadAmong(group.members(), group.id());
  }

  /** The leader of each group that any node reports, whether or not the plan has it there. */
  Map<Integer, Lead> everyLead() {
    Map<Integer, Lead> leads = new TreeMap<>();
    holders()
        .forEach((group, nodes) -> {
          Lead lead = leadAmong(nodes, group);
          if (lead != null) {
            leads.put(group, lead);
          }
        });
    return leads;
  }

  /** The nodes that report a replica, for each group. */
  Map<Integer, List<String>> holders() {
    Map<Integer, List<String>> holders = new TreeMap<>();
    heard.forEach((node, last) -> {
      if (isReporting(node)) {
        last.report()
            .replicas()
            .forEach(
                each -> holders.computeIfAbsent(each.group(), _ -> new ArrayList<>()).add(node));
      }
    });
    return holders;
  }

  /** Whether leaders of the plan's groups serve every position, and none is moving a tablet. */
  boolean isAtRest() {
    return plannedLeads().stream().noneMatch(Lead::isMovingTablets) && hasEveryPosition();
  }

  List<Lead> plannedLeads() {
    return plan.groups.values().stream().flatMap(group -> Stream.ofNullable(lead(group))).toList();
  }

  /**
   * Whether leaders of the plan's groups have every position, so that no other can rightly have
   * one.
   */
  boolean hasEveryPosition() {
    return haveEveryPosition(plannedLeads());
  }

  /** Like {@link #hasEveryPosition}, for the groups that the directory names. */
  boolean routedGroupsHaveEveryPosition() {
    return haveEveryPosition(
        plan.groups.values().stream()
            .filter(group -> plan.routesTo(group.id()))
            .flatMap(group -> Stream.ofNullable(lead(group)))
            .toList());
  }

  private static boolean haveEveryPosition(List<Lead> leads) {
    if (leads.stream().mapToDouble(lead -> lead.tablets().share()).sum() < NEARLY_ALL) {
      return false;
    }
    IntervalMap<Boolean> served = new IntervalMap<>();
    leads.forEach(lead -> lead.tablets().routes().forEach(it -> served.put(it.bounds(), true)));
    return served.gaps(Interval.ALL).isEmpty();
  }

  /** Whether the group was once seeded, and none of its members has its data. */
  boolean hasNoData(GroupPlan group) {
    return membersWithoutData(group) == group.members().size();
  }

  /** Whether the group was once seeded, and too few members have its data to elect a leader. */
  boolean hasLostItsMajority(GroupPlan group) {
    return lead(group) == null && 2 * membersWithoutData(group) > group.members().size();
  }

  private long membersWithoutData(GroupPlan group) {
    return group.stage() == GroupPlan.Stage.FORMING
        ? 0
        : group.members().stream().filter(node -> isGone(node) || isLongEmpty(node, group)).count();
  }

  private boolean isLongEmpty(String node, GroupPlan group) {
    Heard last = isReporting(node) ? heard.get(node) : null;
    Long since = last == null ? null : last.emptySinceNanos().get(group.id());
    return since != null && nowNanos - since > EMPTY_AFTER.toNanos();
  }

  private @Nullable Lead leadAmong(List<String> nodes, int group) {
    Lead lead = null;
    long term = -1;
    for (String member : nodes) {
      ReplicaReport replica = replica(member, group).orElse(null);
      if (replica != null && replica.leader() != null && replica.term() > term) {
        term = replica.term();
        Heard last = requireNonNull(heard.get(member));
        NodeReport oldest = last.newestFirst().getLast();
        long earlierIndex = replicaIn(oldest, group).orElse(replica).appliedIndex();
        lead =
            new Lead(member, earlierIndex, replica.leader(), requireNonNull(last.led().get(group)));
      }
    }
    return lead;
  }

  /** Whether the node votes, has no trouble, and is less than a second behind the leader. */
  boolean isHealthyVoter(String node, GroupPlan group, Lead lead) {
    return isLevelVoter(node, group, lead)
        && replica(node, group.id()).filter(ReplicaReport::healthy).isPresent();
  }

  /** Like {@link #isHealthyVoter}, but its disk may be full: its copy is as good as any. */
  boolean isSoundVoter(String node, GroupPlan group, Lead lead) {
    return isFull(node) ? isLevelVoter(node, group, lead) : isHealthyVoter(node, group, lead);
  }

  private boolean isLevelVoter(String node, GroupPlan group, Lead lead) {
    return lead.report().voterNames().contains(node)
        && replica(node, group.id())
            .filter(own -> own.appliedIndex() >= lead.earlierIndex())
            .isPresent();
  }

  /** Whether the group has a leader, and is just as its plan says with no change under way. */
  boolean isWhole(GroupPlan group) {
    Lead lead = lead(group);
    return lead != null
        && group.stage() != GroupPlan.Stage.FORMING
        && group.leaving() == null
        && group.members().stream().allMatch(member -> isHealthyVoter(member, group, lead));
  }

  boolean hasSpare(GroupPlan group, Lead lead) {
    long healthy = group.members().stream().filter(it -> isHealthyVoter(it, group, lead)).count();
    return 2 * (healthy - 1) > lead.report().voters().size();
  }

  boolean isNeeded(String node) {
    return plan.groupsOn(node).stream()
        .anyMatch(group ->
            group.members().stream()
                .anyMatch(peer -> !peer.equals(node) && isCatchingUp(peer, group)));
  }

  boolean isCatchingUp(String node, GroupPlan group) {
    Lead lead = lead(group);
    return isUp(node) && lead != null && !isHealthyVoter(node, group, lead);
  }

  private static boolean hasHealthyReplica(NodeReport report) {
    return report.replicas().stream().anyMatch(ReplicaReport::healthy);
  }

  private static Optional<ReplicaReport> replicaIn(NodeReport report, int group) {
    return report.replicas().stream().filter(replica -> replica.group() == group).findFirst();
  }

  private long silenceNanos(String node) {
    Heard last = heard.get(node);
    return last == null ? Long.MAX_VALUE : nowNanos - last.atNanos();
  }
}
