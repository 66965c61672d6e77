package dev.rangefence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LastLinesTest {
  @TempDir private static Path scratch;

  /** The larger number gives many buckets. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2_000_000})
  void exactlyTheLastEntryOfEachKeyCounts(int expectedEntries) throws IOException {
    Random random = new Random(1);
    List<Entry> entries = new ArrayList<>();
    Map<Key, Entry> last = new HashMap<>();
    for (int number = 1; number <= 20_000; number++) {
      Entry entry =
          new Entry(Key.of("k" + random.nextInt(15_000)), Bytes.EMPTY, 1, number, null, null);
      entries.add(entry);
      last.put(entry.key(), entry);
    }
    LastLines lines = new LastLines(expectedEntries, scratch, entries::forEach);

    entries.removeIf(entry -> !lines.isLast(entry));
    assertThat(new HashSet<>(entries)).isEqualTo(new HashSet<>(last.values()));
  }
}
