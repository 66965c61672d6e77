package dev.rangefence.storage;

import static dev.rangefence.storage.SimStorage.HOLDER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.fake.FakeGroup;
import dev.rangefence.raft.fake.FakeRaft;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.RefusedWrite;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StorageStoriesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final Bytes SHUT = Bytes.utf8("shut");
  private static final WriteResult APPLIED = new WriteResult.Applied();

  private SimStorage storage;
  private SimWorld world;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(7, folder);
    world = storage.world;
  }

  @Test
  void groupsThatAreOnlyCutOffFromTheControllersAreNotCalledOut() {
    Token token = storage.up().own();
    world.wires().hold("storage-*", "controller-*");
    world.runFor(Duration.ofSeconds(5));

    assertThat(storage.read(KEY)).isEqualTo(Stored.ABSENT);
    assertThat(storage.write(KEY, Version.of(token, 1), OPEN)).isEqualTo(APPLIED);
    assertThat(storage.overview().problems(Instant.EPOCH))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("it is down, or cut off from them"));
  }

  @Test
  void aWriteThatStallsInTheNetworkArrivesAndIsFenced() {
    Token old = storage.up().own();
    String leader = storage.leaderOf(KEY);
    world.wires().hold("cache-1", leader);
    assertThat(storage.write(KEY, Version.of(old, 1), OPEN)).isEqualTo(new WriteResult.Doubtful());

    SimProcess successor = world.process("cache-2", Role.CACHE);
    Store store =
        ReplicatedStore.opener(successor, List.of(SimWorld.addressOf("controller-1")))
            .open(successor.loop());
    assertThat(
            world.await(
                successor.call(
                    () -> store.install(Interval.at(KEY.position()), storage.nextToken(), HOLDER))))
        .isInstanceOf(InstallResult.Covered.class);
    world.runFor(Duration.ofSeconds(90));
    world.wires().heal();
    world.runFor(Duration.ofSeconds(1));

    assertThat(world.await(storage.admin.refusedWrites(KEY.position())))
        .singleElement()
        .returns(Version.of(old, 1), RefusedWrite::version)
        .returns(RefusedWrite.Why.FENCED, RefusedWrite::why);
    assertThat(storage.read(KEY)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void anInstallAcrossAFreshSplitCoversOneHalfAndSaysSo() {
    storage.up().own();
    Interval whole = storage.tabletOf(KEY).bounds();
    world.await(storage.admin.split(KEY.position()));
    Token token = storage.nextToken();

    InstallResult result = storage.await(store -> store.install(whole, token, HOLDER));

    assertThat(((InstallResult.Covered) result).interval())
        .isEqualTo(storage.overview().locate(whole.first()).orElseThrow().route().bounds())
        .isNotEqualTo(whole);
    assertThat(storage.settle().counters().partialInstalls()).isEqualTo(1);
  }

  @Test
  void tabletsSplitBySizeAroundACrowdThatSharesOnePosition() {
    storage.splitBytes = 64 << 10;
    Token token = storage.up().own();
    Bytes value = Bytes.wrap(new byte[8 << 10]);
    List<Key> keys =
        IntStream.range(0, 400).mapToObj(i -> Key.of(i < 20 ? "{crowd}" + i : "key-" + i)).toList();
    keys.forEach(
        key -> assertThat(storage.write(key, Version.of(token, 1), value)).isEqualTo(APPLIED));
    world.runFor(Duration.ofSeconds(2));

    assertThat(storage.settle().tablets().stream().filter(tablet -> tablet.bytes() > 64 << 10))
        .singleElement()
        .returns(Interval.at(keys.getFirst().position()), tablet -> tablet.route().bounds());
    keys.forEach(key -> assertThat(storage.read(key).value()).isEqualTo(value));
  }

  @Test
  void aTabletWithManyRangesSplitsAlthoughItIsEmpty() {
    storage.up().own();
    List<Interval> ranges = storage.tabletOf(KEY).bounds().divide(600);
    for (Interval range : ranges) {
      Token token = storage.nextToken();
      storage.await(store -> store.install(range, token, HOLDER));
    }
    world.runFor(Duration.ofSeconds(2));

    assertThat(storage.settle().tablets())
        .allMatch(tablet -> tablet.guardFragments() <= 256)
        .hasSizeLessThan(32);
  }

  @Test
  void withoutAFloorNothingIsWrittenOrInstalledButReadsGoOn() {
    Token token = storage.up().own();
    storage.write(KEY, Version.of(token, 1), OPEN);
    storage.floorsAvailable = false;
    world.await(storage.admin.dropGuards(true));

    assertThat(storage.write(KEY, Version.of(token, 2), SHUT))
        .isInstanceOf(WriteResult.Refused.class);
    InstallResult install = storage.await(store -> store.install(Interval.ALL, token, HOLDER));
    assertThat(install).isEqualTo(new InstallResult.Retry());
    assertThat(storage.read(KEY).value()).isEqualTo(OPEN);

    storage.floorsAvailable = true;
    assertThat(storage.write(KEY, Version.of(token, 2), SHUT))
        .isInstanceOf(WriteResult.GuardsLost.class);
    world.runFor(Duration.ofMillis(200));
    assertThat(storage.write(KEY, Version.of(storage.own(), 1), SHUT)).isEqualTo(APPLIED);
  }

  @Test
  void aTabletThatHasLostItsFloorStillShowsRestoredControllersTheTokensOfItsRecords() {
    Token token = storage.up().own();
    storage.write(KEY, Version.of(token, 1), OPEN);
    storage.floorsAvailable = false;

    world.await(storage.admin.dropGuards(true));

    assertThat(storage.<Token>await(Store::highestToken)).isEqualTo(token);
  }

  @Test
  void aDeployedNodeDoesNotDropItsGuards() {
    storage.faultTesting = false;
    Token token = storage.up().own();
    assertThatThrownBy(() -> world.await(storage.admin.dropGuards(false)))
        .hasMessageContaining("not started for fault testing");
    assertThat(storage.write(KEY, Version.of(token, 1), OPEN)).isEqualTo(APPLIED);
  }

  @Test
  void aTombstoneStaysUntilTheGuardRises() {
    Token token = storage.up().own();
    storage.write(KEY, Version.of(token, 2), null);
    world.runFor(Duration.ofSeconds(30));
    assertThat(storage.write(KEY, Version.of(token, 1), OPEN))
        .isInstanceOf(WriteResult.Fenced.class);
    assertThat(storage.overview().locate(KEY.position()).orElseThrow().bytes()).isPositive();

    storage.own();
    world.runFor(Duration.ofSeconds(30));
    assertThat(storage.overview().locate(KEY.position()).orElseThrow().bytes()).isZero();
    assertThat(storage.write(KEY, Version.of(token, 1), OPEN))
        .isInstanceOf(WriteResult.Fenced.class);
  }

  @Test
  void withNoControllerAStoreFindsThePausedLeadersSuccessor() {
    Token token = storage.up().own();
    storage.write(KEY, Version.of(token, 1), OPEN);
    String leader = storage.leaderOf(KEY);
    SimStorage.CONTROLLERS.forEach(storage::crash);
    storage.processes.get(leader).pause();
    long start = world.nowNanos();

    assertThat(storage.read(KEY).value()).isEqualTo(OPEN);
    assertThat(Duration.ofNanos(world.nowNanos() - start))
        .isLessThan(FakeRaft.ELECTION_TIMEOUT.multipliedBy(3));
  }

  @Test
  void withNoControllerAStoreFollowsATabletThatMoved() {
    Token token = storage.up().own();
    storage.write(KEY, Version.of(token, 1), OPEN);
    world.await(storage.admin.move(KEY.position(), storage.tabletOf(KEY).group() % 3 + 1));
    SimStorage.CONTROLLERS.forEach(storage::crash);

    assertThat(storage.read(KEY).value()).isEqualTo(OPEN);
    assertThat(storage.write(KEY, Version.of(token, 2), SHUT)).isEqualTo(APPLIED);
  }

  @Test
  void aTabletThatIsBeingWrittenMovesOverSlowLinks() {
    Token token = storage.up().own();
    int target = storage.tabletOf(KEY).group() % 3 + 1;
    world
        .wires()
        .delay(
            storage.leaderOf(KEY),
            storage.raft.group(Group.nameOf(target)).leader().orElseThrow(),
            Duration.ofMillis(700));
    CompletableFuture<Void> move = storage.admin.move(KEY.position(), target);
    int sequence = 0;
    while (!move.isDone()) {
      assertThat(storage.write(KEY, Version.of(token, ++sequence), OPEN)).isEqualTo(APPLIED);
      world.runFor(Duration.ofMillis(50));
    }

    assertThat(move).isCompleted();
    assertThat(storage.tabletOf(KEY).group()).isEqualTo(target);
    assertThat(storage.read(KEY).version()).isEqualTo(Version.of(token, sequence));
  }

  @Test
  void aLeaderThatHasNotCaughtUpDoesNotCallAKeyAbsent() {
    Token token = storage.up().own();
    FakeGroup group = storage.raft.group(Group.nameOf(storage.tabletOf(KEY).group()));
    String leader = storage.leaderOf(KEY);
    String laggard = leader.equals("storage-1") ? "storage-2" : "storage-1";
    group.holdApplies(laggard, true);
    storage.write(KEY, Version.of(token, 1), OPEN);
    group.elect(laggard);

    CompletableFuture<Stored> read = storage.call(store -> store.read(KEY));
    world.runFor(Duration.ofSeconds(1));
    assertThat(read).isNotDone();
    group.holdApplies(laggard, false);
    assertThat(world.await(read).value()).isEqualTo(OPEN);
  }

  @Test
  void aFloodOfWritesIsShedWithACertainRefusalAndAnInstallGoesAheadOfIt() {
    Token token = storage.up().own();
    FakeGroup group = storage.raft.group(Group.nameOf(storage.tabletOf(KEY).group()));
    group.holdCommits(true);
    Bytes value = Bytes.wrap(new byte[256 << 10]);
    List<Key> keys = IntStream.range(0, 40).mapToObj(i -> Key.of("{door}" + i)).toList();
    List<CompletableFuture<WriteResult>> writes =
        keys.stream()
            .map(key -> storage.callAlone(store -> store.write(key, Version.of(token, 1), value)))
            .toList();
    world.runFor(Duration.ofMillis(1200));
    CompletableFuture<WriteResult> late =
        storage.call(store -> store.write(KEY, Version.of(token, 1), OPEN));
    world.runFor(Duration.ofMillis(50));
    storage.call(store -> store.install(Interval.at(KEY.position()), storage.nextToken(), HOLDER));
    world.runFor(Duration.ofMillis(50));
    group.holdCommits(false);

    assertThat(world.await(late)).isInstanceOf(WriteResult.Fenced.class);
    assertThat(writes.stream().map(world::await))
        .containsOnly(APPLIED, new WriteResult.Refused(WriteResult.Reason.OVERLOADED));
    for (int i = 0; i < keys.size(); i++) {
      assertThat(storage.read(keys.get(i)).value() != null)
          .isEqualTo(writes.get(i).join().equals(APPLIED));
    }
  }

  @Test
  void whileTheQueueOfWritesStandsANewOneIsRefusedAtOnce() {
    Version version = Version.of(storage.up().own(), 1);
    FakeGroup group = storage.raft.group(Group.nameOf(storage.tabletOf(KEY).group()));
    group.holdCommits(true);
    for (int i = 0; i < 8; i++) {
      Key key = Key.of("{door}" + i);
      storage.call(store -> store.write(key, version, OPEN));
      world.runFor(Duration.ofMillis(10));
    }
    world.runFor(Duration.ofMillis(600));

    CompletableFuture<WriteResult> late = storage.call(store -> store.write(KEY, version, OPEN));
    world.runFor(Duration.ofMillis(20));

    assertThat(late).isCompletedWithValue(new WriteResult.Refused(WriteResult.Reason.OVERLOADED));
    group.holdCommits(false);
    assertThat(storage.read(KEY)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void writesWaitInTheStoreForASlowLinkAndAreRefusedRatherThanLeftInDoubt() {
    Token token = storage.up().own();
    world.wires().delay("cache-1", storage.leaderOf(KEY), Duration.ofMillis(2500));
    Bytes value = Bytes.wrap(new byte[20_000]);
    Map<Key, CompletableFuture<WriteResult>> writes = new TreeMap<>();
    for (int i = 0; i < 1000; i++) {
      Key key = Key.of("{door}" + i);
      writes.put(key, storage.call(store -> store.write(key, Version.of(token, 1), value)));
      world.runFor(Duration.ofMillis(20));
    }
    world.runFor(Duration.ofSeconds(5));
    world.wires().heal();

    assertThat(writes.values())
        .filteredOn(write -> write.join() instanceof WriteResult.Doubtful)
        .hasSizeBetween(1, 50);
    writes.forEach((key, write) ->
        assertThat(storage.read(key).value() != null)
            .as("%s, which ended as %s", key, write.join())
            .isNotEqualTo(write.join() instanceof WriteResult.Refused));
    long start = world.nowNanos();
    writes.replaceAll(
        (key, _) -> storage.call(store -> store.write(key, Version.of(token, 2), value)));
    assertThat(writes.values().stream().map(world::await)).containsOnly(APPLIED);
    assertThat(Duration.ofNanos(world.nowNanos() - start)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void manyReadsOfALargeValueAtOnceAreAllAnswered() {
    Bytes large = Bytes.wrap(new byte[600_000]);
    storage.write(KEY, Version.of(storage.up().own(), 1), large);

    List<CompletableFuture<Stored>> reads =
        Stream.generate(() -> storage.call(store -> store.read(KEY))).limit(200).toList();

    assertThat(reads.stream().map(world::await)).allMatch(found -> large.equals(found.value()));
  }

  @Test
  void aRollingRestartWaitsForTheNodeThatIsStillBehind() {
    Token token = storage.up().own();
    FakeGroup group = storage.raft.group(Group.nameOf(storage.tabletOf(KEY).group()));
    String leader = storage.leaderOf(KEY);
    String laggard = leader.equals("storage-1") ? "storage-2" : "storage-1";
    group.holdApplies(laggard, true);
    storage.write(KEY, Version.of(token, 1), OPEN);
    world.runFor(Duration.ofSeconds(1));

    CompletableFuture<?> stop =
        storage.processes.get(leader).call(storage.servers.get(leader)::handOver);
    world.runFor(Duration.ofSeconds(3));
    assertThat(stop).isNotDone();
    assertThat(storage.overview().groups()).anyMatch(each -> !each.whole());

    group.holdApplies(laggard, false);
    world.runFor(Duration.ofSeconds(1));
    assertThat(stop).isDone();
    assertThat(group.leader()).isPresent().get().isNotEqualTo(leader);
  }

  @Test
  void aNodeThatLeadsTwoGroupsGivesAwayOnlyOne() {
    storage.up();
    Function<Integer, String> leader =
        id -> storage.raft.group(Group.nameOf(id)).leader().orElseThrow();
    for (int round = 0; round < 10; round++) {
      String busiest = leader.apply(2);
      storage.raft.group(Group.nameOf(1)).elect(busiest);
      for (int step = 0; step < 500; step++) {
        world.runFor(Duration.ofMillis(10));
        assertThat(List.of(leader.apply(1), leader.apply(2))).contains(busiest);
      }
      assertEven(storage.settle(), 3);
    }
  }

  @Test
  void leadersAreNotEvenedOutWhileAReplicaIsCatchingUp() {
    storage.up();
    List<FakeGroup> groups =
        Stream.of(1, 2, 3).map(id -> storage.raft.group(Group.nameOf(id))).toList();
    for (FakeGroup group : groups) {
      group.elect("storage-1");
      group.holdApplies("storage-3", true);
    }
    storage.own();
    world.runFor(Duration.ofSeconds(2));
    groups.forEach(group -> group.elect("storage-1"));
    world.runFor(Duration.ofSeconds(40));
    assertThat(groups).allMatch(group -> group.leader().equals(Optional.of("storage-1")));

    groups.forEach(group -> group.holdApplies("storage-3", false));
    assertEven(storage.settle(), 3);
  }

  @Test
  void leadershipsThatKeepComingBackAreTransferredLessAndLessOften() {
    storage.up();
    int transfers = 0;
    for (int step = 0; step < 1200; step++) {
      for (int id = 1; id <= 3; id++) {
        FakeGroup group = storage.raft.group(Group.nameOf(id));
        if (!group.leader().equals(Optional.of("storage-1"))) {
          group.elect("storage-1");
          transfers += step >= 600 ? 1 : 0;
        }
      }
      world.runFor(Duration.ofMillis(200));
    }

    assertThat(transfers).as("in the second two minutes").isBetween(3, 15);
    assertEven(storage.settle(), 3);
  }

  @Test
  void storageSpreadsOverNewNodesAndShrinksAgain() {
    Token token = storage.up().own();
    List<Key> keys = IntStream.range(0, 200).mapToObj(i -> Key.of("key-" + i)).toList();
    keys.forEach(key -> storage.write(key, Version.of(token, 1), key.bytes()));
    assertThatThrownBy(() -> world.await(storage.admin.drain("storage-1")))
        .hasMessageContaining("add a node first");

    IntStream.rangeClosed(4, 16).forEach(i -> storage.start("storage-" + i));
    assertEven(storage.settle(), 16);

    IntStream.rangeClosed(1, 10).forEach(i -> world.await(storage.admin.drain("storage-" + i)));
    world.runFor(Duration.ofSeconds(1));
    assertThat(assertEven(storage.settle(), 6).nodes())
        .filteredOn(node -> node.state() == NodeState.DRAINED)
        .hasSize(10);

    IntStream.rangeClosed(1, 11).forEach(i -> storage.crash("storage-" + i));
    world.runFor(SimStorage.GONE_AFTER.plusSeconds(1));
    assertThat(assertEven(storage.settle(), 5).nodes()).hasSize(5);
    keys.forEach(key -> assertThat(storage.read(key).value()).isEqualTo(key.bytes()));
    assertThat(storage.write(KEY, Version.of(token, 1), OPEN)).isEqualTo(APPLIED);
  }

  @Test
  void nodesThatReturnOneByOneAfterALongOutageOfAllKeepTheirReplicas() {
    storage.up();
    IntStream.rangeClosed(4, 6).forEach(i -> storage.start("storage-" + i));
    StorageOverview before = storage.settle();
    List<String> nodes = List.copyOf(storage.servers.keySet());

    nodes.forEach(storage::crash);
    world.runFor(SimStorage.GONE_AFTER.multipliedBy(2));
    for (String node : nodes) {
      storage.start(node);
      world.runFor(Duration.ofSeconds(3));
    }

    assertThat(storage.settle().groups())
        .usingRecursiveFieldByFieldElementComparatorOnFields("id", "members")
        .isEqualTo(before.groups());
  }

  @Test
  void aGroupThatRetiresForADeadNodeHasThreeCopiesAgainWhileItIsEmptied() {
    storage.up().start("storage-4");
    storage.settle();
    storage.crash("storage-4");
    world.await(storage.admin.drain("storage-4"));

    StorageOverview overview = storage.overview();
    while (overview.groups().stream().anyMatch(group -> group.members().contains("storage-4"))) {
      world.runFor(Duration.ofMillis(100));
      overview = storage.overview();
    }

    assertThat(overview.groups()).hasSize(4).allMatch(group -> group.members().size() == 3);
    assertEven(storage.settle(), 3);
  }

  private static StorageOverview assertEven(StorageOverview overview, int nodes) {
    assertThat(overview.nodes())
        .filteredOn(node -> node.state() == NodeState.UP)
        .hasSize(nodes)
        .allMatch(node -> node.replicas() == 3 && node.leads() == 1);
    assertThat(
            overview.tablets().stream()
                .collect(
                    Collectors.groupingBy(
                        t -> t.route().group(),
                        Collectors.summingDouble(t -> t.route().bounds().share() * nodes)))
                .values())
        .hasSize(nodes)
        .allMatch(share -> share > 0.8 && share < 1.2);
    return overview;
  }

  @Test
  void aNewNodeUnderTheNameOfOneThatWasDrainedAndStoppedTakesData() {
    storage.up();
    storage.start("storage-4");
    storage.settle();
    world.await(storage.admin.drain("storage-4"));
    storage.settle();
    storage.crash("storage-4");
    storage.raft.wipe("storage-4");
    world.runFor(Duration.ofSeconds(5));

    storage.start("storage-4");
    storage.settle();

    assertThat(storage.disks.get("storage-4").storedGroups()).isNotEmpty();
  }

  @Test
  void aDrainedNodeThatOnlyRestartsStaysDrained() {
    storage.up().start("storage-4");
    storage.settle();
    world.await(storage.admin.drain("storage-4"));
    storage.settle();
    world.runFor(Duration.ofSeconds(2));

    storage.crash("storage-4");
    storage.start("storage-4");
    world.runFor(Duration.ofSeconds(5));

    assertThat(storage.disks.get("storage-4").storedGroups()).isEmpty();
  }

  @Test
  void aStrayFolderIsIgnored() {
    storage.up().crash("storage-1");
    storage.raft.leaveFolder("storage-1", "group-1.bak");

    storage.start("storage-1");

    assertThat(storage.settle().groups()).hasSize(3).allMatch(StorageOverview.Group::whole);
  }
}
