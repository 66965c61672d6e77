package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Plays a seeded story many times. */
final class Seeds {
  private Seeds() {}

  /** {@code story} says what a seed breaks, or gives null. */
  static void assertAllHold(int seeds, LongFunction<String> story) {
    assertThat(
            LongStream.rangeClosed(1, seeds)
                .parallel()
                .mapToObj(seed ->
                    Optional.ofNullable(story.apply(seed)).map(why -> "seed " + seed + ": " + why))
                .flatMap(Optional::stream))
        .isEmpty();
  }

  /**
   * Whether one of the seeds catches a planted bug. It tries one seed, then two, then four. Most
   * bugs are caught at once, and further threads would only play in vain on uncompiled classes.
   */
  static boolean anyCatches(LongStream seeds, LongPredicate catches) {
    long[] all = seeds.toArray();
    for (int from = 0; from < all.length; from += from + 1) {
      int to = Math.min(all.length, 2 * from + 1);
      if (Arrays.stream(all, from, to).parallel().anyMatch(catches)) {
        return true;
      }
    }
    return false;
  }
}
