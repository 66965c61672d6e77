package dev.rangefence.core.link;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * One cluster, from its founding until its disks are wiped (I1). A name is not enough: two clusters
 * may share one, and so do a cluster and the one that is created in its place.
 *
 * @param foundedMillis the founder's wall clock, which tells a successor from a contemporary (I3)
 */
public record ClusterId(long foundedMillis, long random) {
  private static final Pattern TEXT = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}");

  public static ClusterId draw(RandomGenerator random, long wallMillis) {
    return new ClusterId(wallMillis, random.nextLong());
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
