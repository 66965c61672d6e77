package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.LinkedBuilder;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A linked cache chooses its cluster, and keeps to it, as a client does. */
@Timeout(240)
final class LinkedClusterIdIT {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Key BAN = Key.of("banned");
  private static final ClusterSpec SPEC =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);

  @Test
  void itJoinsTheClusterOfMostAddresses() throws Exception {
    try (LocalCluster ours = LocalCluster.temporary("same", SPEC);
        LocalCluster stranger = LocalCluster.temporary("same", SPEC);
        RangefenceClient client = ours.newClient();
        ReservedPorts port = ReservedPorts.any(2)) {
      client.put(BAN, Bytes.utf8("ada"));
      String tied =
          stranger.addresses(Role.CACHE).getFirst() + "," + ours.addresses(Role.CACHE).getFirst();
      LinkedBuilder builder = LinkedCache.builder("app", "127.0.0.1:" + port.port(0));

      try (LinkedCache app =
          builder.join(tied + "," + ours.addresses(Role.CONTROLLER).getFirst())) {
        assertThat(app.get(BAN).found()).isTrue();
      }
      assertThatThrownBy(() -> builder.join(tied)).hasMessageContaining("different clusters");

      String id = ours.access().clusterId().orElseThrow();
      try (LinkedCache app =
          LinkedCache.builder("chooser", "127.0.0.1:" + port.port(1))
              .client(options -> options.clusterId(id))
              .join(tied)) {
        assertThat(app.get(BAN).found()).isTrue();
      }
    }
  }

  @Test
  void itDoesNotServeAClusterThatTakesThePlaceOfItsOwn() throws Exception {
    try (LocalCluster cluster = LocalCluster.temporary(SPEC);
        ReservedPorts port = ReservedPorts.any(1);
        LinkedCache app = join(cluster, port)) {
      assertThat(Waiting.until(PATIENCE, () -> takesTheKey(cluster))).isTrue();
      app.put(BAN, Bytes.utf8("ada"));

      cluster.killAll();
      cluster.nodes().forEach(LocalNode::wipe);
      cluster.found();
      boolean hasMetIt =
          Waiting.until(
              PATIENCE,
              () -> takesTheKey(cluster) || app.health().toString().contains("lead to cluster"));

      assertThatThrownBy(() -> app.get(BAN)).isInstanceOf(ReadException.class);
      assertThat(takesTheKey(cluster)).isFalse();
      assertThat(hasMetIt).as("%s", app.health()).isTrue();
    }
  }

  private static LinkedCache join(LocalCluster cluster, ReservedPorts port) {
    return LinkedCache.builder("app", "127.0.0.1:" + port.port(0))
        .join(cluster.addresses(Role.CONTROLLER).getFirst().toString());
  }

  private static boolean takesTheKey(LocalCluster cluster) {
    return cluster.admin().move(BAN.position(), "app").handle((_, error) -> error == null).join();
  }
}
