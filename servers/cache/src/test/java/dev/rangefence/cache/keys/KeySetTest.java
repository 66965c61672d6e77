package dev.rangefence.cache.keys;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class KeySetTest {
  @Test
  void atEachStepOfItsGrowthItHasEveryKeyAndCanBeHandedOver() {
    Tenure tenure = new KeySetRacesTest.Serving(1, 1, () -> 1, 0);
    KeySet set = new KeySet(Interval.ALL, tenure);
    set.complete();
    int[] hashes = new SplittableRandom(1).ints(2000).toArray();

    for (int count = 1; count <= hashes.length; count++) {
      assertThat(set.rulesOut(0, hashes[count - 1], 1)).isTrue();
      set.add(hashes[count - 1]);

      assertThat(Arrays.stream(hashes, 0, count).anyMatch(hash -> set.rulesOut(0, hash, 1)))
          .isFalse();
      assertThat(KeySet.isTable(set.export())).isTrue();
    }
  }
}
