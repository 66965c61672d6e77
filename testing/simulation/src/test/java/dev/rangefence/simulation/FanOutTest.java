package dev.rangefence.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.simulation.Fleet.Figures;
import dev.rangefence.simulation.Fleet.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Read leases where each link carries a few keys a second, as in a large cluster. */
class FanOutTest {
  /** What a cache server of two small cores handled, with a network in software. */
  private static final int MESSAGES_PER_SECOND = 17_600;

  @Test
  void quietLinksKeepTheirLeasesWithNoMessagesOfTheirOwn() throws IOException {
    Shape shape = new Shape(10, 16, 5000, 100, 8, MESSAGES_PER_SECOND, ofSeconds(3));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(40));
      Figures figures = fleet.runFor(ofSeconds(20));

      assertThat(figures.localShare()).isGreaterThan(0.3);
      assertThat(figures.messagesPerQuery()).isLessThan(9);
      assertThat(figures.leaseMessagesPerQuery()).isLessThan(0.5);
      assertThat(figures.otherMessagesPerQuery()).isLessThan(6);
      assertThat(figures.messagesPerQuery() + figures.otherMessagesPerQuery()).isLessThan(14);
    }
  }

  @Test
  void leasesRelieveTheOwnerOfAKeyThatAllClientsTurnToAtOnce() throws IOException {
    Shape shape = new Shape(300, 2, 1000, 10, 1, MESSAGES_PER_SECOND / 2, ofDays(1));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(4));
      fleet.turnToOneKey(24);
      Figures figures = fleet.runFor(ofMillis(500));

      assertThat(figures.p99Millis()).isLessThan(100);
    }
  }

  @Test
  @ExpectedToFail(
      value = "two servers are too few to share such a crowd, and are swamped after each write",
      withExceptions = AssertionError.class)
  void leasesRelieveTheOwnerOfACrowdsKeyThatIsWrittenOnceASecond() throws IOException {
    Shape shape = new Shape(300, 2, 1000, 10, 1, MESSAGES_PER_SECOND / 2, ofDays(1));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(4));
      fleet.turnToOneKey(48);
      fleet.keepWritingThatKey(ofSeconds(1));
      Figures figures = fleet.runFor(ofSeconds(2));

      assertThat(figures.p99Millis()).isLessThan(100);
    }
  }

  /** Recalling all 300 itself would take this owner a sixth of its time, in stalls of 27 ms. */
  @Test
  void aCrowdReadsAKeyThatKeepsChangingWithin25Ms() throws IOException {
    Shape shape = new Shape(300, 2, 1000, 10, 1, 22_000, ofDays(1));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(4));
      fleet.turnToOneKey(38);
      fleet.keepWritingThatKey(ofMillis(166));

      Figures figures = fleet.runFor(ofSeconds(2));

      assertThat(figures.p99Millis()).isLessThan(25);
      assertThat(figures.writeP99Millis()).isLessThan(130);
    }
  }

  /** The key is nearly twice what one server can answer. Without repeaters, the p99 is 500 ms. */
  @ParameterizedTest
  @ValueSource(ints = {3, 166, 1000})
  void repeatersCarryACrowdsKeyHoweverOftenItIsWritten(int writePauseMillis) throws IOException {
    Shape shape = new Shape(300, 8, 1000, 10, 1, MESSAGES_PER_SECOND / 2, ofDays(1));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(1));
      fleet.turnToOneKey(24);
      fleet.keepWritingThatKey(ofMillis(writePauseMillis));

      assertThat(fleet.runFor(ofSeconds(1)).p99Millis()).as("the onset").isLessThan(150);
      Figures figures = fleet.runFor(ofMillis(1200));
      assertThat(figures.p99Millis()).isLessThan(40);
      assertThat(figures.writeP99Millis()).isLessThan(80);
    }
  }

  @Test
  void aQuietCrowdReadsItsCopiesAndDoesNotStallWhenItsKeyMovesOrIsWritten() throws IOException {
    Shape shape = new Shape(300, 8, 1000, 10, 1, MESSAGES_PER_SECOND / 2, ofDays(1));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(1));
      fleet.turnToOneKey(24);
      fleet.runFor(ofSeconds(2));
      assertThat(fleet.runFor(ofSeconds(1)).localShare()).isGreaterThan(0.7);

      fleet.moveThatKey();
      assertThat(fleet.runFor(ofSeconds(3)).p99Millis()).isLessThan(25);
      fleet.keepWritingThatKey(ofDays(1));
      Figures figures = fleet.runFor(ofMillis(500));
      assertThat(figures.p99Millis()).isLessThan(40);
      assertThat(figures.writeP99Millis()).isLessThan(50);
    }
  }

  /** Unleased, the key is over three times what its owner can answer. */
  @Test
  void anOwnerThatNeedsItsLeasesGetsThemBackAfterAStall() throws IOException {
    Shape shape = new Shape(300, 4, 1000, 10, 1, MESSAGES_PER_SECOND / 4, ofDays(1));
    try (Fleet fleet = new Fleet(shape, 1)) {
      fleet.runFor(ofSeconds(4));
      fleet.turnToOneKey(24);
      fleet.runFor(ofSeconds(3));
      fleet.stallOwnerOfThatKey(ofSeconds(1));
      fleet.runFor(ofSeconds(5));
      Figures figures = fleet.runFor(ofSeconds(2));

      assertThat(figures.localShare()).isGreaterThan(0.7);
      assertThat(figures.p99Millis()).isLessThan(300);
    }
  }

  /**
   * The servers are 70% busy. Hedged reads alone would keep the queue up for good, and so would the
   * further rounds of the queries whose keys change while they wait.
   */
  @Test
  @ExpectedToFail(
      value = "after about one stall in eight, further rounds and pauses keep the queue up for 1 s",
      withExceptions = AssertionError.class)
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void theQueueAfterAStallDrainsThoughKeysKeepChanging() throws IOException {
    for (long seed = 1; seed <= 40; seed++) {
      assertThat(twoSecondsAfterAStall(seed).getFirst()).matches(FanOutTest::showsNoQueue);
    }
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void theQueueAfterAStallMostlyDrainsAtOnceAndNeverLasts() throws IOException {
    List<Figures> firstSeconds = new ArrayList<>();
    for (long seed = 1; seed <= 5; seed++) {
      List<Figures> seconds = twoSecondsAfterAStall(seed);
      firstSeconds.add(seconds.getFirst());
      assertThat(seconds.getLast().p50Millis()).as("seed " + seed).isLessThan(10);
    }
    assertThat(firstSeconds).filteredOn(FanOutTest::showsNoQueue).hasSizeGreaterThanOrEqualTo(3);
  }

  private static boolean showsNoQueue(Figures figures) {
    return figures.p50Millis() < 10 && figures.p99Millis() < 150;
  }

  private static List<Figures> twoSecondsAfterAStall(long seed) throws IOException {
    Shape shape = new Shape(300, 2, 1000, 0, 1, MESSAGES_PER_SECOND, ofDays(1));
    try (Fleet fleet = new Fleet(shape, seed)) {
      fleet.runFor(ofSeconds(2));
      fleet.readRewrittenKeys(16, 400);
      fleet.runFor(ofSeconds(1));
      fleet.stallOwnerOfThatKey(ofMillis(50));
      return List.of(fleet.runFor(ofSeconds(1)), fleet.runFor(ofSeconds(1)));
    }
  }

  /**
   * Gives the figures for a large fleet in five minutes and 5 GB of heap. The first 10 s fill the
   * clients.
   */
  @Test
  @EnabledIfSystemProperty(named = "fleet.seed", matches = "[0-9]+")
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void sixHundredClientsOnAHundredServers() throws IOException {
    Shape shape = new Shape(600, 100, 100_000, 500, 50, MESSAGES_PER_SECOND, ofMillis(500));
    try (Fleet fleet = new Fleet(shape, Long.getLong("fleet.seed"));
        AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
      fleet.runFor(ofSeconds(5));
      for (int step = 0; step < 5; step++) {
        Figures figures = fleet.runFor(ofSeconds(5));
        System.out.println(figures);

        softly.assertThat(figures.localShare()).isGreaterThan(0.3);
        if (step > 0) {
          softly.assertThat(figures.p99Millis()).isLessThan(100);
        }
      }
    }
  }
}
