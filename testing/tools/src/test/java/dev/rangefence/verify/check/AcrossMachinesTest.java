package dev.rangefence.verify.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import dev.rangefence.verify.history.Timeframes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Three machines use one register, by clocks that are hours apart and run at different rates. */
class AcrossMachinesTest {
  private static final long MILLI = 1_000_000;
  private static final int STEPS = 600;

  private static final class Machine {
    final List<Operation> operations = new ArrayList<>();
    final long offsetNanos;
    final double rate;

    Machine(Random random, double drift) {
      offsetNanos = random.nextLong(-10_000_000 * MILLI, 10_000_000 * MILLI);
      rate = 1 + drift * (random.nextDouble() - 0.5);
    }

    void add(Kind kind, long write, long atMillis) {
      long start = offsetNanos + (long) (atMillis * MILLI * rate);
      operations.add(
          new Operation(
              "c",
              Story.KEY,
              kind,
              Operation.ALWAYS,
              write,
              Outcome.OK,
              write,
              start,
              start + MILLI / 4));
    }
  }

  /**
   * One operation a millisecond. Half-way, one machine reads what was current {@code staleMillis}
   * before.
   */
  private static List<History> run(long seed, double drift, int staleMillis) {
    Random random = new Random(seed);
    List<Machine> machines = Stream.generate(() -> new Machine(random, drift)).limit(3).toList();
    long[] latest = new long[STEPS + 1];
    for (int now = 1; now <= STEPS; now++) {
      boolean nearTheStaleRead = Math.abs(now - STEPS / 2) < 100;
      boolean write = now == 1 || random.nextInt(3) == 0;
      latest[now] = write ? now : latest[now - 1];
      // The reader of the stale value is idle around then, so that only the others can expose it.
      machines
          .get(random.nextInt(nearTheStaleRead ? 1 : 0, 3))
          .add(write ? Kind.PUT : Kind.READ, latest[now], now);
    }
    machines.getFirst().add(Kind.READ, latest[STEPS / 2 - staleMillis], STEPS / 2);
    machines.getFirst().add(Kind.AUDIT, latest[STEPS], STEPS + 1);
    return machines.stream().map(machine -> new History(machine.operations, List.of())).toList();
  }

  private static List<Verdict> check(List<History> histories, double drift) {
    return AcrossMachines.check(histories, new Timeframes(histories, drift));
  }

  @Property(tries = 200)
  void clocksThatDisagreeRaiseNoAlarm(@ForAll long seed) {
    assertThat(check(run(seed, 0.01, 0), 0.01)).allMatch(Verdict::ok);
    assertThat(check(run(seed, 1.5, 0), 1)).allMatch(Verdict::ok);
  }

  @Property(tries = 50)
  void aReadThatIsStaleOnlyAgainstAnotherMachinesWritesIsCaught(@ForAll long seed) {
    List<History> histories = run(seed, 0.01, 80);
    assertThat(check(histories, 0.01))
        .extracting(Verdict::ok)
        .containsExactly(true, false, true, true, false);
    assertThat(new Timeframes(histories, 0.01).medianBlurNanos()).isBetween(MILLI, 20 * MILLI);
  }

  @Property(tries = 50)
  void withoutDriftOneViewPlacesEveryOperationCloselyAndCatchesAStaleRead(@ForAll long seed) {
    Timeframes frames = new Timeframes(run(seed, 0, 0), 0);
    History all = frames.seenFrom(0);

    assertThat(frames.medianBlurNanos()).isBetween(MILLI, 10 * MILLI);
    assertThat(all.operations()).allMatch(one -> one.endNanos() - one.startNanos() <= 11 * MILLI);
    assertThat(new NothingStale().check(all).ok()).isTrue();
    assertThat(new NothingStale().check(new Timeframes(run(seed, 0, 80), 0).seenFrom(0)).ok())
        .isFalse();
  }

  @Test
  void aFileGivenTwiceIsRefused() {
    History one = run(1, 0, 0).getFirst();
    assertThatThrownBy(() -> new Timeframes(List.of(one, one), 0))
        .hasMessageContaining("given twice");
  }
}
