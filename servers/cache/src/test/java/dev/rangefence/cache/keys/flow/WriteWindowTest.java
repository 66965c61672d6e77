package dev.rangefence.cache.keys.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

final class WriteWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int COST = 1000;

  private record Out(WriteWindow.Sent sent, long tookNanos) {}

  private long nowNanos;
  private final WriteWindow window = new WriteWindow(0, () -> nowNanos / MILLISECOND);
  private final Queue<Out> out = new ArrayDeque<>();
  private final Loop loop = new SimWorld(1).process("cache-1", Role.CACHE).loop();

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
  void aFloodSendsLittleUntilStorageHasAnswered() {
    while (!window.isFull()) {
      out.add(new Out(window.send(COST, 0), 0));
    }

    assertThat(out).hasSizeBetween(2, 8);
  }

  /** After a first quick round, each takes 600 ms. Returns how many writes the last one held. */
  private int slowRounds(int rounds, int cost, boolean refusing) {
    for (int round = 0; round < rounds; round++) {
      long tookNanos = (nowNanos == 0 ? 1 : 600) * MILLISECOND;
      out.clear();
      while (!window.isFull()) {
        out.add(new Out(window.send(cost, nowNanos), tookNanos));
      }
      out.add(new Out(window.send(cost, nowNanos), tookNanos));
      if (refusing) {
        window.withdraw(window.await(0, cost, loop, () -> {}));
      }
      nowNanos += tookNanos;
      out.forEach(each -> window.ended(each.sent, each.tookNanos, true));
    }
    return out.size();
  }

  @Test
  void aDelayThatOthersCauseLeavesRoomForAFewLargeWrites() {
    assertThat(slowRounds(20, 20_000, false)).isBetween(20, 40);
  }

  @Test
  void aSurplusClosesItFurtherOnlyWhileThatMayHelp() {
    assertThat(slowRounds(3, COST, true)).isLessThan(5);
    assertThat(slowRounds(3, COST, true)).as("nearly 2 s later").isLessThan(5);
    assertThat(slowRounds(26, COST, true)).isGreaterThan(30);
  }

  @Test
  void fastStorageThatIsFarAwayGetsAllTheWritesThatItCanCommit() {
    assertThat(flood(ahead -> MILLISECOND * Math.max(50, ahead / 40))).isBetween(2000, 4000);
  }

  @Test
  void aDiskThatHasBecomeSlowIsNotTakenForAQueue() {
    window.ended(window.send(COST, 0), MILLISECOND, true);

    assertThat(flood(_ -> 300 * MILLISECOND)).isGreaterThan(2000);
  }
}
