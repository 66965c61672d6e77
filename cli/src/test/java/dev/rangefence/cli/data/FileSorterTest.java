package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.load.Run;
import dev.rangefence.load.Scratch;
import dev.rangefence.load.SortedKeys;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

/** Stretches are of a few lines here, so that every file is cut in many places. */
class FileSorterTest {
  private static final String LINE = "{\"key\": \"%s\", \"value\": \"%s\"}\n";

  @AutoClose private Scratch scratch;
  private int readings;

  @BeforeEach
  void openScratch(@TempDir Path folder) throws IOException {
    scratch = new Scratch(folder);
  }

  /** The tag's part has more runs than are merged at once. */
  @ParameterizedTest
  @ValueSource(ints = {40, 100, 1000, 1 << 20})
  void eachKeyComesOnceAndInOrderWithTheValueOfItsLastLine(int stretchBytes) throws IOException {
    Random random = new Random(stretchBytes);
    Map<Key, String> expected = new TreeMap<>();
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < 3000; line++) {
      String key = (random.nextBoolean() ? "{tag}" : "") + random.nextInt(400);
      String value = line % 7 == 0 ? "" : line + "v".repeat(random.nextInt(30));
      expected.put(Key.of(key), value);
      text.append(LINE.formatted(key, value));
    }

    CheckedFile file = sort(text.toString().getBytes(UTF_8), stretchBytes);

    assertThat(readings).isOne();
    assertThat(file.entries()).isEqualTo(3000);
    assertThat(keysOf(file.runs())).containsExactlyElementsOf(expected.entrySet());
  }

  @Test
  void aFileHasOneNameAndTheSameKeysHoweverItIsLaidOutOrCut() throws IOException {
    String entry = "{\"key\": \"%d\", \"value\": [~{\"a\": 1},~{\"b\": 2}]}\n";
    String text = IntStream.range(0, 200).mapToObj(entry::formatted).collect(joining());
    String plain = text.replace("~", "");
    CheckedFile whole = sort(plain.getBytes(UTF_8), 1 << 20);

    for (byte[] form :
        List.of(
            plain.getBytes(UTF_8),
            text.replace('~', '\n').getBytes(UTF_8),
            plain.replace("\n", " ").getBytes(UTF_8),
            plain.replace("\n", "\r\n").getBytes(UTF_8),
            plain.replace("\n{\"key\": \"7", "\n\uFEFF{\"key\": \"7").getBytes(UTF_8),
            plain.getBytes(UTF_16),
            gzip(plain))) {
      CheckedFile cut = sort(form, 100);

      assertThat(cut.name()).isEqualTo(whole.name());
      assertThat(cut.hash()).isEqualTo(input(form).hash());
      assertThat(keysOf(cut.runs())).hasSize(200).isEqualTo(keysOf(whole.runs()));
    }
  }

  @Test
  @StdIo
  void aFileThatIsReadAgainIsCountedOnce(StdErr err) throws IOException {
    String text = LINE.repeat(50) + "{\"key\": \"k\", \"value\": [" + "\n{},".repeat(50) + "1]}";
    Progress progress = new Progress("sorted", 0);

    new FileSorter(scratch, (_, value) -> value, progress, 100)
        .sort(input(text.getBytes(UTF_8)), 0, false, 3);
    progress.finish();

    assertThat(readings).isEqualTo(2);
    assertThat(List.of(err.capturedLines()).getLast()).startsWith("sorted 51 keys");
  }

  @Test
  void aWrongLineIsNamedByItsNumberInTheWholeFile() {
    String text = LINE.repeat(70) + "{\"key\": \"k\"}\n" + LINE.repeat(30);

    assertThatThrownBy(() -> sort(text.getBytes(UTF_8), 100))
        .hasMessageContainingAll("keys, line 71:", "Nothing was written");
  }

  @Test
  void anExportIsJudgedByItsEndsThoughOtherThreadsParseThem() throws IOException {
    String line = "{\"key\": \"k\", \"value\": \"v\", \"version\": \"1\"%s}\n";
    String start = line.formatted(", \"export\": \"begin\"") + line.formatted("").repeat(48);
    String end = line.formatted(", \"export\": \"end\", \"keys\": 50");

    assertThat(sort((start + end).getBytes(UTF_8), 100).entries()).isEqualTo(50);
    assertThat(readings).isOne();
    assertThatThrownBy(() -> sort(start.getBytes(UTF_8), 100)).hasMessageContaining("cut short");
    assertThatThrownBy(() -> sort((start + end.replace("50", "51")).getBytes(UTF_8), 100))
        .hasMessageContaining("lacks 1 of its 51 lines");
  }

  @Test
  void gzipThatIsCutShortIsRefused() throws IOException {
    byte[] whole = gzip(LINE.repeat(100));

    assertThatThrownBy(() -> sort(Arrays.copyOf(whole, whole.length - 4), 100))
        .hasMessageContaining("cut short or damaged");
  }

  @Test
  void aFileThatChangesAfterItsCheckGivesTheKeysThatItHad() throws IOException {
    byte[] text = LINE.formatted("a", "1").getBytes(UTF_8);
    CheckedFile file = sort(text, 100);

    System.arraycopy(LINE.formatted("b", "2").getBytes(UTF_8), 0, text, 0, text.length);

    assertThat(keysOf(file.runs())).containsExactly(Map.entry(Key.of("a"), "1"));
  }

  @Test
  void twoFilesMayShareAKeyOnlyIfTheirLastLinesForItAgree() throws IOException {
    String old = LINE.formatted("k", "old").repeat(600);

    assertThat(keysOfFiles(old + LINE.formatted("k", "new"), old + LINE.formatted("k", "new")))
        .containsExactly(Map.entry(Key.of("k"), "new"));
    assertThatThrownBy(() -> keysOfFiles(old + LINE.formatted("k", "new"), old))
        .hasMessageContaining("two files give the key k different values");
  }

  private List<Map.Entry<Key, String>> keysOfFiles(String... texts) throws IOException {
    List<ImportFile> files = Arrays.stream(texts).map(it -> input(it.getBytes(UTF_8))).toList();
    List<CheckedFile> sorted = sorter(30).sort(files, Share.ALL);
    return keysOf(sorted.stream().flatMap(it -> it.runs().stream()).toList());
  }

  private CheckedFile sort(byte[] text, int stretchBytes) throws IOException {
    return sorter(stretchBytes).sort(input(text), 0, true, 3);
  }

  private FileSorter sorter(int stretchBytes) {
    return new FileSorter(scratch, (_, value) -> value, new Progress("sorted", 0), stretchBytes);
  }

  private ImportFile input(byte[] text) {
    ImportFile.Opener opener =
        () -> {
          readings++;
          return new ByteArrayInputStream(text);
        };
    return new ImportFile("keys", opener, false);
  }

  private static List<Map.Entry<Key, String>> keysOf(List<Run> runs) throws IOException {
    List<Map.Entry<Key, String>> given = new ArrayList<>();
    for (int part = 0; part < Run.PARTS.size(); part++) {
      int from = given.size();
      new SortedKeys(runs).give(part, (key, value) -> given.add(Map.entry(key, value.toUtf8())));
      for (Map.Entry<Key, String> entry : given.subList(from, given.size())) {
        assertThat(Run.PARTS.get(part).contains(entry.getKey().position())).isTrue();
      }
    }
    return given;
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
