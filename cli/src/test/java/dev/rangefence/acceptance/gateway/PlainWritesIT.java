package dev.rangefence.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.node.ReservedPorts;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How {@code cluster up} turns plain writes on and off. */
class PlainWritesIT {
  @TempDir Path folder;

  @Test
  void theyAreOffUntilAskedForAndThenStayAsTheyWereSet() throws Exception {
    Cli cli = Cli.rangefence().with("RANGEFENCE_DIR", folder);
    try (ReservedPorts ports = ReservedPorts.any(50)) {
      cli.ok(
          "cluster", "up", "--controllers=1", "--storage=1", "--cache=1", "--port", ports.port(0));
      assertThat(cli.ok("cluster", "up").out()).contains("--plain-writes '*'");
      assertThat(set()).startsWith("-REFUSED");

      cli.with("RANGEFENCE_PLAIN_WRITES", "*").ok("cluster", "up");
      assertThat(cli.ok("cluster", "up").out()).doesNotContain("--plain-writes");
      assertThat(set()).isEqualTo("+OK");

      cli.with("RANGEFENCE_PLAIN_WRITES", "*").ok("cluster", "up", "--plain-writes", "none");
      assertThat(set()).startsWith("-REFUSED");
    } finally {
      cli.run("cluster", "down");
    }
  }

  @Test
  void aSettingThatNoGatewayCouldUseStartsNothing() {
    Cli cli = Cli.rangefence().with("RANGEFENCE_DIR", folder);

    cli.run("cluster", "up", "--plain-writes", "shop").fails(2, "without --tls");
    cli.run("cluster", "up", "--plain-writes", "none,*").fails(2, "takes none, *, or");
    assertThat(LocalCluster.existsIn(folder)).isFalse();
  }

  private String set() throws Exception {
    try (LocalCluster cluster = LocalCluster.open(folder);
        StockClient.Connection redis =
            StockClient.JEDIS.connect(cluster.node("gateway-1").address())) {
      return redis.call("SET key value");
    }
  }
}
