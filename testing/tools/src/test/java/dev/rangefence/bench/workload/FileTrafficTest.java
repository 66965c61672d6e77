package dev.rangefence.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.check.Ledger;
import dev.rangefence.bench.check.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTrafficTest {
  @TempDir Path folder;

  @Test
  void keysTakeTurnsAtTheFilesAndTheirValuesAreStillChecked() throws IOException {
    Files.writeString(folder.resolve("a"), "a".repeat(100));
    Files.writeString(folder.resolve("b"), "b".repeat(300));
    Traffic traffic = trafficOf(folder);
    FreshnessCheck check = new FreshnessCheck(traffic, Share.ALL, Ledger.newFile());

    byte[] value = check.value(3, check.begin(3, false), 20_000);

    assertThat(traffic.loadedBytes(2)).isEqualTo(100);
    assertThat(value).hasSize(300).endsWith(new byte[] {'b', 'b', 'b'});
    assertThat(check.found(3, 0, ByteBuffer.wrap(value), 0)).isEqualTo(Verdict.FRESH);
    assertThat(check.found(1, 0, ByteBuffer.wrap(value), 0)).isEqualTo(Verdict.WRONG);
  }

  @Test
  void aFolderWithNoValuesIsRefused() {
    assertThatThrownBy(() -> trafficOf(folder)).hasMessageContaining("has no file");
    assertThatThrownBy(() -> trafficOf(folder.resolve("gone")))
        .hasMessageContaining("not a folder");
  }

  private static Traffic trafficOf(Path values) {
    Workload workload =
        Workload.named("catalog").orElseThrow().scaled(10, 20_000, 0.99, 0, 0, Workload.Rush.USUAL);
    return new TrafficSpec(workload, null, values, 1, Share.ALL, 1).build();
  }
}
