package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopDemandTest {
  private final LoopDemand demand = new LoopDemand(4);

  private int after(int reviews, double busyCores) {
    int loops = 0;
    for (int i = 0; i < reviews; i++) {
      loops = demand.review(busyCores);
    }
    return loops;
  }

  @Test
  void aLightLoadAndItsBurstsKeepOneLoop() {
    for (int i = 0; i < 20; i++) {
      assertThat(after(3, 0.45)).isEqualTo(1);
      assertThat(after(1, 1.0)).isEqualTo(1);
    }
  }

  @Test
  void aFloodDoublesTheLoopsUpToTheLimit() {
    assertThat(after(2, 1.0)).isEqualTo(2);
    assertThat(after(2, 2.0)).isEqualTo(4);
    assertThat(after(2, 4.0)).isEqualTo(4);
  }

  @Test
  void aLoopGoesOnlyOnceTheLoadHasClearlyFallen() {
    assertThat(after(2, 0.55)).isEqualTo(2);
    assertThat(after(100, 0.4)).isEqualTo(2);
    assertThat(after(9, 0.1)).isEqualTo(2);
    assertThat(after(1, 0.1)).isEqualTo(1);
    assertThat(after(100, 0)).isEqualTo(1);
  }
}
