package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.random.RandomGenerator;

/**
 * The keys and versions of fronted tables. A key is {@code sql/NAME/PARTS}, but only in a cluster
 * that fronts a database, so clients go by an answer's version.
 *
 * <p>Such a version is random, below five high bits that no token reaches. It names one sight of a
 * value, and says nothing of order.
 */
public final class Fronted {
  public static final String PREFIX = "sql/";

  /** A writer has no room to post a longer key, so that is always read from the database. */
  public static final int MAX_KEPT_KEY_BYTES = 512;

  /** An ordinary stored key. It exists before any fronted row is served (F11). */
  public static final Key RESERVATION = Key.of("rangefence-fronts-sql-5f0c1b7e");

  /** That key's value. */
  public static final Bytes RESERVED = Bytes.utf8("keys under sql/ are fronted");

  /** An ordinary stored key, which names the one database that the cluster reads (F15). */
  public static final Key PRIMARY = Key.of("rangefence-fronted-primary-5f0c1b7e");

  /**
   * What a key with no rows holds in servers, in copies and on the wire. As a value it has a
   * version to confirm, to lease and to tell from a later absence. No caller is shown it.
   */
  public static final Bytes NO_ROWS = Bytes.utf8("[]");

  /** The version that a caller is shown for a key with no rows. No condition on it holds. */
  public static final Version ABSENT = Absence.of(Version.ABSENT);

  /** Begins the cause of a refusal that any server would repeat. */
  public static final String UNREADABLE = "the fronted key cannot be read: ";

  /** As many as one snapshot may have. */
  public static final int MAX_KEYS_TOGETHER = 131_072;

  private static final int RANDOM_BITS = 58;
  private static final long KEPT = 0b11100;
  private static final long FLEETING = 0b11101;

  private Fronted() {}

  /** Whether the key is one of the two in which a cluster keeps the state of its fronting. */
  public static boolean isOwnKey(Key key) {
    return key.equals(RESERVATION) || key.equals(PRIMARY);
  }

  public static boolean hasPrefix(Key key) {
    return hasPrefix(Raw.array(key), 0, key.length());
  }

  public static boolean hasPrefix(byte[] array, int from, int length) {
    return length >= PREFIX.length()
        && array[from] == 's'
        && array[from + 1] == 'q'
        && array[from + 2] == 'l'
        && array[from + 3] == '/';
  }

  /** Whether a refusal's cause is the size of one key's rows, or of those of a whole read. */
  public static boolean isTooLarge(String cause) {
    return cause.equals(UNREADABLE + "the rows of the key are larger than 16 MiB")
        || cause.equals(UNREADABLE + "the fronted keys of one read have more than 16 MiB of rows");
  }

  /** The name under which the table of a key with the prefix is fronted. */
  public static String nameOf(Key key) {
    return key.toUtf8().split("/", 3)[1];
  }

  /**
   * @param kept whether the value is made an entry, so that the version can be confirmed later
   */
  public static Version freshVersion(boolean kept, RandomGenerator random) {
    long bits = random.nextLong() >>> (Long.SIZE - RANDOM_BITS);
    return new Version(((kept ? KEPT : FLEETING) << RANDOM_BITS) | bits);
  }

  /** Whether an answer stands for {@link #NO_ROWS}. Any array with a row is longer. */
  public static boolean hasNoRows(long version, long valueBytes) {
    return valueBytes == NO_ROWS.length() && isVersion(version);
  }

  public static boolean isVersion(long version) {
    return version >>> RANDOM_BITS == KEPT || isFleeting(version);
  }

  /** Whether the answer was true at one instant, and no server will ever confirm it (F5). */
  public static boolean isFleeting(long version) {
    return version >>> RANDOM_BITS == FLEETING;
  }
}
