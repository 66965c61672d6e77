package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.Health;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.PortClaim;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class LinkedDrainIT {
  @Test
  void aDrainsCallbackRunsOnNoThreadThatCloseWaitsFor() {
    ClusterSpec one = ClusterSpec.defaults().withCount(Role.GATEWAY, 0);
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE)) {
      one = one.withCount(role, 1);
    }
    try (LocalCluster cluster = LocalCluster.temporary(one);
        PortClaim ports = PortClaim.any(2);
        LinkedCache app =
            LinkedCache.builder("app", "127.0.0.1:" + ports.port(0))
                .join(cluster.addresses(Role.CACHE).getFirst().toString())) {
      assertThat(
              Waiting.until(Duration.ofSeconds(60), () -> app.health().state() == Health.State.UP))
          .isTrue();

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
