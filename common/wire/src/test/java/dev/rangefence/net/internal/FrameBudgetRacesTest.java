package dev.rangefence.net.internal;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import org.junit.jupiter.api.Test;

/** Links of several loops draw on one budget. */
final class FrameBudgetRacesTest {
  @Test
  void twoUsersNeverHoldMoreThanThePool() {
    Races.explore(() -> {
      FrameBudget.Pool pool = Races.shared(new FrameBudget.Pool(100));
      boolean[] took = new boolean[2];
      Races.run(
          () -> took[0] = pool.shareOf("a").tryTake(60),
          () -> took[1] = pool.shareOf("b").tryTake(60));
      require(!(took[0] && took[1]), "only one frame fits");
      require(
          pool.tryTake(took[0] || took[1] ? 40 : 100) && !pool.tryTake(1),
          "a refusal keeps nothing");
    });
  }
}
