package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.Health;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class LinkedDrainIT {
  static LocalCluster smallCluster() {
    ClusterSpec one = ClusterSpec.defaults().withCount(Role.GATEWAY, 0);
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE)) {
      one = one.withCount(role, 1);
    }
    return LocalCluster.temporary(one);
  }

  static LinkedCache join(LocalCluster cluster, ReservedPorts ports) {
    LinkedCache app =
        LinkedCache.builder("app", "127.0.0.1:" + ports.port(0))
            .join(cluster.addresses(Role.CACHE).getFirst().toString());
    awaitUp(app);
    return app;
  }

  private static void awaitUp(LinkedCache app) {
    assertThat(Waiting.until(Duration.ofSeconds(60), () -> app.health().state() == Health.State.UP))
        .isTrue();
  }

  @Test
  void aNameThatTwoNodesShareIsRefused() {
    try (LocalCluster cluster = smallCluster();
        ReservedPorts ports = ReservedPorts.any(2);
        LinkedCache twin =
            LinkedCache.builder("storage-1", "127.0.0.1:" + ports.port(0))
                .join(cluster.addresses(Role.CACHE).getFirst().toString())) {
      awaitUp(twin);

      Cli.on(cluster).run("drain", "storage-1").fails(3, "both", "another name");

      assertThat(twin.health().state()).isNotEqualTo(Health.State.DRAINING);
    }
  }

  @Test
  void aDrainsCallbackRunsOnNoThreadThatCloseWaitsFor() {
    try (LocalCluster cluster = smallCluster();
        ReservedPorts ports = ReservedPorts.any(2);
        LinkedCache app = join(cluster, ports)) {
      Thread closer =
          app.drain()
              .thenApply(_ -> {
                app.close();
                return Thread.currentThread();
              })
              .join();

      assertThat(closer.getName()).isIn("rangefence-drained", Thread.currentThread().getName());
    }
  }
}
