package dev.rangefence.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterTrackerTest {
  private static final List<String> NODES = List.of("node-1", "node-2", "node-3");
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  private final SimWorld world = new SimWorld(1);
  private final SimProcess client = world.process("client", Role.CLIENT);
  private final Affiliation affiliation = client.affiliation();

  private final ClusterId ours = found();

  @Test
  void aNewProcessJoinsTheClusterOfMostSeeds() {
    start("node-1", found());
    start("node-2", ours);
    start("node-3", ours);
    world.wires().delay("node-2", "client", Duration.ofMillis(100));
    world.wires().delay("node-3", "client", Duration.ofMillis(100));

    track(NODES);

    assertThat(affiliation.id()).isEqualTo(ours);
  }

  @Test
  void aNewProcessJoinsQuicklyThoughNearlyAllSeedsAreDeadOrSilent() {
    List<String> seeds = new ArrayList<>();
    IntStream.range(0, 25).forEach(i -> seeds.addAll(List.of("dead-" + i, "silent-" + i)));
    seeds.add("node-1");
    world.wires().hold("client", "silent-*");
    start("node-1", ours);
    affiliation.stopAdopting();

    try (ClusterTracker tracker =
        new ClusterTracker(client, client.loop(), addresses(seeds), affiliation::join)) {
      world.runUntil(() -> ours.equals(affiliation.id()), Duration.ofMillis(500));
      assertThat(tracker.trouble()).isEmpty();
    }
  }

  @Test
  void seedsThatAreEvenlySplitAreReportedAndNotGuessedBetween() {
    start("node-1", found());
    start("node-2", ours);

    ClusterTracker tracker = track(NODES);

    assertThat(affiliation.id()).isNull();
    assertThat(tracker.trouble()).get().asString().contains("different clusters");
  }

  @Test
  void aClusterThatIsFoundedInPlaceOfOursIsNotFollowed() {
    NODES.forEach(node -> start(node, ours));
    ClusterTracker tracker = track(NODES);

    ClusterId next = replaceWith(this::found);

    assertThat(affiliation.id()).isEqualTo(ours);
    assertThat(tracker.trouble()).get().asString().contains(ours + "", next + "", "restart it");
  }

  @Test
  void aClusterThatWasFoundedInPlaceAndGivenUpIsNotFollowedWhenItReturns() {
    ClusterId givenUp = found();
    NODES.forEach(node -> start(node, ours));
    track(NODES);

    replaceWith(() -> givenUp);

    assertThat(affiliation.id()).isEqualTo(ours);
  }

  @Test
  void theComplaintEndsWhenOursIsBack() {
    NODES.forEach(node -> start(node, ours));
    ClusterTracker tracker = track(NODES);
    replaceWith(this::found);

    replaceWith(() -> ours);

    assertThat(tracker.trouble()).isEmpty();
  }

  @Test
  void aProcessThatWasGivenAnIdJoinsNoOther() {
    affiliation.join(ours);
    ClusterId other = found();
    NODES.forEach(node -> start(node, other));

    track(NODES);

    assertThat(affiliation.id()).isEqualTo(ours);
  }

  @Test
  void aClusterThatRanBesideOursIsNotFollowedThoughItTakesEveryAddress() {
    NODES.forEach(node -> start(node, ours));
    ClusterTracker tracker = track(NODES);
    ClusterId contemporary = foundElsewhere();
    world.runFor(Duration.ofSeconds(3));

    NODES.forEach(node -> start(node, contemporary));
    world.runFor(A_WHILE);

    assertThat(affiliation.id()).isEqualTo(ours);
    assertThat(tracker.trouble()).get().asString().contains("restart it");
  }

  @Test
  void aNewClusterThatTakesTheOnlySeedIsNotFollowedWhileOursWorks() {
    NODES.forEach(node -> start(node, ours));
    ClusterTracker tracker = track(List.of("node-1"));

    start("node-1", found());
    world.runFor(A_WHILE);

    assertThat(affiliation.id()).isEqualTo(ours);
    assertThat(tracker.trouble()).isEmpty();
  }

  @Test
  void aProcessWithItsIdOnDiskIsToldToKeepItsFolder() {
    affiliation.keepOn(id -> {}, ours);
    ClusterId successor = found();
    NODES.forEach(node -> start(node, successor));

    ClusterTracker tracker = track(NODES);

    assertThat(affiliation.id()).isEqualTo(ours);
    assertThat(tracker.trouble()).get().asString().contains("so keep it");
  }

  private ClusterId replaceWith(Supplier<ClusterId> founding) {
    NODES.forEach(node -> world.process(node, Role.CONTROLLER).crash());
    world.runFor(Duration.ofSeconds(1));
    ClusterId next = founding.get();
    NODES.forEach(node -> start(node, next));
    world.runFor(A_WHILE);
    return next;
  }

  private ClusterTracker track(List<String> seeds) {
    affiliation.stopAdopting();
    ClusterTracker tracker =
        new ClusterTracker(client, client.loop(), addresses(seeds), affiliation::join);
    world.runFor(A_WHILE);
    return tracker;
  }

  private ClusterId found() {
    return foundAt("node-2");
  }

  private ClusterId foundElsewhere() {
    return foundAt("other-node");
  }

  private ClusterId foundAt(String node) {
    world.runFor(Duration.ofMillis(10));
    return ClusterId.draw(world.random(), client.clock().wallMillis())
        .foundedAt(SimWorld.addressOf(node));
  }

  /** Starts a controller of {@code cluster} that is at work for as long as it runs. */
  private void start(String name, ClusterId cluster) {
    SimProcess node = world.process(name, Role.CONTROLLER);
    node.affiliation().join(cluster);
    ClusterQuery.serve(node, node.loop(), node.affiliation());
    node.loop()
        .every(
            Duration.ofSeconds(1),
            () ->
                node.affiliation()
                    .note(
                        cluster,
                        new Affiliation.SignOfLife(client.clock().wallMillis(), addresses(NODES))));
  }

  private static List<Address> addresses(List<String> names) {
    return names.stream().map(SimWorld::addressOf).toList();
  }
}
