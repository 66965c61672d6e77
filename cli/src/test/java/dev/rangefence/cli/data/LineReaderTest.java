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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  private static final String GOOD = "{\"key\": \"é\", \"value\": \"1\"}";

  private static List<Entry> read(byte[] file) throws IOException {
    LineReader reader = new LineReader("file", new ByteArrayInputStream(file));
    List<Entry> entries = new ArrayList<>();
    for (Entry entry = reader.next(); entry != null; entry = reader.next()) {
      entries.add(entry);
    }
    return entries;
  }

  @Property(tries = 200)
  void anyBytesSurviveAnExportAndAnImport(@ForAll byte[] key, @ForAll byte[] value)
      throws IOException {
    Line line = Line.of(Key.wrap(key), Bytes.wrap(value), new Version(1));
    assertThat(read(new ObjectMapper().writeValueAsBytes(line)))
        .containsExactly(new Entry(Key.wrap(key), Bytes.wrap(value), 1));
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

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void base64MayBeWrappedUpToTheLargestValue(String lineBreak) throws IOException {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(value);
    String wrapped = Base64.getMimeEncoder(64, lineBreak.getBytes(UTF_8)).encodeToString(value);
    Map<String, String> line = Map.of("key_base64", "aw==" + lineBreak, "value_base64", wrapped);

    assertThat(read(new ObjectMapper().writeValueAsBytes(line)))
        .containsExactly(new Entry(Key.of("k"), Bytes.wrap(value), 1));
  }

  @Test
  void gzipIsReadOnlyIfEveryMemberIsWholeAndNothingFollows() throws IOException {
    byte[] member = gzip(GOOD + "\n");
    byte[] both = concat(member, member);
    assertThat(read(both)).hasSize(2);

    List<byte[]> broken = new ArrayList<>(List.of(concat(both, GOOD.getBytes(UTF_8))));
    for (int at = member.length + 1; at < both.length; at++) {
      broken.add(Arrays.copyOf(both, at));
    }
    // The magic number, the method, the data, the checksum and the length of the second member.
    for (int at : List.of(0, 1, 2, 12, member.length - 8, member.length - 1)) {
      byte[] flipped = both.clone();
      flipped[member.length + at] ^= 1;
      broken.add(flipped);
    }
    assertThat(broken)
        .allSatisfy(file ->
            assertThatThrownBy(() -> read(file))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("file"));
    assertThatThrownBy(() -> read(broken.getFirst())).hasMessageContaining("gzip, but cut short");
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  private static byte[] concat(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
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
  void aValueThatIsJsonKeepsItsOrderAndItsNumbers() throws IOException {
    String line =
        "{\"value\": {\"b\": [1e3, 0.10, 9007199254740993], \"a\": null}, \"key\": \"k\"}";
    assertThat(read(line.getBytes(UTF_8)))
        .containsExactly(
            new Entry(
                Key.of("k"), Bytes.utf8("{\"b\":[1e3,0.10,9007199254740993],\"a\":null}"), 1));
  }
}
