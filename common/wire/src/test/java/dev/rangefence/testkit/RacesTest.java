package dev.rangefence.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.internal.Invariant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The harness finds a planted race, however the raced thread reports it. */
final class RacesTest {
  @Test
  void aBrokenInvariantOnARacedThreadFailsTheTest() {
    assertCaught(even -> Invariant.check(even, "the count is even"));
  }

  @Test
  void anExceptionOnARacedThreadFailsTheTest() {
    assertCaught(even -> Races.require(even, "the count is even"));
  }

  private static void assertCaught(Consumer<Boolean> check) {
    Runnable twoStepsWhereOneIsNeeded =
        () -> {
          AtomicInteger count = Races.shared(new AtomicInteger());
          Races.run(
              () -> {
                count.incrementAndGet();
                count.incrementAndGet();
              },
              () -> check.accept(count.get() % 2 == 0));
        };
    assertThatThrownBy(() -> Races.explore(twoStepsWhereOneIsNeeded))
        .hasStackTraceContaining("the count is even");
  }
}
