package dev.rangefence.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.Bytes;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The query that reads one name's keys directly. shortcuts.sql has its format.
 *
 * @param kinds the types of the key's parts
 */
record Shortcut(String query, List<String> kinds) {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,18}");
  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!25|2F)");
  private static final byte SEPARATOR = 1;

  /** The query's arrays. Empty if a key is misspelled, which the database then explains. */
  Optional<String[][]> columnsOf(List<String> keys) {
    String[][] columns = new String[kinds.size()][keys.size()];
    for (int n = 0; n < keys.size(); n++) {
      String[] pieces = keys.get(n).split("/", kinds.size() + 1);
      if (pieces.length <= kinds.size()) {
        return Optional.empty();
      }
      for (int i = 0; i < kinds.size(); i++) {
        String piece = pieces[i + 1];
        boolean isLast = i == kinds.size() - 1;
        if (!isSpelled(piece, kinds.get(i), isLast)) {
          return Optional.empty();
        }
        columns[i][n] = isLast ? piece : piece.replace("%2F", "/").replace("%25", "%");
      }
    }
    return Optional.of(columns);
  }

  private static boolean isSpelled(String piece, String kind, boolean isLast) {
    return switch (kind) {
      case "uuid" -> UUID.matcher(piece).matches();
      case "text" -> isLast || !STRAY_PERCENT.matcher(piece).find();
      default -> INTEGER.matcher(piece).matches() && new BigInteger(piece).bitLength() < Long.SIZE;
    };
  }

  static boolean isTooLong(byte[] result) {
    return result.length == 1;
  }

  /** Each key's value, from the query's result. */
  static List<Bytes> valuesIn(byte[] result, int keys) {
    List<List<byte[]>> rows = Stream.<List<byte[]>>generate(ArrayList::new).limit(keys).toList();
    for (int start = 0; start < result.length; ) {
      int json = find(result, '{', start);
      int end = find(result, SEPARATOR, json);
      int place = Integer.parseInt(new String(result, start, json - start, UTF_8));
      rows.get(place - 1).add(Arrays.copyOfRange(result, json, end));
      start = end + 1;
    }
    return rows.stream().map(Shortcut::arrayOf).toList();
  }

  private static int find(byte[] bytes, int wanted, int from) {
    int at = from;
    while (at < bytes.length && bytes[at] != wanted) {
      at++;
    }
    return at;
  }

  private static Bytes arrayOf(List<byte[]> rows) {
    rows.sort(Arrays::compareUnsigned);
    ByteArrayOutputStream array = new ByteArrayOutputStream();
    array.write('[');
    for (byte[] row : rows) {
      if (array.size() > 1) {
        array.write(',');
      }
      array.writeBytes(row);
    }
    array.write(']');
    return Bytes.wrap(array.toByteArray());
  }
}
