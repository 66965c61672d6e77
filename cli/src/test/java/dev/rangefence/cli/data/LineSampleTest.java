package dev.rangefence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LineSampleTest {
  private static final List<Key> EARLIER = marksOf(IntStream.range(0, 10_000));

  @Test
  void theOrderOfTheLinesMakesNoDifference() {
    assertThat(marksOf(IntStream.range(0, 10_000).map(i -> 9_999 - i)))
        .hasSize(64)
        .isEqualTo(EARLIER);
  }

  @Test
  void aFileIsKnownAgainIfItWasCutOrJoinedWithAnother() {
    assertThat(marksOf(IntStream.range(5_000, 10_000))).containsAnyElementsOf(EARLIER);
    assertThat(marksOf(IntStream.range(0, 30_000))).containsAnyElementsOf(EARLIER);
  }

  @Test
  void otherLinesHaveOtherMarks() {
    assertThat(marksOf(IntStream.range(10_000, 20_000))).doesNotContainAnyElementsOf(EARLIER);
  }

  @Test
  @ExpectedToFail(
      value = "only a sample of a file's lines is remembered",
      withExceptions = AssertionError.class)
  void oneOldLineAmongNewOnesIsKnown() {
    assertThat(marksOf(IntStream.range(9_999, 20_000))).containsAnyElementsOf(EARLIER);
  }

  private static List<Key> marksOf(IntStream numbers) {
    LineSample sample = new LineSample();
    numbers.forEach(i -> sample.add(new Entry(Key.of("k" + i), Bytes.EMPTY, i, i, null, null)));
    return sample.marks();
  }
}
