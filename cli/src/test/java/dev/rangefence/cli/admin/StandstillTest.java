package dev.rangefence.cli.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.Reconciliation;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandstillTest {
  private static final List<Interval> THIRDS = Interval.ALL.divide(3);

  private final Standstill standstill = new Standstill();

  @Test
  void aGroupThatFallsSilentLateGetsTheWholePatience() {
    assertThat(hasLasted(0, 1)).isFalse();
    assertThat(hasLasted(24, 2)).isFalse();
    assertThat(hasLasted(26, 2)).isFalse();
    assertThat(hasLasted(28, 1)).isFalse();
    assertThat(hasLasted(50, 1)).isTrue();
    assertThat(hasLasted(51, 2)).isFalse();
  }

  private boolean hasLasted(int second, int thirdsMissing) {
    var state =
        new Reconciliation(false, THIRDS.subList(0, thirdsMissing), List.of("silent"), List.of());
    return standstill.hasLasted(state, SECONDS.toNanos(second));
  }
}
