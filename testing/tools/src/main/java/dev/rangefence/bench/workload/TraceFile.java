package dev.rangefence.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.bench.workload.Operation.Kind;
import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a trace: one operation a line, as time, client, operation, keys and size, between tabs. */
final class TraceFile {
  private static final List<String> COLUMNS =
      List.of("time", "client", "operation", "keys", "size");
  private static final Pattern SECONDS = Pattern.compile("\\d{1,12}(\\.\\d*)?([eE][-+]?0?\\d)?");
  private static final Pattern BYTES = Pattern.compile("\\d{1,8}");

  /** One line. {@code kind} is null for a read, and {@code bytes} 0 where the size is empty. */
  record Line(double seconds, String client, @Nullable Kind kind, List<String> keys, int bytes) {}

  private TraceFile() {}

  /**
   * @throws IllegalArgumentException naming the line, if the file is not a trace
   */
  static List<Line> read(Path file) {
    var lines = new ArrayList<Line>();
    List<String> columns = COLUMNS;
    long number = 0;
    try (var bytes = BOMInputStream.builder().setPath(file).get();
        var rows = CSVFormat.TDF.parse(new InputStreamReader(bytes, UTF_8.newDecoder()))) {
      for (CSVRecord row : rows) {
        number = rows.getCurrentLineNumber();
        List<String> names = row.stream().map(cell -> cell.toLowerCase(Locale.ROOT)).toList();
        if (names.containsAll(COLUMNS)) {
          columns = names;
        } else if (!names.stream().allMatch(String::isEmpty)) {
          lines.add(parse(inUsualOrder(row, columns)));
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException(
          "cannot read " + file + " as UTF-8 text: " + e.getMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ", line " + number + ": " + e.getMessage(), e);
    }
    return lines;
  }

  private static List<String> inUsualOrder(CSVRecord row, List<String> columns) {
    require(
        row.size() == columns.size(),
        "expected the columns " + columns + " between tabs, but found " + row.size());
    return COLUMNS.stream().map(name -> row.get(columns.indexOf(name))).toList();
  }

  private static Line parse(List<String> fields) {
    require(
        SECONDS.matcher(fields.get(0)).matches(),
        "the time '"
            + fields.get(0)
            + "' is not a number of seconds such as 12.5; the columns are "
            + COLUMNS);
    Kind kind = kind(fields.get(2));
    List<String> keys = Arrays.stream(fields.get(3).split(",", -1)).map(String::strip).toList();
    require(!keys.contains(""), "a key is empty");

    require(kind == null || keys.size() == 1, "a write takes one key, but has " + keys.size());
    require(
        keys.size() <= Limits.MAX_KEYS_PER_READ,
        "a read has more than " + Limits.MAX_KEYS_PER_READ + " keys");
    String size = fields.get(4).isEmpty() ? "0" : fields.get(4);
    require(
        BYTES.matcher(size).matches() && Integer.parseInt(size) <= Limits.MAX_VALUE_BYTES,
        "the size '" + size + "' is not a whole number of bytes up to " + Limits.MAX_VALUE_BYTES);
    return new Line(
        Double.parseDouble(fields.get(0)), fields.get(1), kind, keys, Integer.parseInt(size));
  }

  private static @Nullable Kind kind(String operation) {
    return switch (operation.toLowerCase(Locale.ROOT)) {
      case "get" -> null;
      case "put" -> Kind.PUT;
      case "cas" -> Kind.COMPARE_AND_SET;
      case "delete" -> Kind.DELETE;
      default ->
          throw new IllegalArgumentException(
              "the operation '" + operation + "' is not one of get, put, cas and delete");
    };
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
