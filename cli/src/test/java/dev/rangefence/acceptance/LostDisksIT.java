package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Step 3 of "Lost disks" in docs/deployment.md (G16). */
class LostDisksIT {
  private static final int USAGE = 2;
  private static final int REFUSED = 3;
  private static final String KEY = "acl:ada";

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.CACHE, 1)
              .withCount(Role.GATEWAY, 0));

  private final Cli cli = Cli.on(cluster);
  private final LocalNode first = cluster.node("storage-1");
  private final LocalNode second = cluster.node("storage-2");
  private final LocalNode third = cluster.node("storage-3");

  @Test
  void lostDisksThatTurnUpUndoNoLaterWrite() throws IOException {
    cli.ok("put", KEY, "none");
    cli.run("relabel", third.dataFolder(), "--yes").fails(REFUSED, "another process");
    cluster.killAll();
    try (DiskImage old = DiskImage.of(third)) {
      grantInAMuchLaterTerm();
      try (DiskImage lostFirst = DiskImage.of(first);
          DiskImage lostSecond = DiskImage.of(second)) {
        goOnFrom(old);
        cli.ok("put", KEY, "revoked", "--timeout", "30s");

        cluster.killAll();
        lostFirst.copyTo(first);
        lostSecond.copyTo(second);
        cluster.nodes().forEach(LocalNode::start);
        for (LocalNode node : List.of(first, second)) {
          Eventually.passes(() -> assertTurnedAway(node));
        }
      }
    }

    cluster.killAll();
    keepOnlyTheThirdDisk();
    cluster.up();
    assertThat(cli.ok("get", KEY).out()).isEqualTo("revoked");
  }

  private void assertTurnedAway(LocalNode node) {
    Cli.Result read = cli.run("get", KEY, "--timeout", "1s");
    if (read.exit() == 0) {
      throw new IllegalStateException("two lost disks make a majority, which has " + read.out());
    }
    assertThat(node.problems()).anyMatch(problem -> problem.contains("addresses lead to cluster"));
  }

  /** Each power cut makes the groups leap to a later term. */
  private void grantInAMuchLaterTerm() {
    for (int cuts = 0; cuts < 2; cuts++) {
      cluster.up();
      cli.ok("put", KEY, "granted");
      cluster.killAll();
    }
  }

  private void goOnFrom(DiskImage old) throws IOException {
    old.copyTo(third);
    keepOnlyTheThirdDisk();
    Path controller = cluster.node("controller-1").dataFolder();
    String oldId = DataFolder.clusterIdOf(controller).orElseThrow().toString();
    cli.run("relabel", third.dataFolder(), controller, "--yes").fails(REFUSED, "controller");
    cli.run("relabel", cluster.folder(), "--yes").fails(USAGE, "not the data folder");
    cli.run("relabel", third.dataFolder(), "--id", oldId, "--yes").fails(REFUSED, "a new one");
    cli.run("relabel", third.dataFolder()).fails(REFUSED, "nothing was changed");
    assertThat(DataFolder.clusterIdOf(third.dataFolder()).orElseThrow()).hasToString(oldId);

    cli.ok("relabel", third.dataFolder(), "--yes");
    cluster.node("controller-1").wipe();
    cluster.nodes().forEach(LocalNode::start);
    cli.ok("recover", "--yes");
    cluster.nodes().forEach(LocalNode::awaitReady);
    assertThat(cli.ok("get", KEY, "--timeout", "30s").out()).isEqualTo("none");
  }

  private void keepOnlyTheThirdDisk() throws IOException {
    first.wipe();
    second.wipe();
    try (Stream<Path> files = Files.walk(third.dataFolder())) {
      for (Path ledger : files.filter(file -> file.endsWith("ledger")).toList()) {
        Files.delete(ledger);
      }
    }
  }
}
