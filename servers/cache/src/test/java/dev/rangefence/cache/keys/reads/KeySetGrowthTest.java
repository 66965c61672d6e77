package dev.rangefence.cache.keys.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KeySetGrowthTest {
  @Test
  @SuppressWarnings("NullAway") // A set only hands its tenure back.
  void aTableThatAnExportHasInHandNeverBecomesTooFullToSend() {
    KeySet set = new KeySet(Interval.ALL, null);
    set.complete();
    List<int[]> inHand = new ArrayList<>();

    for (int hash = 1; hash <= 100; hash++) {
      inHand.add(set.completeTable());
      set.add(hash);
      assertThat(KeySet.lacks(set.completeTable(), hash)).isFalse();
    }

    assertThat(inHand).allMatch(KeySet::isTable);
  }
}
