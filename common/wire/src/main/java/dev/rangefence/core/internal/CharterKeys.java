package dev.rangefence.core.internal;

import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The hidden keys in which the controllers keep their charter (I12). They write these past the
 * cache servers, which therefore answer nothing about them.
 */
public final class CharterKeys {
  /** They lie all over, since storage may lose some groups. */
  public static final List<Key> ALL =
      IntStream.range(0, 64).mapToObj(i -> GatewayKeys.prefix("charter " + i).asKey()).toList();

  private static final long[] POSITIONS = ALL.stream().mapToLong(Key::position).sorted().toArray();

  private CharterKeys() {}

  /** Whether {@code key}, or a prefix, has the tag of one of them. */
  public static boolean shareATagWith(Key key) {
    return Arrays.binarySearch(POSITIONS, key.position()) >= 0 && GatewayKeys.include(key);
  }
}
