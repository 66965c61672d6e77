package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final List<DiskImage> images = new ArrayList<>();

  @AfterEach
  void deleteImages() throws IOException {
    for (DiskImage image : images) {
      image.close();
    }
  }

  @Test
  void aNodeThatRemembersARevocationStopsTheAbandonedHistory() throws IOException {
    Map<LocalNode, DiskImage> abandoned = grantAndCopy();
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    cluster.killAll();

    LocalNode keeper = cluster.node("storage-3");
    abandoned.remove(keeper);
    startOn(abandoned);
    cluster.node("cache-1").start();
    assertThat(cli.ok("get", KEY, "--timeout", "60s").out()).isEqualTo("granted");

    keeper.start();
    assertStoppedBy(keeper);

    keeper.wipe();
    cluster.up();
    assertThat(cli.ok("get", KEY, "--timeout", "30s").out()).isEqualTo("granted");
  }

  @Test
  void soDoesACacheServerThatWasAwayWhenEveryDiskWentBack() throws IOException {
    Map<LocalNode, DiskImage> abandoned = grantAndCopy();
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    LocalNode keeper = cluster.node("cache-1");
    keeper.pause();
    abandoned.keySet().forEach(LocalNode::kill);
    startOn(abandoned);
    cluster.nodes(Role.STORAGE).forEach(LocalNode::awaitReady);

    keeper.resume();

    assertStoppedBy(keeper);
  }

  @Test
  void soDoesANodeThatIsAMemberOnlyInTheLaterHistory() throws IOException {
    Map<LocalNode, DiskImage> abandoned = grantAndCopy();
    LocalNode keeper = cluster.add(Role.STORAGE);
    cluster.up();
    cli.ok("drain", "storage-3");
    cli.ok("put", KEY, "revoked", "--timeout", "30s");
    cluster.killAll();
    startOn(abandoned);
    cluster.node("cache-1").start();
    assertThat(cli.ok("get", KEY, "--timeout", "60s").out()).isEqualTo("granted");

    keeper.start();

    assertStoppedBy(keeper);
  }

  private void assertStoppedBy(LocalNode keeper) {
    for (String name : List.of("storage-1", "storage-2")) {
      Eventually.passes(() ->
          assertThat(cluster.node(name).problems())
              .anyMatch(problem -> problem.contains(keeper.name() + " are from two histories")));
    }
    assertThat(cli.run("put", "other", "x", "--timeout", "1s").exit()).isNotZero();
    Eventually.passes(() -> assertThat(cli.run("get", KEY, "--timeout", "1s").exit()).isNotZero());
  }

  private static void startOn(Map<LocalNode, DiskImage> disks) throws IOException {
    for (Map.Entry<LocalNode, DiskImage> disk : disks.entrySet()) {
      disk.getValue().copyTo(disk.getKey());
    }
    disks.keySet().forEach(LocalNode::start);
  }

  private Map<LocalNode, DiskImage> grantAndCopy() throws IOException {
    cli.ok("put", KEY, "granted");
    cluster.killAll();
    Map<LocalNode, DiskImage> disks = new HashMap<>();
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE)) {
      for (LocalNode node : cluster.nodes(role)) {
        images.add(DiskImage.of(node));
        disks.put(node, images.getLast());
      }
    }
    cluster.up();
    return disks;
  }
}
