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

    assertThatThrownBy(() -> losses.requireConsent(withoutAnyGroup("nodes are down")))
        .hasMessageContaining("no storage group answers");

    assertThat(losses.hasAsked()).isFalse();
  }

  @Test
  void aYesMayGiveUpEveryKeyIfTheClusterMayNeverHaveHadAny() {
    StorageLosses losses = new StorageLosses(null, true, () -> true);

    losses.requireConsent(withoutAnyGroup(Reconciliation.MAY_BE_NEW));

    assertThat(losses.hasAsked()).isTrue();
  }

  @Test
  void aDisputeEndsOnlyAfterAYesOfItsOwn() {
    Reconciliation state =
        new Reconciliation(false, List.of(), List.of(Reconciliation.DISPUTED), List.of());
    StorageLosses agreeing = new StorageLosses(null, true, () -> true);

    assertThatThrownBy(() -> new StorageLosses(null, true, () -> false).askAboutDispute(state))
        .hasMessageContaining("no write was given up");
    assertThat(agreeing.askAboutDispute(state)).isTrue();
    assertThat(agreeing.askAboutDispute(state)).isFalse();
  }

  private static Reconciliation withoutAnyGroup(String doubt) {
    return new Reconciliation(false, List.of(Interval.ALL), List.of(doubt), List.of());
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
