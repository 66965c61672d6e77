package dev.rangefence.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
}
