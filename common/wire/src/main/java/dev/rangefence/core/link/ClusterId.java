package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * One cluster, from its founding until its disks are wiped (I1). A name is not enough: two clusters
 * may share one, and so do a cluster and the one that is created in its place.
 *
 * <p>An id says where its cluster was founded, by which one that was created by mistake knows the
 * cluster that it has displaced (G18).
 *
 * @param foundedMillis the founder's wall clock
 * @param random drawn, but for the bits that hold a hash of the founder's address
 */
public record ClusterId(long foundedMillis, long random) {
  private static final Pattern TEXT = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}");

  private static final long PLACE_BITS = 0x0000_000f_ffff_0000L;

  public static ClusterId draw(RandomGenerator random, long wallMillis) {
    return new ClusterId(wallMillis, random.nextLong());
  }

  /** This id, marked as drawn by the controller at {@code founder}. */
  public ClusterId foundedAt(Address founder) {
    long place = Key.of(founder.toString()).position();
    return new ClusterId(foundedMillis, (place & PLACE_BITS) | (random & ~PLACE_BITS));
  }

  public boolean wasFoundedAt(Address founder) {
    return equals(foundedAt(founder));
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
