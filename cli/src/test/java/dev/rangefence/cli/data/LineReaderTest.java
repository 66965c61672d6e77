package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  private static final String GOOD = "{\"key\": \"é\", \"value\": \"1\"}";

  private static List<Entry> read(byte[] file) throws IOException {
    LineReader reader = new LineReader("file", new ByteArrayInputStream(file), false);
    List<Entry> entries = new ArrayList<>();
    for (Entry entry = reader.next(); entry != null; entry = reader.next()) {
      entries.add(entry);
    }
    return entries;
  }

  @Property(tries = 200)
  void anyBytesSurviveAnExportAndAnImport(@ForAll byte[] key, @ForAll byte[] value)
      throws IOException {
    Line line = Line.of(Key.wrap(key), Bytes.wrap(value), new Version(1)).exported("id", 1, true);
    assertThat(read(new ObjectMapper().writeValueAsBytes(line)))
        .containsExactly(new Entry(Key.wrap(key), Bytes.wrap(value), 1, 1, new Version(1), "id"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\uFEFF" + GOOD, "\r\n" + GOOD + "\r\n\r\n", "{\"KEY\":\"é\",\"Value\":1}"})
  void aFileAsPeopleSaveItReadsAsACleanOne(String file) throws IOException {
    assertThat(read(file.getBytes(UTF_8)))
        .singleElement()
        .returns(Key.of("é"), Entry::key)
        .returns(Bytes.utf8("1"), Entry::value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"key\": \"k\", \"value\": hunter2}",
        "{\"key\": \"k\", \"value\": {\"hunter2\": 1",
        "{\"key\": {\"hunter2\": 1}, \"value\": \"v\"}",
        "{\"key\": \"k\", \"value\": \"hunter2\", \"ttl\": 5}",
        "{\"key\": \"k\", \"value\": \"hunter2\", \"value\": \"\"}",
        "{\"key\": \"k\", \"Key\": \"other\", \"value\": \"hunter2\"}",
        "{\"key\": \"k\", \"value\": {\"hunter2\": 1}, \"VALUE\": \"\"}",
        "\uFF0C{\"key\": \"k\", \"value\": \"hunter2\"}",
        "{\"key\": \"{rangefence-gateway:00000000-0000-3000-8000-000000000000}\", \"value\": 1}",
        "{\"key\": \"k\", \"value\": null}",
        "{\"key\": \"k\", \"value_base64\": \"hunter2!\"}",
        "{\"key\": \"k\", \"value\": \"\\ud800\"}",
        "{\"key\": \"k\", \"value\": \"hunter2",
        "null"
      })
  void aBadLineIsNamedButNotQuoted(String line) {
    assertThatThrownBy(() -> read((GOOD + "\n" + line).getBytes(UTF_8)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("file, line 2")
        .hasMessageNotContaining("hunter2");
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  @Test
  void gzipIsReadWholeOrRefused() throws IOException {
    byte[] member = gzip(GOOD + "\n");
    byte[] both = ArrayUtils.addAll(member, member);
    assertThat(read(both)).hasSize(2);

    List<byte[]> damaged = new ArrayList<>();
    for (int length = 2; length < both.length; length++) {
      if (length != member.length) {
        damaged.add(Arrays.copyOf(both, length));
      }
    }
    damaged.add(ArrayUtils.addAll(member, GOOD.getBytes(UTF_8)));
    both[member.length] ^= 1;
    damaged.add(both);
    assertThat(damaged)
        .allSatisfy(file -> assertThatThrownBy(() -> read(file)).hasMessageContaining("gzip"));
  }

  private static String marked(String mark) {
    return "{\"key\": \"k\", \"value\": \"v\", \"export\": \"" + mark + "\"}\n";
  }

  @Test
  void whatAFailedExportLeavesIsNotTakenForWhole() throws IOException {
    for (String left :
        List.of("", "\n", marked(Line.BEGIN), marked(Line.BEGIN) + marked(Line.WHOLE))) {
      assertThatThrownBy(() -> read(left.getBytes(UTF_8))).isInstanceOf(LineReader.Partial.class);
      assertThatThrownBy(() -> read(gzip(left))).isInstanceOf(LineReader.Partial.class);
    }
    assertThat(read((marked(Line.BEGIN) + marked(Line.END)).getBytes(UTF_8))).hasSize(2);
    assertThat(read(new ObjectMapper().writeValueAsBytes(Line.NO_KEYS))).isEmpty();
  }

  @Test
  void anExportThatLacksAnyOfItsLinesIsNotEither() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int number = 1; number <= 4; number++) {
      Line line = Line.of(Key.of("k" + number), Bytes.EMPTY, new Version(1));
      lines.add(
          new ObjectMapper().writeValueAsString(line.exported("id", number, number == 4)) + "\n");
    }
    String whole = String.join("", lines);
    assertThat(read((whole + GOOD + whole).getBytes(UTF_8))).hasSize(9);

    for (String lost :
        List.of(lines.getFirst(), lines.get(1), String.join("", lines.subList(0, 3)))) {
      assertThatThrownBy(() -> read(whole.replace(lost, "").getBytes(UTF_8)))
          .isInstanceOf(LineReader.Partial.class);
    }
    String middle = String.join("", lines.subList(1, 3));
    for (String file : List.of(middle, whole + middle)) {
      assertThatThrownBy(() -> read(file.getBytes(UTF_8))).isInstanceOf(LineReader.Partial.class);
    }
  }

  /** Release 0.3.0 did not count an export's keys in its last line. */
  @Test
  void anEarlierReleasesExportIsRefusedWithoutItsStart() throws IOException {
    assertThat(read((marked(Line.BEGIN) + marked(Line.END)).getBytes(UTF_8))).hasSize(2);
    assertThatThrownBy(() -> read(marked(Line.END).getBytes(UTF_8)))
        .hasMessageContaining("first lines");
    assertThatThrownBy(() -> read((GOOD + marked(Line.END)).getBytes(UTF_8)))
        .hasMessageContaining("first lines");
  }

  @Test
  void gzipMayEndInZerosButNotHaveThemInside() throws IOException {
    byte[] member = gzip(GOOD + "\n");
    byte[] padded = Arrays.copyOf(ArrayUtils.addAll(member, member), 1 << 17);

    assertThat(read(padded)).hasSize(2);
    assertThatThrownBy(() -> read(ArrayUtils.addAll(padded, member))).hasMessageContaining("gzip");
  }

  @Test
  void base64MayBeWrapped() throws IOException {
    assertThat(read("{\"key\": \"k\", \"value_base64\": \"YWJj\\r\\nZGVm\\n\"}".getBytes(UTF_8)))
        .singleElement()
        .returns(Bytes.utf8("abcdef"), Entry::value);
  }

  @Test
  void theBase64OfTheLargestValueMayBeWrapped() throws IOException {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    String wrapped =
        Base64.getMimeEncoder(60, "\r\n".getBytes(UTF_8))
            .encodeToString(value)
            .replace("\r\n", "\\r\\n");

    assertThat(read(("{\"key\": \"k\", \"value_base64\": \"" + wrapped + "\"}").getBytes(UTF_8)))
        .singleElement()
        .returns(value.length, entry -> entry.value().length());
  }

  @Test
  void filesWithByteOrderMarksMayBeJoined() throws IOException {
    String file = "\uFEFF{\"key\": \"k\", \"value\": \"\uFEFF\"}\r\n";

    assertThat(read(file.repeat(3).getBytes(UTF_8)))
        .hasSize(3)
        .allMatch(entry -> entry.value().equals(Bytes.utf8("\uFEFF")));
  }

  @Test
  void aValueThatIsJsonMayHaveFieldsThatDifferInCase() throws IOException {
    assertThat(read("{\"key\": \"k\", \"value\": {\"key\": 1, \"Key\": 2}}".getBytes(UTF_8)))
        .singleElement()
        .returns(Bytes.utf8("{\"key\":1,\"Key\":2}"), Entry::value);
  }

  @Test
  void anArrayIsNotJsonLines() {
    assertThatThrownBy(() -> read(("[" + GOOD + "]\n" + GOOD).getBytes(UTF_8)))
        .hasMessageContaining("line 1");
  }

  @Test
  void aValuePastTheLimitIsRefused() {
    String line = "{\"key\": \"k\", \"value\": \"" + "x".repeat(2 * Limits.MAX_VALUE_BYTES) + "\"}";
    assertThatThrownBy(() -> read(line.getBytes(UTF_8))).hasMessageContaining("16 MiB");
  }

  @Test
  void aRefusalOfAValueNamesItsCauseAndQuotesNothing() {
    Map.of(
            "{\"secret\": 1, \"secret\": 2}",
            "twice",
            "{\"secret\": NaN}",
            "NaN or Infinity",
            "[\"secret\", -Infinity]",
            "NaN or Infinity",
            "[".repeat(1100) + "]".repeat(1100),
            "nested",
            "[" + "1".repeat(1100) + "]",
            "digits",
            "{\"" + "secret".repeat(10_000) + "\": 1}",
            "name",
            "\"secret\", \"version\": \"0\"",
            "version 0",
            "\"secret\", \"version\": null",
            "version is null",
            "\"secret",
            "ends in the middle")
        .forEach((value, cause) ->
            assertThatThrownBy(
                    () -> read(("{\"key\": \"k\", \"value\": " + value + "}").getBytes(UTF_8)))
                .hasMessageContainingAll("line 1", cause)
                .hasMessageNotContaining("secret"));
  }

  @Test
  void aValueThatIsJsonKeepsItsOrderAndItsNumbers() throws IOException {
    String line =
        "{\"value\": {\"b\": [1e3, 0.10, 9007199254740993], \"a\": null}, \"key\": \"k\"}";
    assertThat(read(line.getBytes(UTF_8)))
        .containsExactly(
            new Entry(
                Key.of("k"),
                Bytes.utf8("{\"b\":[1e3,0.10,9007199254740993],\"a\":null}"),
                1,
                1,
                null,
                null));
  }
}
