package dev.rangefence.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Role;
import dev.rangefence.placement.Decision.EndGroup;
import dev.rangefence.placement.Decision.Enrol;
import dev.rangefence.placement.Decision.PutGroups;
import dev.rangefence.placement.GroupPlan.Stage;
import dev.rangefence.placement.Step.Decide;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.raft.Entry;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.NodeReport.LeaderReport;
import dev.rangefence.store.directory.NodeReport.ReplicaReport;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.PlacementMessage.NodeName;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the planners make of a plan and some reports. Each node's name is one letter. */
final class PlannersTest {
  private static final Duration GONE_AFTER = Duration.ofSeconds(60);
  private static final List<Interval> THIRDS = Interval.ALL.divide(3);

  private final SimWorld world = new SimWorld(1);
  private final Plan plan = new Plan(_ -> {});
  private final NodeReports reports =
      new NodeReports(plan, world.process("controller-1", Role.CONTROLLER).clock(), GONE_AFTER);

  /** What each live node would report. */
  private final Map<String, Map<Integer, ReplicaReport>> nodes = new TreeMap<>();

  private final Map<String, String> zones = new TreeMap<>();

  /** The writes that each node takes, and what it has counted of them. */
  private final Map<String, Writes> writes = new TreeMap<>();

  private static final class Writes {
    int perSecond;
    int millisEach;
    long count;
    long nanos;
  }

  @Test
  void aNewClusterWaitsForItsNodesAndThenCoversEveryPosition() {
    enrol("ab");
    assertThat(groupSteps()).isEmpty();
    enrol("c");

    decide(((Decide) groupSteps().getFirst()).decision());

    assertThat(plan.groups.values()).hasSize(3).allMatch(group -> group.members().size() == 3);
    assertThat(plan.groups.values().stream().flatMap(group -> group.seed().stream()))
        .hasSize(24)
        .satisfies(seeds ->
            assertThat(seeds.stream().mapToDouble(Interval::share).sum()).isBetween(0.999, 1.001));
  }

  @Test
  void anEvenClusterIsLeftAlone() {
    threeGroups();
    assertThat(groupSteps()).isEmpty();
    assertThat(leaderSteps()).isEmpty();
    assertThat(TabletPlanner.steps(reports, Set.of())).isEmpty();
  }

  @Test
  void aNodeThatIsGoneIsReplacedByAddingFirst() {
    threeGroups();
    nodes.remove("c");
    runs(3, "abc", THIRDS.get(2));
    pass(GONE_AFTER.minusSeconds(1));
    assertThat(groupSteps()).isEmpty();
    pass(Duration.ofSeconds(2));
    enrol("d");

    groupSteps().forEach(step -> decide(((Decide) step).decision()));

    assertThat(plan.groups.values())
        .allMatch(group -> "c".equals(group.leaving()) && group.members().contains("d"));
  }

  @Test
  void aLeaderThatNeverHeardALostZoneWaitsForItAllTheSame() {
    zones.putAll(Map.of("a", "1", "d", "1", "b", "2", "e", "2", "c", "3", "f", "3"));
    enrol("abcdef");
    nodes.keySet().removeAll(names("ad"));

    pass(GONE_AFTER.multipliedBy(11));
    assertThat(reports.staying()).isEqualTo(names("abcdef"));
    pass(GONE_AFTER.multipliedBy(2));
    assertThat(reports.staying()).isEqualTo(names("bcef"));
  }

  @Test
  void aNodeThatDoesNotReturnWithItsZoneIsGivenUpAfterTheUsualTime() {
    zones.putAll(Map.of("a", "1", "d", "1", "b", "2", "c", "3"));
    enrol("abcd");
    pass(Duration.ofSeconds(1));
    nodes.keySet().removeAll(names("ad"));
    pass(GONE_AFTER.multipliedBy(2));

    enrol("a");
    pass(GONE_AFTER.minusSeconds(2));
    assertThat(reports.staying()).isEqualTo(names("abcd"));
    pass(Duration.ofSeconds(4));
    assertThat(reports.staying()).isEqualTo(names("abc"));
  }

  @Test
  void aVoteIsSwappedWithinAZone() {
    zones.putAll(Map.of("a", "1", "b", "2", "c", "3", "d", "3"));
    threeGroups();
    enrol("d");
    decide(PutGroups.of(group(4, "dab")));
    decide(PutGroups.of(group(1, "abc").with("d", "c")));
    nodes.get("d").put(1, new ReplicaReport(1, 0, 0, false, null));
    pass(Duration.ofSeconds(3));

    assertThat(groupSteps())
        .containsExactly(new Send(1, new Order.SwapReplica("c", "d", addressOf("d"))));

    runs(1, "cab", THIRDS.getFirst());
    names("ab").forEach(full -> nodes.get(full).put(1, new ReplicaReport(1, 1, 10, false, null)));
    assertThat(groupSteps())
        .as("when only the newcomer could take over the lead")
        .containsExactly(new Send(1, new Order.AddReplica("d", addressOf("d"))));
  }

