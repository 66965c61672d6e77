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
 * <p>An id says where its cluster was founded, and from which other it was restored. Every
 * handshake carries an id, so nobody has to store or relay either (I3).
 *
 * @param foundedMillis the founder's wall clock, which decides nothing that a process follows
 * @param random drawn, but for the bits that hold hashes of the founder's address and of the origin
 */
public record ClusterId(long foundedMillis, long random) {
  private static final Pattern TEXT = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}");

  private static final long ORIGIN_BITS = 0xffff_fff0_0000_0000L;
  private static final long PLACE_BITS = 0x0000_000f_ffff_0000L;

  public static ClusterId draw(RandomGenerator random, long wallMillis) {
    return new ClusterId(wallMillis, random.nextLong());
  }

  /** This id, marked as drawn by the controller at {@code founder}. */
  public ClusterId foundedAt(Address founder) {
    return marked(PLACE_BITS, founder.toString());
  }

  public boolean wasFoundedAt(Address founder) {
    return equals(foundedAt(founder));
  }

  /** This id, marked as that of a cluster that is restored from {@code origin}. */
  public ClusterId asHeirOf(ClusterId origin) {
    return marked(ORIGIN_BITS, origin.toString());
  }

  public boolean isHeirOf(ClusterId origin) {
    return equals(asHeirOf(origin));
  }

  private ClusterId marked(long bits, String text) {
    return new ClusterId(foundedMillis, (Key.of(text).position() & bits) | (random & ~bits));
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
