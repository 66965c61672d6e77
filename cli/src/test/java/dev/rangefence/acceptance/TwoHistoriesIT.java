package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Exit;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.RosterFile;
import dev.rangefence.store.directory.TabletPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** "Two histories" in docs/deployment.md (G9). */
class TwoHistoriesIT {
  private static final String KEY = "acl:ada";

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.CACHE, 1)
              .withCount(Role.GATEWAY, 0));

  private final Cli cli = Cli.on(cluster);
  private final LocalNode keeper = cluster.node("storage-3");
  private final List<DiskImage> images = new ArrayList<>();

  @AfterEach
  void deleteImages() throws IOException {
    for (DiskImage image : images) {
      image.close();
    }
  }

  @Test
  void aNodeThatRemembersARevocationStopsTheAbandonedHistory() throws IOException {
    cli.ok("put", KEY, "granted");
    Eventually.passes(() -> assertThat(remembered()).isNotEmpty());
    Map<LocalNode, DiskImage> abandoned = stopAndCopy();
    List<Bytes> before = remembered();
    cluster.up();
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    Eventually.passes(() ->
        assertThat(remembered())
            .hasSameSizeAs(keepersFiles("ledger"))
            .doesNotContainAnyElementsOf(before));
    cluster.killAll();
    letTheClockPassAllBoots();

    abandoned.remove(keeper);
    startOn(abandoned);
    cluster.node("cache-1").start();
    assertThat(cli.ok("get", KEY, "--timeout", "60s").out()).isEqualTo("granted");

    keeper.start();
    assertStoppedBy(keeper, "other");

    keeper.wipe();
    cluster.up();
    assertThat(cli.ok("get", KEY, "--timeout", "30s").out()).isEqualTo("granted");
  }

  @Test
  void aCacheServerThatWasAwayWhenEveryDiskWentBackStopsTheAbandonedHistory() throws IOException {
    cli.ok("put", KEY, "granted");
    Map<LocalNode, DiskImage> abandoned = stopAndCopy();
    cluster.up();
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    LocalNode cache = cluster.node("cache-1");
    cache.pause();
    abandoned.keySet().forEach(LocalNode::kill);
    letTheClockPassAllBoots();
    startOn(abandoned);
    cluster.nodes(Role.STORAGE).forEach(LocalNode::awaitReady);

    cache.resume();

    assertStoppedBy(cache, KEY);
  }

  @Test
  void theAbandonedHistoryStopsIfTheSnapshotWasOfRunningMachines() throws IOException {
    cli.ok("put", KEY, "granted");
    Eventually.passes(() -> assertThat(remembered()).hasSameSizeAs(keepersFiles("ledger")));
    Map<LocalNode, DiskImage> snapshot = copyDisks();
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    keeper.stop();
    images.add(DiskImage.of(keeper));
    cluster.killAll();
    letTheClockPassAllBoots();
    startOn(snapshot);
    cluster.up();
    assertThat(cli.ok("get", KEY, "--timeout", "60s").out()).isEqualTo("granted");

    startOn(Map.of(keeper, images.getLast()));

    assertStoppedBy(keeper, KEY);
  }

  @Test
  void nodesThatJoinedAfterTheSnapshotStopItAndKeepTheirFiles() throws IOException {
    cli.ok("put", KEY, "granted");
    Map<LocalNode, DiskImage> snapshot = stopAndCopy();
    List<LocalNode> newer = Stream.generate(() -> cluster.add(Role.STORAGE)).limit(3).toList();
    cluster.up();
    Eventually.passes(() ->
        assertThat(cluster.access().storage().overview().join().tablets())
            .anyMatch(it -> it.route().group() > 3 && it.phase() == TabletPhase.SERVING));
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    cluster.killAll();

    startOn(snapshot);
    newer.forEach(LocalNode::start);
    cluster.node("cache-1").start();
    // Eight processes that start at once can take most of the next wait's patience.
    cluster.nodes().forEach(node -> node.awaitAnswer(Duration.ofMinutes(1)));

    assertHaltedFor("storage has two histories");
    Path state = newer.getFirst().dataFolder().resolve("state");
    assertThat(state).isDirectoryRecursivelyContaining("glob:**/state/group-[456]/data/vote");
    newer.forEach(LocalNode::kill);
    assertHaltedFor("storage has two histories");
    cluster.killAll();
    keeper.start();
    Eventually.passes(
        () -> assertThat(keeper.problems()).anyMatch(it -> it.contains("two histories")));
  }

  @Test
  void aClusterCreatedByMistakeStopsAtAnOlderOnesDiskUntilThatIsDisowned() throws IOException {
    cli.ok("put", KEY, "denied");
    DiskImage older = stopAndCopy().get(keeper);
    cluster.nodes().forEach(LocalNode::wipe);
    cluster.found();
    cli.run("disown", "--yes").fails(Exit.REFUSED, "nothing was changed");
    cli.ok("put", KEY, "granted");

    startOn(Map.of(keeper, older));

    assertHaltedFor("(storage-3) has the data of another cluster");
    assertThat(keeper.problems()).anyMatch(problem -> problem.contains("so keep it"));
    cli.run("disown").exits(Exit.REFUSED);
    cli.ok("disown", "--yes");
    Eventually.passes(() -> assertThat(cli.run("get", KEY).out()).isEqualTo("granted"));
  }

  private void assertHaltedFor(String cause) {
    Eventually.passes(() ->
        assertThat(cluster.node("controller-1").problems()).anyMatch(it -> it.contains(cause)));
    Eventually.passes(() ->
        assertThat(cli.run("get", KEY, "--timeout", "1s").exit()).isIn(Exit.REFUSED, Exit.UNKNOWN));
  }

  private void assertStoppedBy(LocalNode node, String unwritable) {
    for (String name : List.of("storage-1", "storage-2")) {
      Eventually.passes(() ->
          assertThat(cluster.node(name).problems())
              .anyMatch(problem -> problem.contains(node.name() + " are from two histories")));
    }
    assertThat(cli.run("put", unwritable, "x", "--timeout", "1s").exit()).isNotZero();
    Eventually.passes(() -> assertThat(cli.run("get", KEY, "--timeout", "1s").exit()).isNotZero());
  }

  /** A follower stores a position only a moment after its write has been acknowledged. */
  private List<Bytes> remembered() throws IOException {
    List<Bytes> positions = new ArrayList<>();
    for (Path file : keepersFiles("data/acknowledged")) {
      positions.add(Bytes.wrap(Files.readAllBytes(file)));
    }
    return positions;
  }

  /**
   * Boot numbers follow the clock, but run seconds ahead of it after a start. If the keeper knew of
   * a later boot than a peer's next, the ledgers would have to go too (RememberingReplicaTest).
   */
  private void letTheClockPassAllBoots() throws IOException {
    Member self = new Member(keeper.name(), keeper.address());
    for (Path ledger : keepersFiles("ledger")) {
      for (Boot boot : new RosterFile(ledger.getParent()).readAs(self).boots()) {
        Instant second = Instant.ofEpochSecond((boot.number() >> 30) + 1);
        Eventually.passes(() -> assertThat(Instant.now()).isAfter(second));
      }
    }
  }

  private List<Path> keepersFiles(String path) throws IOException {
    try (Stream<Path> groups = Files.list(keeper.dataFolder().resolve("state"))) {
      return groups.map(group -> group.resolve(path)).filter(Files::exists).toList();
    }
  }

  private static void startOn(Map<LocalNode, DiskImage> disks) throws IOException {
    for (Map.Entry<LocalNode, DiskImage> disk : disks.entrySet()) {
      disk.getValue().copyTo(disk.getKey());
    }
    disks.keySet().forEach(LocalNode::start);
  }

  private Map<LocalNode, DiskImage> stopAndCopy() throws IOException {
    cluster.killAll();
    return copyDisks();
  }

  /** The controller's comes first, so that it knows of no entry that the others lack. */
  private Map<LocalNode, DiskImage> copyDisks() {
    Map<LocalNode, DiskImage> disks = new HashMap<>();
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE)) {
      for (LocalNode node : cluster.nodes(role)) {
        images.add(DiskImage.of(node));
        disks.put(node, images.getLast());
      }
    }
    return disks;
  }
}
