package dev.rangefence.control.admin;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.protocol.Transaction;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The hidden keys that say which files have been imported, so that none is imported twice by
 * accident. Their values are empty. Whoever may write any key may set and remove them.
 */
public final class ImportMarks {
  private static final String START = GatewayKeys.prefix("imported").asKey().toUtf8();
  private static final Pattern MARK = Pattern.compile(Pattern.quote(START) + "[0-9a-f]{16}");

  private ImportMarks() {}

  /** The mark of the lines that have this hash. */
  public static Key of(long hash) {
    return Key.of(START + HexFormat.of().toHexDigits(hash));
  }

  /** Whether {@code write} sets or removes one mark, and neither changes nor checks another key. */
  public static boolean isAllOf(Transaction write) {
    if (write.changes().size() != 1) {
      return false;
    }
    Change change = write.changes().get(0);
    return (change.value() == null || change.value().length() == 0)
        && MARK.matcher(change.key().toUtf8()).matches()
        && write.keysAndPrefixes().stream().allMatch(change.key()::equals);
  }
}
