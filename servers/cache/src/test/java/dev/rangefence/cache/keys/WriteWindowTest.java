package dev.rangefence.cache.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

final class WriteWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int COST = 1000;

  private record Out(WriteWindow.Sent sent, long tookNanos) {}

  private final WriteWindow window = new WriteWindow(0);
  private final Queue<Out> out = new ArrayDeque<>();

  /** Keeps the window full for many writes, and returns how many it then holds. */
  private int flood(IntToLongFunction delayBehindWrites) {
    for (int i = 0; i < 100_000; i++) {
      while (!window.isFull()) {
        out.add(new Out(window.send(COST, 0), delayBehindWrites.applyAsLong(out.size())));
      }
      Out first = out.remove();
      window.ended(first.sent, first.tookNanos, true);
    }
    return out.size();
  }

  @Test
  void aFloodKeepsStorageBusyAndItsQueueShort() {
    assertThat(flood(ahead -> MILLISECOND * ahead / 4)).isBetween(200, 400);
    assertThat(flood(ahead -> MILLISECOND * ahead)).isBetween(50, 100);
    assertThat(flood(ahead -> MILLISECOND * ahead / 40)).isBetween(2000, 4000);
  }

  @Test
  void aDiskThatHasBecomeSlowIsNotTakenForAQueue() {
    window.ended(window.send(COST, 0), MILLISECOND, true);

    assertThat(flood(_ -> 300 * MILLISECOND)).isGreaterThan(2000);
  }
}
