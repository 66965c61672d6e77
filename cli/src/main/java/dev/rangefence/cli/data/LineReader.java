package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines one key at a time. Its messages name the line, and never quote a value. */
final class LineReader {
  /** The largest value in base64, with CR and LF after every 60 characters or more. */
  private static final int MAX_FIELD_CHARS = (Limits.MAX_VALUE_BYTES / 45 + 1) * 62;

  private static final ObjectReader LINES =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(MAX_FIELD_CHARS).build())
                  .build())
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
          .build()
          .readerFor(Line.class);

  /**
   * A key to write, and where it stood.
   *
   * @param number counts entries from 1, since a line may hold several
   * @param version what the key had when the line was read from a cluster, if the line says
   * @param cluster the id of that cluster, if the line says
   */
  record Entry(
      Key key,
      Bytes value,
      int line,
      long number,
      @Nullable Version version,
      @Nullable String cluster) {}

  /** Every line was sound, but some are missing. */
  static final class Partial extends IllegalArgumentException {
    Partial(String message) {
      super(message);
    }
  }

  private final String source;
  private final boolean mayBePartial;
  private final MappingIterator<Line> lines;
  private final ExportEnds ends = new ExportEnds();
  private final Consumer<ExportEnds.Marks> marks;
  private long entries;

  /**
   * Reads plain or gzip input.
   *
   * @param mayBePartial whether to accept input that is empty, or an export that lacks lines
   */
  LineReader(String source, InputStream in, boolean mayBePartial) throws IOException {
    this.source = source;
    this.mayBePartial = mayBePartial;
    this.marks = ends::note;
    try {
      this.lines = linesOf(Gzip.unpackIfNeeded(in));
    } catch (ZipException e) {
      throw damaged(e);
    }
  }

  /**
   * Reads some of a file's plain text, and leaves it to {@code marks} whether lines are missing.
   */
  LineReader(InputStream stretch, Consumer<ExportEnds.Marks> marks) throws IOException {
    this.source = "a stretch";
    this.mayBePartial = true;
    this.marks = marks;
    this.lines = linesOf(stretch);
  }

  /** Given the stream itself, Jackson would unwrap an array and ignore whatever follows it. */
  private static MappingIterator<Line> linesOf(InputStream plain) throws IOException {
    return LINES.readValues(new DistinctFields(LINES.createParser(new JoinedFiles(plain))));
  }

  /** Returns the next entry, or null at the end of input that is whole. */
  @Nullable Entry next() throws IOException {
    int line = 0;
    try {
      while (lines.hasNextValue()) {
        line = lines.getParser().currentTokenLocation().getLineNr();
        Line fields = lines.nextValue();
        if (fields == null) {
          throw new IllegalArgumentException("expected an object, not null");
        }
        marks.accept(ExportEnds.Marks.of(fields));
        if (!fields.equals(Line.NO_KEYS)) {
          entries++;
          Key key = fields.toKey();
          if (GatewayKeys.include(key)) {
            throw new IllegalArgumentException(GatewayKeys.RESERVED);
          }
          return new Entry(
              key, fields.toValue(), line, entries, fields.toVersion(), fields.cluster());
        }
        line = 0;
      }
    } catch (IOException e) {
      if (ExceptionUtils.indexOfType(e, ZipException.class) >= 0) {
        throw damaged(e);
      } else if (e instanceof JsonProcessingException json) {
        throw wrong(line > 0 ? line : lines.getCurrentLocation().getLineNr(), problem(json), e);
      }
      throw e;
    } catch (IllegalArgumentException e) {
      throw wrong(line, String.valueOf(e.getMessage()), e);
    }
    String lack = mayBePartial ? null : ends.lack();
    if (lack != null) {
      throw new Partial(source + " " + lack);
    }
    return null;
  }

  private IllegalArgumentException damaged(IOException cause) {
    return new IllegalArgumentException(source + " is gzip, but cut short or damaged", cause);
  }

  /** Jackson's own messages quote the input, and only their start tells these causes apart. */
  private static String problem(JsonProcessingException failure) {
    Throwable cause = ExceptionUtils.getRootCause(failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case UnrecognizedPropertyException e -> "unknown field \"" + e.getPropertyName() + "\"";
      case StreamConstraintsException _ when message.contains("nesting depth") ->
          "the value is nested over 1,000 deep. Give it as a string";
      case StreamConstraintsException _ when message.startsWith("Number value length") ->
          "a number has over 1,000 digits. Give the value as a string";
      case StreamConstraintsException _ when message.startsWith("Name length") ->
          "a field's name is over 50,000 characters long. Give the value as a string";
      case StreamConstraintsException _ -> "a field is over the limit of 16 MiB";
      case JsonParseException _ when message.startsWith("Duplicate field") ->
          "a field appears twice in one object";
      case JsonParseException _ when message.startsWith("Non-standard token") ->
          "not valid JSON, which has no NaN or Infinity";
      case JsonParseException _ when message.startsWith("Invalid UTF-8") ->
          "not valid JSON in UTF-8: the file has another encoding";
      case JsonEOFException _ -> "not valid JSON: the input ends in the middle of it";
      case JsonParseException _ -> "not valid JSON in UTF-8";
      default -> "expected a line of {\"key\": \"...\", \"value\": \"...\"} in UTF-8";
    };
  }

  private IllegalArgumentException wrong(int line, String problem, Exception cause) {
    return new IllegalArgumentException(source + ", line " + line + ": " + problem, cause);
  }
}
