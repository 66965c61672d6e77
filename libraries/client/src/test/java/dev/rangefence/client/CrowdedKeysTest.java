package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client whose read an owner sends away to the key's repeaters (R11). */
class CrowdedKeysTest {
  private static final Key KEY = Key.of("acl");

  private final FakeCluster cluster = new FakeCluster(List.of("a", "b", "c", "d"));
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));

  /** Returns the servers that were asked, in order. */
  private List<String> read(String expected) {
    cluster.heard.clear();
    assertThat(cluster.world.await(client.getAsync(KEY)).value().toUtf8()).isEqualTo(expected);
    return cluster.heard.stream()
        .filter(heard -> heard.request() instanceof Request.Read)
        .map(FakeCluster.Heard::server)
        .toList();
  }

  @Test
  void itAsksARepeaterAndFromThenOnOnlyThat() {
    cluster.set(KEY, "granted");
    cluster.crowded.add(KEY);

    List<String> asked = read("granted");
    assertThat(asked).hasSize(2).startsWith("a").doesNotHaveDuplicates();
    assertThat(read("granted")).containsExactly(asked.get(1));
  }

  @Test
  void itPassesOverARepeaterThatIsSlow() {
    cluster.set(KEY, "granted");
    cluster.crowded.add(KEY);
    String own = read("granted").get(1);
    cluster.world.wires().hold(own, "app");
    client.getAsync(KEY);
    cluster.world.runFor(Duration.ofMillis(60));

    assertThat(read("granted")).doesNotContain(own);
  }

  @Test
  void aLargeValueIsNotPassedBackAndForthBetweenOwnerAndRepeater() {
    String large = "v".repeat(Request.Read.LARGE_BYTES);
    cluster.set(KEY, large);
    cluster.crowded.add(KEY);

    assertThat(read(large)).hasSizeLessThanOrEqualTo(5).endsWith("a");
  }
}
