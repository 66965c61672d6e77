package dev.rangefence.client.links;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RoundTripTest {
  private final RoundTrip trip = new RoundTrip(0);

  @Test
  void aPauseDoesNotCountHoweverManyRepliesItDelays() {
    trip.opened(2);
    for (int call = 0; call < 100; call++) {
      trip.replied(10 + call, 2000 + call);
    }

    assertThat(trip.nanos()).isEqualTo(2);
  }

  @Test
  void itRisesAfterThreeSlowRoundsAndFallsWithOneFastReply() {
    trip.opened(2);
    trip.replied(1000, 2000);
    trip.replied(2000, 3000);
    assertThat(trip.nanos()).isEqualTo(2);

    trip.replied(3000, 4000);
    assertThat(trip.nanos()).isEqualTo(1000);

    trip.replied(3998, 4001);
    assertThat(trip.nanos()).isEqualTo(3);
  }

  @Test
  void aLinkThatWasSlowToOpenCountsAsSlowFromItsFirstReply() {
    trip.opened(2000);
    trip.replied(2000, 3000);

    assertThat(trip.nanos()).isEqualTo(1000);
  }
}
