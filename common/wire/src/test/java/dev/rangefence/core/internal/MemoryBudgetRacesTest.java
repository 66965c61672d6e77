package dev.rangefence.core.internal;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class MemoryBudgetRacesTest {
  @Test
  void twoTakersNeverHoldMoreThanTheLimitAndARefusalCostsNothing() {
    Races.explore(() -> {
      MemoryBudget budget = Races.shared(new MemoryBudget(10));
      AtomicLong held = new AtomicLong();
      Runnable take = () -> held.addAndGet(budget.tryTake(6) ? 6 : 0);
      Races.run(take, take);
      require(held.get() == 6 && budget.freeBytes() == 4, "one has its bytes");
    });
  }
}
