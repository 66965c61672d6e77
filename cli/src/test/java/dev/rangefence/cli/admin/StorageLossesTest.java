package dev.rangefence.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageLossesTest {
  @Test
  void notEvenAYesGivesUpEveryKey() {
    StorageLosses losses = new StorageLosses(null, true, () -> true);

    assertThatThrownBy(() -> losses.requireConsent(List.of(Interval.ALL)))
        .hasMessageContaining("no storage group answers");

    assertThat(losses.hasAsked()).isFalse();
  }
}
