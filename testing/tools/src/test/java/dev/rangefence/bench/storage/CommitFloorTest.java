package dev.rangefence.bench.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CommitFloorTest {
  @Test
  void theFloorWritesEachValueToThreeDisks(@TempDir Path folder) throws IOException {
    WriteCost floor = new CommitFloor(folder).measure(100, 20_000, Duration.ofSeconds(1));

    assertThat(floor.diskKilobytes()).isGreaterThanOrEqualTo(60);
    assertThat(floor.cpuMillis()).isPositive();
    assertThat(floor.p99Millis()).isGreaterThanOrEqualTo(floor.p50Millis()).isPositive();
  }
}