  @Test
  void aNodeThatIsFullOrOutOfReachIsNotRecruited() {
    threeGroups();
    nodes.remove("c");
    runs(3, "abc", THIRDS.get(2));
    pass(GONE_AFTER.plusSeconds(1));
    enrol("def");
    reports.noteOutOfReach("d");
    reports.noteRoom("e", -1);

    groupSteps().forEach(step -> decide(((Decide) step).decision()));

    assertThat(plan.groups.values()).hasSize(3).allMatch(group -> group.members().contains("f"));
  }

  @Test
  void aRecruitThatProvesOutOfReachIsGivenUp() {
    threeGroups();
    enrol("d");
    decide(PutGroups.of(group(1, "abc").with("d", "c")));
    reports.noteOutOfReach("d");

    assertThat(groupSteps()).containsExactly(new Decide(PutGroups.of(group(1, "abc"))));
  }

  @Test
  void fullNodesGiveReplicasToOneWithRoom() {
    threeGroups();
    enrol("d");
    decide(PutGroups.of(group(4, "dab")));
    names("abc").forEach(node -> reports.noteRoom(node, -1));
    nodes
        .values()
        .forEach(
            held -> held.replaceAll((id, it) -> new ReplicaReport(id, 1, 10, false, it.leader())));

    groupSteps().forEach(step -> decide(((Decide) step).decision()));

    assertThat(plan.groups.values()).allMatch(group -> group.members().contains("d"));
  }

