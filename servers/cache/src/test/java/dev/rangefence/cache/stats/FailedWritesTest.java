package dev.rangefence.cache.stats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.protocol.CacheStats.Count;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailedWritesTest {
  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final FailedWrites failed = new FailedWrites(count -> counts.getOrDefault(count, 0L));

  @Test
  void overOneInAThousandShowAtOnceAndForAMinute() {
    counts.put(Count.WRITES, 2000L);
    counts.put(Count.REFUSED_WRITES, 2L);
    assertThat(failed.problem()).isEmpty();

    counts.put(Count.UNKNOWN_WRITES, 1L);
    for (int seconds = 0; seconds < 60; seconds += 5) {
      assertThat(failed.problem())
          .hasValue("of 2000 in the last minute, 2 were refused, 0 stalled and 1 ended unknown");
      failed.sample();
    }
    assertThat(failed.problem()).isEmpty();
  }
}
