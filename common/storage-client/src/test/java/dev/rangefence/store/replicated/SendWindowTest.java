package dev.rangefence.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Idle storage that is far away. */
class SendWindowTest {
  private static final int WRITE_BYTES = 4096;

  @Test
  void theWindowOpensThoughEveryReplyTakesOverAQuarterOfASecond() {
    assertThat(writesInFlight(280, 280)).isGreaterThan(100);
  }

  @Test
  void theWindowOpensThoughSomeRepliesTakeOverAQuarterOfASecond() {
    assertThat(writesInFlight(230, 260)).isGreaterThan(100);
  }

  @Test
  void theWindowClosesWellBeforeWritesWouldBeResent() {
    assertThat(writesInFlight(800, 800)).isLessThanOrEqualTo(4);
  }

  /** After 10,000 writes through a full window, of which one in 100 takes {@code rareMillis}. */
  private static int writesInFlight(int usualMillis, int rareMillis) {
    SendWindow window = new SendWindow(0);
    Queue<Long> open = new ArrayDeque<>();
    long nowNanos = 0;
    for (int write = 1; write <= 10_000; write++) {
      while (window.hasRoom()) {
        window.sent(WRITE_BYTES);
        open.add(nowNanos);
      }
      long sentNanos = open.remove();
      Duration took = Duration.ofMillis(write % 100 == 0 ? rareMillis : usualMillis);
      nowNanos = Math.max(nowNanos, sentNanos + took.toNanos());
      window.ended(WRITE_BYTES, sentNanos, nowNanos);
    }
    return open.size();
  }
}
