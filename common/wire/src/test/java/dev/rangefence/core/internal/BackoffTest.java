package dev.rangefence.core.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff backoff = new Backoff(Duration.ofNanos(20), Duration.ofNanos(100));

  @Test
  void pausesDoubleUpToTheLongestAndStartAgainAfterASuccess() {
    assertThat(LongStream.generate(backoff::nextNanos).limit(5))
        .containsExactly(20L, 40L, 80L, 100L, 100L);
    backoff.reset();
    assertThat(backoff.nextNanos()).isEqualTo(20);
    assertThat(backoff.after(Integer.MAX_VALUE).nextNanos()).isEqualTo(100);
  }

  @Test
  void jitterTakesAtMostHalfOff() {
    SplittableRandom random = new SplittableRandom(1);
    assertThat(LongStream.generate(() -> backoff.nextNanos(random)).skip(3).limit(2000))
        .allMatch(nanos -> nanos >= 50 && nanos <= 100)
        .contains(50L, 100L);
  }
}