  @Test
  void aNodeThatLeadsTwoGroupsGivesOneToTheNodeThatLeadsNone() {
    threeGroups();
    runs(3, "abc", THIRDS.get(2));
    pass(Duration.ofSeconds(1));

    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("c")));
  }

  @Test
  void noLeadGoesToANodeWhileAnotherReplicaThereIsCatchingUp() {
    threeGroups();
    runs(3, "abc", THIRDS.get(2));
    nodes.get("c").put(2, new ReplicaReport(2, 1, 1, false, null));

    pass(Duration.ofSeconds(3));

    assertThat(leaderSteps()).isEmpty();
  }

  @Test
  void aSlowNodeGivesUpItsGroupForFiveMinutes() {
    threeGroups();
    takes("bc", 1000, 12);
    takes("a", 100, 150);
    pass(Duration.ofSeconds(5));
    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("b")));

    runs(1, "bac", THIRDS.getFirst());
    takes("a", 0, 0);
    takes("b", 2000, 20);
    pass(Duration.ofSeconds(290));
    assertThat(leaderSteps()).isEmpty();
    pass(Duration.ofSeconds(10));
    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("a")));
  }

  @Test
  void aNodeThatStaysSlowUnderLightLoadGivesUpItsGroup() {
    threeGroups();
    takes("bc", 100, 5);
    takes("a", 100, 900);

    pass(Duration.ofMinutes(4));

    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("b")));
  }

  @Test
  void aNodeThatStaysSlowUnderUnevenLoadGivesUpItsGroup() {
    threeGroups();
    takes("a", 100, 900);

    for (int turn = 0; turn < 24; turn++) {
      takes("bc", 50, 5);
      pass(Duration.ofSeconds(2));
      takes("bc", 110, 5);
      pass(Duration.ofSeconds(8));
    }

    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("b")));
  }

  @Test
  void aSlowNodeGivesUpItsGroupThoughSomeSecondsHaveNoWrite() {
    threeGroups();
    takes("bc", 10, 5);

    for (int turn = 0; turn < 24; turn++) {
      takes("a", 0, 0);
      pass(Duration.ofSeconds(3));
      takes("a", 10, 900);
      pass(Duration.ofSeconds(7));
    }

    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("b")));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"it is quick, 100, 5", "its group is hot, 2000, 250"})
  void aSlowNodeKeepsItsGroupIfNowAndThen(String story, int rate, int millis) {
    threeGroups();
    takes("bc", 100, 5);

    for (int turn = 0; turn < 10; turn++) {
      takes("a", 100, 900);
      pass(Duration.ofSeconds(60));
      takes("a", rate, millis);
      pass(Duration.ofSeconds(3));
    }

    assertThat(leaderSteps()).isEmpty();
  }

  @Test
  void aSlowNodeIsRelievedWhileItRefillsAPeer() {
    threeGroups();
    runs(3, "abc", THIRDS.get(2));
    nodes.get("c").replaceAll((id, _) -> new ReplicaReport(id, 1, 1, false, null));
    takes("b", 600, 30);
    takes("a", 900, 250);

    pass(Duration.ofSeconds(5));

    assertThat(leaderSteps()).containsExactly(new Send(1, new Order.TransferLead("b")));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a cluster that is busy all over, 700, 300, 1000, 90",
    "a hot group, 2000, 250, 1000, 12",
    "a few slow writes, 150, 900, 150, 5",
    "a node that is slower but keeps up, 1000, 60, 1000, 5"
  })
  void noLeadMovesFor(String story, int rate, int millis, int othersRate, int othersMillis) {
    threeGroups();
    takes("a", rate, millis);
    takes("bc", othersRate, othersMillis);

    pass(Duration.ofSeconds(30));

    assertThat(leaderSteps()).as(story).isEmpty();
  }

  @Test
  void noLeadMovesForStallsThatPass() {
    threeGroups();
    takes("bc", 1000, 12);
    for (int stall = 0; stall < 10; stall++) {
      takes("a", 1000, 900);
      pass(Duration.ofSeconds(1));
      takes("a", 1000, 12);
      pass(Duration.ofMillis(2200));
    }

    assertThat(leaderSteps()).isEmpty();
  }

  @Test
  void aTabletThatIsTooLargeToHelpIsSplitRatherThanMoved() {
    threeGroups();
    runs(1, "abc", new Interval(Long.MIN_VALUE, THIRDS.get(1).last()));
    runs(2, "bca");
    pass(Duration.ofSeconds(1));

    assertThat(TabletPlanner.steps(reports, Set.of()))
        .containsExactly(new Send(1, new Order.Split(Long.MIN_VALUE)));
  }

  @Test
  void aVoterThatThePlanLacksIsAdoptedRatherThanRemoved() {
    threeGroups();
    enrol("d");
    runs(1, "abd", THIRDS.get(0));

    assertThat(groupSteps()).containsExactly(new Decide(PutGroups.of(group(1, "abd"))));
  }

  @Test
  void noGroupIsMadeWhileSomePositionsMayBeInOneThatThePlanLacks() {
    threeGroups();
    enrol("d");
    runs(3, "cab");
    assertThat(groupSteps()).noneMatch(step -> makesGroup(step, 4));

    runs(3, "cab", THIRDS.get(2));
    assertThat(groupSteps()).anyMatch(step -> makesGroup(step, 4));
  }

  @Test
  void aGroupWithNoDataIsEndedOnlyIfOthersServeEveryPosition() {
    threeGroups();
    nodes.values().forEach(node -> node.put(3, new ReplicaReport(3, 0, 0, false, null)));
    pass(Duration.ofSeconds(20));
    assertThat(reports.hasNoData(plan.groups.get(3))).isTrue();
    assertThat(groupSteps()).isEmpty();

    runs(2, "bca", THIRDS.get(1), THIRDS.get(2));
    assertThat(groupSteps()).containsExactly(new Decide(new EndGroup(3)));
  }

  private static boolean makesGroup(Step step, int id) {
    return step instanceof Decide(PutGroups(List<GroupPlan> groups))
        && groups.getFirst().id() == id;
  }

  private void threeGroups() {
    enrol("abc");
    List<String> members = List.of("abc", "bca", "cab");
    for (int id = 1; id <= 3; id++) {
      decide(PutGroups.of(group(id, members.get(id - 1))));
      runs(id, members.get(id - 1), THIRDS.get(id - 1));
    }
  }

  /** The first of {@code voters} leads. */
  private void runs(int group, String voters, Interval... tablets) {
    LeaderReport lead =
        new LeaderReport(
            GroupLife.ACTIVE,
            names(voters).stream().map(name -> new NodeName(name, addressOf(name))).toList(),
            List.of(),
            List.of(tablets).stream()
                .map(bounds ->
                    new TabletInfo(new TabletRoute(bounds, 1, group), TabletPhase.SERVING, 0, 1))
                .toList());
    nodes.forEach((name, replicas) -> {
      if (voters.contains(name)) {
        replicas.put(
            group, new ReplicaReport(group, 1, 10, true, voters.startsWith(name) ? lead : null));
      }
    });
  }

  private void enrol(String letters) {
    for (String name : names(letters)) {
      nodes.put(name, new TreeMap<>());
      writes.put(name, new Writes());
      decide(new Enrol(name, addressOf(name)));
    }
  }

  private void pass(Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 200) {
      world.runFor(Duration.ofMillis(200));
      nodes.forEach(this::report);
    }
  }

  private void takes(String letters, int writesPerSecond, int millisEach) {
    for (String name : names(letters)) {
      writes.get(name).perSecond = writesPerSecond;
      writes.get(name).millisEach = millisEach;
    }
  }

  private void report(String name, Map<Integer, ReplicaReport> replicas) {
    Writes taken = writes.get(name);
    int more = taken.perSecond / 5;
    taken.count += more;
    taken.nanos += more * Duration.ofMillis(taken.millisEach).toNanos();
    NodeReport report =
        new NodeReport(
            name,
            addressOf(name),
            zones.getOrDefault(name, ""),
            false,
            List.copyOf(replicas.values()),
            new StorageCounters(0, taken.count, 0, 0, 0, 0));
    reports.hear(report);
    reports.noteWriteNanos(report, taken.nanos);
  }

  private List<Step> leaderSteps() {
    return LeaderPlanner.steps(reports, _ -> false);
  }

  private List<Step> groupSteps() {
    pass(Duration.ofMillis(200));
    return GroupPlanner.steps(reports, 3, Set.of());
  }

  private void decide(Decision decision) {
    plan.apply(List.of(new Entry<>(1, decision)));
    plan.checkInvariants();
  }

  private static GroupPlan group(int id, String members) {
    return new GroupPlan(id, Stage.ACTIVE, names(members), null, List.of());
  }

  private static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  private static Address addressOf(String name) {
    return new Address(name, 1);
  }
}
