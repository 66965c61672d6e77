package dev.rangefence.core.link;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Two links are welcomed at once, by servers of different clusters (I1). */
final class AffiliationRacesTest {
  @Test
  void aProcessJoinsOneClusterOnly() {
    Races.explore(() -> {
      Affiliation affiliation = Races.shared(new Affiliation());
      AtomicInteger joined = new AtomicInteger();
      Races.run(
          () -> joined.addAndGet(affiliation.join(new ClusterId(1, 1)) ? 1 : 0),
          () -> joined.addAndGet(affiliation.join(new ClusterId(2, 2)) ? 1 : 0));
      require(joined.get() == 1, "one link may open");
    });
  }
}
