package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.function.LongFunction;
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
}
