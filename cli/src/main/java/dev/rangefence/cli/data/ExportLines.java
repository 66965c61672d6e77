package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.rangefence.client.Page.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Some neighbouring lines of an export. They are encoded before it is known where in the export
 * they stand, so its very first and last line are encoded again, with their marks.
 */
final class ExportLines {
  private static final ObjectWriter JSON =
      JsonMapper.builder()
          .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .build()
          .writerFor(Line.class)
          .withRootValueSeparator("");

  /** Room for a line's other fields. */
  private static final int LINE_BYTES = 128;

  final int count;
  final long valueBytes;
  private final String cluster;
  private final Item first;
  private final Item last;
  private final Text text;
  private final int secondStart;
  private final int lastStart;

  ExportLines(List<Item> items, String cluster) {
    this.cluster = cluster;
    count = items.size();
    valueBytes = items.stream().mapToLong(it -> it.value().length()).sum();
    first = items.getFirst();
    last = items.getLast();
    text = new Text(Math.toIntExact(valueBytes + (long) count * LINE_BYTES));
    append(items.subList(0, 1));
    secondStart = text.size();
    append(items.subList(1, Math.max(1, count - 1)));
    lastStart = count == 1 ? 0 : text.size();
    append(items.subList(Math.max(1, count - 1), count));
  }

  static void write(Line line, OutputStream out) throws IOException {
    out.write(JSON.writeValueAsBytes(line));
    out.write('\n');
  }

  /**
   * @param before how many lines of the export come before these
   * @param ends whether these end an export that is whole
   */
  void writeTo(OutputStream out, long before, boolean ends) throws IOException {
    int from = 0;
    if (before == 0) {
      write(lineOf(first, 1, ends && count == 1), out);
      from = secondStart;
    }
    if (ends && before + count > 1) {
      text.writeTo(out, from, lastStart);
      write(lineOf(last, before + count, true), out);
    } else {
      text.writeTo(out, from, text.size());
    }
  }

  private void append(List<Item> items) {
    try (JsonGenerator out = JSON.createGenerator(text)) {
      for (Item item : items) {
        JSON.writeValue(out, lineOf(item, 2, false));
        out.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Line lineOf(Item item, long number, boolean ends) {
    return Line.of(item.key(), item.value(), item.version()).exported(cluster, number, ends);
  }

  private static final class Text extends ByteArrayOutputStream {
    Text(int size) {
      super(size);
    }

    void writeTo(OutputStream out, int from, int to) throws IOException {
      out.write(buf, from, to - from);
    }
  }
}
