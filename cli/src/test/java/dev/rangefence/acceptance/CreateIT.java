package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is founded only on an operator's word (I8). */
class CreateIT {
  private static final int NO = 1;
  private static final int REFUSED = 3;
  private static final String ADVICE = "'rangefence create'";
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);

  @TempDir private Path folder;

  @Test
  void nodesWithoutTheirDisksAnswerNothingUntilTheDataIsBack() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporary(SMALL)) {
      Cli cli = Cli.on(cluster);
      LocalNode storage = cluster.node("storage-1");
      cli.ok("put", "acl:ada", "denied");
      cli.run("create").fails(REFUSED, "already");
      cluster.killAll();
      cluster.node("controller-1").wipe();
      Path disk = Files.move(storage.dataFolder(), cluster.folder().resolve("unmounted"));

      assertWaitsForTheWord(cluster);

      storage.wipe();
      Files.move(disk, storage.dataFolder());
      storage.start();
      Eventually.passes(() -> cli.run("status").fails(NO, "'rangefence recover'"));
      cli.run("create").fails(REFUSED, "storage holds a cluster's data");
      cli.ok("recover", "--yes");
      assertThat(cli.ok("get", "acl:ada").out()).isEqualTo("denied");
    }
  }

  @Test
  void aRunningClientRefusesAnEmptyClusterAndARestoreOfItsOwn() {
    Key ban = Key.of("ban:mallory");
    try (LocalCluster cluster = LocalCluster.temporary(SMALL);
        RangefenceClient client = cluster.newClient()) {
      Cli cli = Cli.on(cluster);
      cli.ok("put", "ban:mallory", "banned");
      cli.ok("backup", folder.resolve("backups"));
      assertThat(client.get(ban).found()).isTrue();

      cluster.nodes().forEach(LocalNode::wipe);
      cluster.found();
      Eventually.passes(
          () -> assertThatThrownBy(() -> client.get(ban)).hasMessageContaining("restart it"));

      cluster.nodes().forEach(LocalNode::wipe);
      cluster.upClosed();
      cli.ok("restore", folder.resolve("backups"));
      assertThat(cli.ok("get", "ban:mallory").out()).isEqualTo("banned");
      String restored = cluster.access().clusterId().orElseThrow();
      Eventually.passes(() ->
          assertThatThrownBy(() -> client.get(ban))
              .hasMessageContainingAll(restored, "restart it"));
    }
  }

  @Test
  void commandsThatNameAnIdFoundAndRecoverNoOtherCluster() {
    String other = new ClusterId(1, 2).toString();
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL)) {
      Cli cli = Cli.rangefence().with("RANGEFENCE_CONNECT", cluster.node("controller-1").address());
      cli.run("create", "--cluster", other).fails(REFUSED, other);
      cli.ok("create");
      String id = cluster.access().clusterId().orElseThrow();
      LocalNode controller = cluster.node("controller-1");
      controller.wipe();
      controller.start();
      Eventually.passes(() -> assertAwaitsRecovery(controller));

      cli.run("recover", "--yes", "--cluster", other).fails(REFUSED, id, other);

      assertAwaitsRecovery(controller);
      cli.ok("recover", "--yes", "--cluster", id);
    }
  }

  private static void assertAwaitsRecovery(LocalNode controller) {
    assertThat(controller.problems()).anyMatch(it -> it.contains("'rangefence recover'"));
  }

  @Test
  void anEmptyDatabaseGetsAClusterOnlyOnTheWord() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts reserved = ReservedPorts.any(1);
        LocalPostgres postgres = LocalPostgres.start(folder, reserved.port(0), List.of());
        LocalCluster cluster = LocalCluster.temporary(SMALL.withStore(postgres.url()))) {
      Cli cli = Cli.on(cluster);
      cli.ok("put", "acl:ada", "denied");
      cluster.killAll();
      cluster.node("controller-1").wipe();
      postgres.sql("drop schema rangefence cascade");

      assertWaitsForTheWord(cluster);

      cli.ok("create");
      cli.run("get", "acl:ada").exits(NO);
      cli.ok("put", "acl:ada", "granted");
    }
  }

  @Test
  void nodesThatWereStartedForALoadAreNotFoundedByALaterStart() {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL)) {
      Cli cli = Cli.on(cluster);
      cli.ok("cluster", "down");
      cli.ok("cluster", "up", "--closed");
      cli.run("cluster", "up").fails(REFUSED, ADVICE);

      cluster.admin().create(true).join();

      cli.run("create").fails(REFUSED, "already");
      cli.run("get", "acl:ada").exits(REFUSED);
    }
  }

  private static void assertWaitsForTheWord(LocalCluster cluster) {
    Cli cli = Cli.on(cluster);
    cli.run("cluster", "up").fails(REFUSED, ADVICE);
    cli.run("status").fails(NO, ADVICE);
    Eventually.passes(() ->
        assertThat(cluster.nodes())
            .allSatisfy(node -> assertThat(node.problems()).anyMatch(it -> it.contains(ADVICE))));
    cli.run("get", "acl:ada").fails(REFUSED, ADVICE);
    cli.run("recover", "--yes").fails(REFUSED, ADVICE);
  }
}
