package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines one key at a time. Its messages name the line, and never quote a value. */
final class LineReader {
  private static final ObjectReader LINES =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxStringLength(Limits.MAX_VALUE_BYTES / 3 * 4 + 4)
                          .build())
                  .build())
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
          .build()
          .readerFor(Line.class);

  /** A key to write, and where it stood. */
  record Entry(Key key, Bytes value, int line) {}

  private final String source;
  private final MappingIterator<Line> lines;
  private int openExports;

  LineReader(String source, InputStream in) throws IOException {
    this.source = source;
    // Given the stream itself, Jackson would unwrap an array and ignore whatever follows it.
    this.lines = LINES.readValues(LINES.createParser(in));
  }

  /** Returns the next entry, or null at the end. */
  @Nullable Entry next() throws IOException {
    int line = 0;
    try {
      if (!lines.hasNextValue()) {
        return null;
      }
      line = lines.getParser().currentTokenLocation().getLineNr();
      Line fields = lines.nextValue();
      if (fields == null) {
        throw new IllegalArgumentException("expected an object, not null");
      }
      if (Line.BEGIN.equals(fields.export())) {
        openExports++;
      } else if (Line.END.equals(fields.export())) {
        openExports = Math.max(0, openExports - 1);
      }
      return new Entry(fields.toKey(), fields.toValue(), line);
    } catch (JsonProcessingException e) {
      throw wrong(line > 0 ? line : lines.getCurrentLocation().getLineNr(), problem(e), e);
    } catch (IllegalArgumentException e) {
      throw wrong(line, String.valueOf(e.getMessage()), e);
    }
  }

  /** Whether the lines so far have the start of an export, but not its end. */
  boolean lacksAnEnd() {
    return openExports > 0;
  }

  private static String problem(JsonProcessingException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException e -> "unknown field \"" + e.getPropertyName() + "\"";
      case Exception e
          when e instanceof StreamConstraintsException
              || e.getCause() instanceof StreamConstraintsException ->
          "a field is over the limit of 16 MiB";
      case JsonParseException _ -> "not valid JSON in UTF-8, or a field appears twice";
      default -> "expected a line of {\"key\": \"...\", \"value\": \"...\"} in UTF-8";
    };
  }

  private IllegalArgumentException wrong(int line, String problem, Exception cause) {
    return new IllegalArgumentException(source + ", line " + line + ": " + problem, cause);
  }
}
