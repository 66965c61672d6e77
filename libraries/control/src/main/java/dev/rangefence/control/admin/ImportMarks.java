package dev.rangefence.control.admin;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.protocol.Transaction;

/**
 * The hidden keys that say that a line has been imported, so that it is not imported twice by
 * accident. Their values are empty. Whoever may write any key may set and remove them.
 */
public final class ImportMarks {
  private static final String END = "imported";

  private ImportMarks() {}

  /** The mark of the line that has this hash. Marks lie all over, since groups may be lost. */
  public static Key of(long hash) {
    return Key.of(GatewayKeys.prefix(END + " " + hash).asKey().toUtf8() + END);
  }

  private static boolean isOne(Key key) {
    return GatewayKeys.include(key) && key.toUtf8().split("}", 2)[1].equals(END);
  }

  /** Whether {@code write} sets or removes one mark, and neither changes nor checks another key. */
  public static boolean isAllOf(Transaction write) {
    if (write.changes().size() != 1) {
      return false;
    }
    Change change = write.changes().get(0);
    return (change.value() == null || change.value().length() == 0)
        && isOne(change.key())
        && write.keysAndPrefixes().stream().allMatch(change.key()::equals);
  }
}
