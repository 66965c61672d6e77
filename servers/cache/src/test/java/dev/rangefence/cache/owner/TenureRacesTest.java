package dev.rangefence.cache.owner;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.Interval;
import dev.rangefence.testkit.Races;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The lease loop changes tenures and the lease while hits check them. */
final class TenureRacesTest {
  @Test
  void aTenureThatServesHasItsAge() {
    Races.explore(() -> {
      HeldTenure tenure = Races.shared(new HeldTenure(1, 1, () -> 1, Interval.ALL));
      Races.run(
          () -> tenure.guarded(Interval.ALL, 5),
          () ->
              require(
                  tenure.phaseAt(0) != Tenure.Phase.SERVING || tenure.guardedSinceNanos() == 5,
                  "its age is known"));
    });
  }

  @Test
  void aRevokedLeaseNeverShowsARenewalThatFollowed() {
    Races.explore(() -> {
      AtomicLong left = Races.shared(new AtomicLong());
      RevocableLease own = Races.shared(new RevocableLease(left::get));
      Races.run(
          () -> {
            own.revoke();
            left.set(1);
          },
          () -> require(!own.isValid(), "the fallback is over"));
    });
  }

  @Test
  void aLeaseNeverMixesTheClocksOfTwoRenewals() {
    Races.explore(() -> {
      HeldLease lease = Races.shared(new HeldLease(new Races.HeldLoop()));
      lease.extend(new HeldLease.Moment(-2_000_000_000L, 0), Duration.ofSeconds(1));
      Races.run(
          () -> lease.extend(new HeldLease.Moment(0, -2000), Duration.ofSeconds(1)),
          () -> require(lease.nanosLeft() <= 0, "each has run out by one clock"));
    });
  }
}
