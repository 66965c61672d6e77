package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FrameBudgetTest {
  private final FrameBudget.Pool pool = new FrameBudget.Pool(6400);

  /** Takes all that it can, each time as if on a new link. */
  private int hoard(String user) {
    int held = 0;
    while (pool.shareOf(user).tryTake(1)) {
      held++;
    }
    return held;
  }

  @Test
  void eachHoarderLeavesAQuarterOfWhatItFound() {
    assertThat(List.of(hoard("first"), hoard("second"), hoard("third")))
        .containsExactly(4800, 1200, 300);
    assertThat(pool.tryTake(101)).isFalse();

    pool.shareOf("second").release(1200);
    pool.shareOf("third").release(300);
    pool.shareOf("first").release(4800);
    assertThat(hoard("second")).isEqualTo(4800);
  }
}
