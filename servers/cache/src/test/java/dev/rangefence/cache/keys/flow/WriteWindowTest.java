package dev.rangefence.cache.keys.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int COST = 1000;

  private record Out(WriteWindow.Sent sent, long tookNanos) {}

  private long nowNanos;
  private int servers = 1;
  private final WriteWindow window =
      new WriteWindow(0, () -> nowNanos / MILLISECOND, () -> servers);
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

  /** Storage holds 20 ms of writes, and the 41 of its budget. */
  @Test
  void aFloodKeepsStorageBusyAndItsQueueShort() {
    assertThat(flood(ahead -> MILLISECOND * ahead / 4)).isBetween(110, 130);
    assertThat(flood(ahead -> MILLISECOND * ahead)).isBetween(55, 65);
    assertThat(flood(ahead -> MILLISECOND * ahead / 40)).isBetween(800, 900);
  }

  @ParameterizedTest
  @CsvSource({"1, 41", "4, 11", "20, 3", "100, 1"})
  void aFloodSendsOnlyItsServersShareOfTheBudgetUntilStorageHasAnswered(int fleet, int writes) {
    servers = fleet;
    while (!window.isFull()) {
      out.add(new Out(window.send(COST, 0), 0));
    }

    assertThat(out).hasSize(writes);
  }

  @Test
  void theOnlyWriterOfALargeFleetGetsAllOfStorage() {
    servers = 100;

    assertThat(flood(ahead -> MILLISECOND * ahead / 40)).isBetween(750, 850);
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

  /** Each write takes 600 ms and is followed at once by the next, and others wait in vain. */
  private int surplus(int rounds) {
    for (int round = 0; round < rounds; round++) {
      nowNanos += 600 * MILLISECOND;
      for (int left = out.size(); left > 0; left--) {
        window.withdraw(window.await(0, COST, loop, () -> {}));
        window.ended(out.remove().sent, 600 * MILLISECOND, true);
        fill();
      }
    }
    return out.size();
  }

  private void fill() {
    while (!window.isFull()) {
      out.add(new Out(window.send(COST, nowNanos), 0));
    }
  }

  /** Has the window know storage as quick, and be full of writes that are no samples. */
  private void crowd() {
    fill();
    window.ended(window.send(COST, nowNanos), MILLISECOND, true);
    for (int left = out.size(); left > 0; left--) {
      window.ended(out.remove().sent, MILLISECOND, true);
    }
    fill();
  }

  @Test
  void aSurplusClosesItFurtherOnlyWhileThatMayHelp() {
    servers = 20;
    crowd();

    assertThat(surplus(3)).isLessThan(5);
    assertThat(surplus(3)).as("nearly 2 s later").isLessThan(5);
    assertThat(surplus(26)).isGreaterThan(30);
  }

  @Test
  void aSurplusTakesBackWhatQuickAnswersHadEarned() {
    assertThat(flood(ahead -> MILLISECOND * ahead / 40)).isGreaterThan(800);
    crowd();

    assertThat(surplus(8)).isBetween(41, 55);
  }

  @Test
  void writesThatFailGiveTheirRoomBack() {
    servers = 100;
    for (int i = 0; i < 1000; i++) {
      WriteWindow.Sent sent = window.send(COST, nowNanos);
      assertThat(window.isFull()).isTrue();
      nowNanos += 5000 * MILLISECOND;
      window.ended(sent, 5000 * MILLISECOND, false);
      assertThat(window.isFull()).isFalse();
    }

    assertThat(flood(ahead -> MILLISECOND * ahead / 40)).isGreaterThan(750);
  }

  @Test
  void aSurplusDoesNotCloseItBelowItsShare() {
    assertThat(slowRounds(6, COST, true)).isBetween(41, 50);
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
