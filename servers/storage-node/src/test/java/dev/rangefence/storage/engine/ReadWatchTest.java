package dev.rangefence.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ReadWatchTest {
  @Test
  void aReadHangsOnlyWhileItMakesNoProgress() {
    ReadWatch watch = new ReadWatch();
    try (ReadWatch.Read scan = watch.begin()) {
      for (int i = 0; i < 3; i++) {
        scan.advance();
        watch.look(ReadWatch.PATIENCE);
        assertThat(watch.isHanging()).isFalse();
      }
      watch.look(ReadWatch.PATIENCE);
      assertThat(watch.isHanging()).isTrue();
    }
    watch.look(ReadWatch.PATIENCE);
    assertThat(watch.isHanging()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "only one read that stands still counts",
      withExceptions = AssertionError.class)
  void aDiskOnWhichEveryReadTakesASecondIsNoticedWithinThirty() {
    ReadWatch watch = new ReadWatch();
    boolean noticed = false;
    for (int second = 0; second < 30; second++) {
      try (ReadWatch.Read _ = watch.begin()) {
        watch.look(Duration.ofMillis(500));
        watch.look(Duration.ofMillis(500));
        noticed |= watch.isHanging();
      }
    }
    assertThat(noticed).isTrue();
  }
}
