package dev.rangefence.cache.owner;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.testkit.Races;
import org.junit.jupiter.api.Test;

/** The lease loop starts fallbacks anew while a write's resend asks whether one could begin. */
final class FallbacksRacesTest {
  private static final Interval RANGE = new Interval(0, 100);
  private static final HolderId SELF = new HolderId(1);

  @Test
  void aRangeThatMayFallBackIsListedThroughoutAChangeOfItsAttempt() {
    Races.explore(() -> {
      Fallbacks fallbacks =
          Races.shared(new Fallbacks(new Races.HeldLoop(), null, new Tenures(), () -> null));
      Grant grant = new Grant(new Deed(RANGE, new Token(1)), 1, 1, true);
      HeldRange range = HeldRange.offered(grant, 0);
      fallbacks.takeBack(range, SELF);
      Races.run(
          () -> fallbacks.take(range, new Guard(new Token(2), SELF)),
          () -> require(fallbacks.rangeAt(50) != null, "the resend keeps its key marked"));
    });
  }
}
