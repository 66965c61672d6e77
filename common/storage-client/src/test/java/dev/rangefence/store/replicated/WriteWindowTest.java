package dev.rangefence.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteWindowTest {
  private static final int BYTES = 32 << 10;

  private final WriteWindow window = new WriteWindow(0);
  private long nowNanos;

  /** Fills the window again and again, and returns how many writes the last round had. */
  private int writesPerRound(Duration latency) {
    int writes = 0;
    for (int round = 0; round < 100; round++) {
      for (writes = 0; window.hasRoom(); writes++) {
        window.sent(BYTES);
      }
      long sentNanos = nowNanos;
      nowNanos += latency.toNanos();
      for (int i = 0; i < writes; i++) {
        window.ended(BYTES, sentNanos, nowNanos);
      }
    }
    return writes;
  }

  @Test
  void aGroupThatIsSlowAtAnyLoadStillGetsSeveralWritesAtOnce() {
    assertThat(writesPerRound(Duration.ofMillis(5))).isEqualTo(64);
    assertThat(writesPerRound(Duration.ofMillis(300))).isEqualTo(8);
  }
}
