package dev.rangefence.client.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SpansTest {
  @Property(tries = 5000)
  void anAnswerNeedsConfirmingIfAndOnlyIfItMayHaveEndedBeforeAnotherGroupsBegan(
      @ForAll @IntRange(max = 7) int size, @ForAll Random random) {
    long[] from = random.longs(size, -10, 10).toArray();
    long[] until = random.longs(size, 0, 15).toArray();
    long[] group = random.longs(size, Spans.ALONE, 3).toArray();
    Spans spans = new Spans(size);
    for (int i = 0; i < size; i++) {
      spans.set(i, from[i], until[i], group[i]);
    }

    boolean proven = spans.review();

    for (int i = 0; i < size; i++) {
      boolean doubtful = false;
      for (int j = 0; j < size; j++) {
        boolean together = i == j || (group[i] == group[j] && group[i] != Spans.ALONE);
        doubtful |= !together && until[i] < from[j];
      }
      assertThat(spans.needsConfirming(i)).isEqualTo(doubtful);
    }
    assertThat(proven).isEqualTo(IntStream.range(0, size).noneMatch(spans::needsConfirming));
  }
}
