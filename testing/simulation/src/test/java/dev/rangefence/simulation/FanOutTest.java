package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Read leases where each link carries about four keys a second, as in a large cluster. */
class FanOutTest {
  @Test
  void quietLinksKeepTheirLeasesWithNoMessagesOfTheirOwn() throws IOException {
    try (Fleet fleet =
        new Fleet(new Fleet.Shape(10, 16, 5000, 100, 8, 17_600, ofMillis(3000)), 1)) {
      fleet.runFor(ofSeconds(40));
      Fleet.Figures figures = fleet.runFor(ofSeconds(20));

      assertThat(figures.localShare()).isGreaterThan(0.3);
      assertThat(figures.messagesPerQuery()).isLessThan(14);
    }
  }
}
