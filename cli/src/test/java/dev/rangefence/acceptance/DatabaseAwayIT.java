package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DatabaseAwayIT {
  @Test
  void nodesThatStartBeforeTheDatabaseWaitForItAndSaySo(@TempDir Path folder) {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.CACHE, 1)
            .withCount(Role.GATEWAY, 0);
    try (ReservedPorts reserved = ReservedPorts.any(1);
        LocalPostgres first =
            LocalPostgres.start(folder.resolve("pg"), reserved.port(0), List.of());
        LocalCluster cluster = LocalCluster.temporary(spec.withStore(first.url()))) {
      Cli.on(cluster).ok("put", "door", "granted");
      cluster.down();
      stop(first);

      cluster.nodes().forEach(LocalNode::start);
      LocalNode controller = cluster.node("controller-1");
      Waiting.until(
          Duration.ofMinutes(1), () -> !controller.isRunning() || saysItWaits(controller));
      assertThat(controller).matches(DatabaseAwayIT::saysItWaits);

      try (LocalPostgres _ =
          LocalPostgres.start(folder.resolve("pg"), reserved.port(0), List.of())) {
        cluster.nodes().forEach(LocalNode::awaitReady);
        assertThat(Cli.on(cluster).ok("get", "door", "--timeout", "60s").out())
            .isEqualTo("granted");
      }
    }
  }

  private static void stop(LocalPostgres server) {
    server.close();
  }

  private static boolean saysItWaits(LocalNode node) {
    return node.problems().toString().contains("waiting for the database");
  }
}
