package dev.rangefence.core.link;

import dev.rangefence.core.Key;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * One cluster, from its founding until its disks are wiped (I1). A name is not enough: two clusters
 * may share one, and so do a cluster and the one that is created in its place.
 *
 * @param foundedMillis the founder's wall clock, which tells a successor from a contemporary (I3)
 * @param random in an <em>heir</em>, its first 40 bits are a hash of the id of its origin
 */
public record ClusterId(long foundedMillis, long random) {
  private static final Pattern TEXT = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}");

  private static final long DRAWN_BITS_OF_AN_HEIR = (1 << 24) - 1;

  public static ClusterId draw(RandomGenerator random, long wallMillis) {
    return new ClusterId(wallMillis, random.nextLong());
  }

  /**
   * This id, marked as that of a cluster that was restored or relabelled from {@code origin}. Every
   * handshake carries an id, so nobody has to store or relay where a cluster came from (I3).
   */
  public ClusterId asHeirOf(ClusterId origin) {
    long hash = Key.of(origin.toString()).position();
    return new ClusterId(
        foundedMillis, (hash & ~DRAWN_BITS_OF_AN_HEIR) | (random & DRAWN_BITS_OF_AN_HEIR));
  }

  public boolean isHeirOf(ClusterId origin) {
    return equals(asHeirOf(origin));
  }

  public static boolean isId(String text) {
    return TEXT.matcher(text).matches();
  }

  /** Reads what {@link #toString} wrote. */
  public static ClusterId parse(String text) {
    if (!isId(text)) {
      throw new IllegalArgumentException("not a cluster id: '" + text + "'");
    }
    return new ClusterId(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 17, 33));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(foundedMillis) + "-" + HexFormat.of().toHexDigits(random);
  }
}
