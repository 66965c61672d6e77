package dev.rangefence.cache.keys.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTest {
  private static final long MS = 1_000_000;

  private final Lag lag = new Lag(0);

  private void turns(int lengthMillis, int everyMillis) {
    for (long millis = 0; millis < 2000; millis += everyMillis) {
      lag.onTurnBegun(millis * MS);
      lag.onTurnEnded((millis + lengthMillis) * MS);
    }
  }

  @Test
  void turnsCountByTheirShareOfTheTime() {
    turns(100, 200);

    assertThat(lag.takeNanos(2000 * MS)).isEqualTo(50 * MS);
    assertThat(lag.takeNanos(4000 * MS)).isZero();
  }

  @Test
  void aBusyLoopWithShortTurnsHasNone() {
    turns(10, 10);

    assertThat(lag.takeNanos(2000 * MS)).isZero();
  }

  @Test
  void aLongStallCountsWhileItLastsAndItsTailOnlyALittle() {
    lag.onTurnBegun(0);
    assertThat(lag.takeNanos(2000 * MS)).isEqualTo(500 * MS);
    assertThat(lag.takeNanos(4000 * MS)).isEqualTo(500 * MS);

    lag.onTurnEnded(4040 * MS);

    assertThat(lag.takeNanos(6000 * MS)).isEqualTo(10 * MS);
  }
}
