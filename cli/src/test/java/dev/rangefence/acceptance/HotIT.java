package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The command {@code hot}. */
final class HotIT {
  @Test
  void itNamesAKeyThatIsReadAndWritten() {
    Key key = Key.of("much\nused");
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.STORAGE, 1)
            .withCount(Role.CACHE, 1)
            .withCount(Role.GATEWAY, 0);
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        RangefenceClient client = cluster.newClient()) {
      assertThat(
              Waiting.until(
                  Duration.ofMinutes(1),
                  () -> {
                    for (int round = 0; round < 50; round++) {
                      client.putAsync(key, Bytes.utf8("again")).join();
                      IntStream.range(0, 1000).forEach(_ -> client.get(key));
                    }
                    return Cli.on(cluster)
                            .ok("hot", "--json")
                            .json()
                            .findValuesAsText("key")
                            .stream()
                            .filter(name -> name.startsWith("much") && !name.contains("\n"))
                            .count()
                        == 2;
                  }))
          .isTrue();
      Cli.on(cluster).run("hot", "--limit", 0).fails(2, "at least 1");
    }
  }
}
