package dev.rangefence.launcher.roles;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
  private long nowNanos;
  private final DiskProbe probe = new DiskProbe(() -> nowNanos);

  @Test
  void aDiskIsNamedOnlyWhileMostOfItsWritesAreSlow() {
    write(5, 400);
    assertThat(probe.problem()).isEmpty();

    write(1, 400);
    assertThat(probe.problem()).get().asString().contains("400 ms");

    write(5, 2);
    assertThat(probe.problem()).isEmpty();
  }

  @Test
  void aWriteThatHangsIsNamedBeforeItEnds() {
    probe.time(() -> {
      nowNanos += TimeUnit.SECONDS.toNanos(4);
      assertThat(probe.problem()).get().asString().contains("4000 ms");
    });
  }

  private void write(int times, long millis) {
    for (int i = 0; i < times; i++) {
      probe.time(() -> nowNanos += TimeUnit.MILLISECONDS.toNanos(millis));
    }
  }
}
