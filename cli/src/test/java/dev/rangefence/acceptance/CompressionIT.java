package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Every reader gets the bytes that were written, though they travel compressed. */
@Timeout(180)
final class CompressionIT {
  private static final String NAME = "{acl}/policy";
  private static final Key KEY = Key.of(NAME);
  private static final String TEXT = "allow-read.".repeat(2000);
  private static final Bytes VALUE = Bytes.utf8(TEXT);
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.CACHE, 1)
          .withSetting(Role.CACHE, "compression", "on");

  @Test
  void onReplicatedStorage() throws Exception {
    readInEveryWay(SMALL.withCount(Role.STORAGE, 1));
  }

  @Test
  void onPostgres(@TempDir Path folder) throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts port = ReservedPorts.any(1);
        LocalPostgres postgres =
            LocalPostgres.start(folder.resolve("pg"), port.port(0), List.of())) {
      readInEveryWay(SMALL.withStore(postgres.url()));
    }
  }

  private static void readInEveryWay(ClusterSpec spec) throws Exception {
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        RangefenceClient client =
            cluster.clientBuilder().compression(true).readTimeout(Duration.ofMinutes(1)).build()) {
      client.put(KEY, VALUE);
      cluster.nodes(Role.CACHE).forEach(LocalNode::kill);
      cluster.nodes(Role.CACHE).forEach(LocalNode::start);

      assertThat(client.get(KEY).value()).isEqualTo(VALUE);
      assertThat(client.stats().valueBytesReceived()).isLessThan(TEXT.length() / 10);
      assertThat(client.list(ListCursor.of(Prefix.of("{acl}")).withValues()).values())
          .extracting(Versioned::value)
          .containsExactly(VALUE);
      assertThat(Cli.on(cluster).ok("get", NAME).out()).isEqualTo(TEXT);
      assertThat(Cli.on(cluster).ok("export").out()).contains(TEXT);
      Address gateway = cluster.addresses(Role.GATEWAY).getFirst();
      try (Jedis redis = new Jedis(gateway.host(), gateway.port(), 60_000)) {
        assertThat(redis.mget(NAME, NAME)).containsExactly(TEXT, TEXT);
      }
      readInPlace(cluster);
    }
  }

  private static void readInPlace(LocalCluster cluster) {
    try (ReservedPorts port = ReservedPorts.any(1);
        LinkedCache app = BatchesIT.join(cluster, port.port(0))) {
      AdminClient admin = cluster.admin();
      BooleanSupplier moved =
          () -> admin.move(KEY.position(), "app").handle((_, e) -> e == null).join();
      assertThat(Waiting.until(Duration.ofMinutes(1), moved)).isTrue();
      assertThat(List.of(app.get(KEY).value(), app.get(KEY).value())).containsOnly(VALUE);
    }
  }
}
