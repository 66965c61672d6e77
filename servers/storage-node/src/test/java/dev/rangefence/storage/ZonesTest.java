package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.StorageOverview;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ZonesTest {
  private SimStorage storage;

  @Test
  void copiesSpreadOverZonesOutlastOneAndArePutRightWhenItReturns(@TempDir Path folder) {
    storage = new SimStorage(1, folder);
    String zones = "aaabbcc";
    List<String> nodes = IntStream.rangeClosed(1, 7).mapToObj(i -> "storage-" + i).toList();
    IntStream.range(0, 7).forEach(i -> storage.zones.put(nodes.get(i), zones.substring(i, i + 1)));
    Token token = storage.up().own();
    nodes.subList(3, 7).forEach(storage::start);
    assertEveryGroupSpans(3);
    assertThat(storage.overview().nodes())
        .allMatch(node -> node.replicas() >= 2 && node.replicas() <= 4);

    List<List<String>> before = members();
    nodes.subList(0, 3).forEach(storage::crash);
    storage.world.runFor(Duration.ofSeconds(5));
    for (int i = 0; i < 50; i++) {
      assertThat(storage.write(Key.of("key-" + i), Version.of(token, 1), Bytes.EMPTY))
          .isEqualTo(new WriteResult.Applied());
    }
    storage.world.runFor(SimStorage.GONE_AFTER.multipliedBy(11));
    assertThat(members()).isEqualTo(before);
    storage.world.runFor(SimStorage.GONE_AFTER);
    assertEveryGroupSpans(2);
    assertThat(storage.overview().problems(Instant.EPOCH))
        .hasSameSizeAs(storage.overview().groups())
        .allMatch(problem -> problem.contains("cannot lose zone"));

    nodes.subList(0, 3).forEach(storage::start);
    assertEveryGroupSpans(3);
    assertThat(storage.overview().problems(Instant.EPOCH)).isEmpty();
  }

  private List<List<String>> members() {
    return storage.overview().groups().stream().map(StorageOverview.Group::members).toList();
  }

  private void assertEveryGroupSpans(int zones) {
    storage.world.runFor(Duration.ofSeconds(1));
    StorageOverview settled = storage.settle();
    assertThat(settled.groups())
        .isNotEmpty()
        .allSatisfy(group -> {
          assertThat(group.members()).hasSize(3);
          assertThat(group.members().stream().map(storage.zones::get).distinct()).hasSize(zones);
        });
  }
}
