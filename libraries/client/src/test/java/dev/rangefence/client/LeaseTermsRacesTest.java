package dev.rangefence.client;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import org.junit.jupiter.api.Test;

/** The loop numbers new terms while hits look up theirs. */
final class LeaseTermsRacesTest {
  @Test
  void aNumberFindsItsOwnTermOrNoneWhileTheTableGrowsAndIsReused() {
    Races.explore(() -> {
      LeaseTerms terms = Races.shared(new LeaseTerms());
      LeaseTerm ended = new LeaseTerm(1, 1);
      LeaseTerm live = new LeaseTerm(1, 1);
      long ofEnded = terms.numberOf(ended);
      long ofLive = terms.numberOf(live);
      ended.end();
      Races.run(
          () -> {
            for (int i = 0; i < 4; i++) {
              terms.numberOf(new LeaseTerm(9, 9));
            }
          },
          () -> {
            LeaseTerm found = terms.get(ofEnded);
            require(found == null || found.hasEnded(), "an ended term does not come back");
            require(live.equals(terms.get(ofLive)), "a live term is found");
          });
    });
  }
}
