package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Security;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands wait for their own cluster, and take no other for it (I3, H12). */
@Timeout(300)
final class OwnClusterIT {
  private static final int REFUSED = 3;
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);

  @TempDir private Path folder;

  /** A backup, an export and a load each make all their calls through one such object. */
  @Test
  void aLongJobStaysWithItsClusterThoughTheFolderComesToHaveAnother() {
    try (LocalCluster cluster = LocalCluster.temporary(SMALL);
        ClusterAccess job = cluster.accessWith(Security.none())) {
      String id = job.clusterId().orElseThrow();

      cluster.nodes().forEach(LocalNode::wipe);
      cluster.found();

      assertThat(job.clusterId()).contains(id);
      assertThatThrownBy(job.storage().overview()::join).hasMessageContaining(id);
    }
  }

  @Test
  void aRecoveredDumpIsANewClusterWhichRunningClientsRefuse() {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts port = ReservedPorts.any(1);
        LocalPostgres database = LocalPostgres.start(folder, port.port(0), List.of());
        LocalCluster cluster = LocalCluster.temporary(SMALL.withStore(database.url()));
        RangefenceClient client = cluster.newClient()) {
      Cli cli = Cli.rangefence().with("RANGEFENCE_CONNECT", cluster.node("controller-1").address());
      String id = cluster.access().clusterId().orElseThrow();
      cli.ok("put", "grant", "allow");
      database.runClient("pg_dump", "-Fc", "-n", "rangefence", "-f", "dump", "postgres");
      cli.ok("delete", "grant");
      cluster.nodes().forEach(LocalNode::wipe);
      database.sql("drop schema rangefence cascade");
      database.runClient("pg_restore", "--exit-on-error", "-d", "postgres", "dump");
      cluster.nodes().forEach(LocalNode::start);
      Eventually.passes(() ->
          assertThat(cluster.node("controller-1").problems())
              .anyMatch(it -> it.contains("rangefence recover")));

      cli.run("recover", "--yes", "--cluster", id).fails(REFUSED, "a copy of cluster " + id);
      cli.ok("recover", "--yes", "--cluster", cluster.name());

      assertThat(cli.ok("get", "grant").out()).isEqualTo("allow");
      cli.run("delete", "grant", "--cluster", id).fails(REFUSED, "another cluster");
      Eventually.passes(() ->
          assertThatThrownBy(() -> client.get(Key.of("grant"))).hasMessageContaining("restart it"));
    }
  }

  @Test
  void createWaitsForControllersThatAreDown() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL)) {
      assertWaitsFor(cluster.node("controller-1"), "create");
    }
  }

  @Test
  void aLoadWaitsForControllersThatAreDown() throws IOException {
    Path file = Files.writeString(folder.resolve("keys"), "{\"key\": \"a\", \"value\": \"b\"}\n");
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL)) {
      assertWaitsFor(cluster.node("controller-1"), "import", file, "--cluster", cluster.name());
    }
  }

  @Test
  void adoptWaitsForControllersThatAreDown() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts port = ReservedPorts.any(1);
        LocalPostgres database = LocalPostgres.start(folder, port.port(0), List.of());
        LocalCluster cluster = LocalCluster.temporary(SMALL.withStore(database.url()))) {
      assertWaitsFor(cluster.node("controller-1"), "adopt", "127.0.0.1", "--timeout", "3m");
    }
  }

  private static void assertWaitsFor(LocalNode controller, Object... command) throws IOException {
    controller.kill();
    Process job =
        Cli.rangefence().with("RANGEFENCE_CONNECT", controller.address()).builder(command).start();
    try {
      assertThat(job.errorReader().readLine()).contains("waiting for the cluster");
      controller.start();

      assertThat(job.onExit()).succeedsWithin(Duration.ofMinutes(3));
      assertThat(job.exitValue()).isZero();
    } finally {
      job.destroyForcibly();
    }
  }
}
