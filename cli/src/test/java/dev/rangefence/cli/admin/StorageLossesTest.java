package dev.rangefence.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.Reconciliation;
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

  /** With no storage to tell, any attempt to give keys up throws. */
  @Test
  void aGroupThatReturnsWhileTheQuestionIsOpenIsNotGivenUp() {
    StorageLosses losses = new StorageLosses(null, true, () -> true);
    List<Interval> half = List.of(Interval.ALL.divide(2).getFirst());

    assertThat(losses.settle(new Reconciliation(false, half, List.of(), List.of()))).isFalse();
    assertThat(losses.settle(new Reconciliation(true, List.of(), List.of(), List.of()))).isTrue();

    assertThat(losses.hasAsked()).isTrue();
    assertThat(losses.summary()).isEmpty();
  }
}
