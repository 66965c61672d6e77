package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import org.junit.jupiter.api.Test;

/** Lost controllers, and the way back. */
class RecoverIT {
  private static final int REFUSED = 3;

  @Test
  void wipedControllersAreRebuiltFromStorageAndAnOldClientGoesOn() throws Exception {
    try (LocalCluster cluster = LocalCluster.temporary(ClusterSpec.defaults());
        RangefenceClient client = cluster.newClient()) {
      Cli cli = Cli.on(cluster);
      Key key = Key.of("acl:ada");
      Version before = client.put(key, Bytes.utf8("granted"));
      cli.run("recover", "--yes").fails(REFUSED, "nothing to recover");

      cluster.nodes(Role.CONTROLLER).forEach(LocalNode::wipe);
      assertThatThrownBy(cluster::up).hasMessageContaining("rangefence recover");
      Cli.Result asked = cli.run("recover");
      asked.fails(REFUSED, "nothing was changed");
      assertThat(asked.out()).contains("later writes cannot be checked");
      assertThat(cli.ok("recover", "--yes").out())
          .contains("empty, but storage holds data", "rebuilt");

      assertThat(cli.ok("get", "acl:ada").out()).startsWith("granted");
      assertThat(client.put(key, Bytes.utf8("revoked"))).isGreaterThan(before);
      assertThat(cli.ok("get", "acl:ada").out()).startsWith("revoked");
    }
  }
}
