package dev.rangefence.cache.keys.claims;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Raw;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A point in the order of one tenure's keys: at a key, or between two. The keys under a prefix are
 * neighbours in this order, and nothing that one tenure sorts by it is ever met by another.
 */
public final class SortKey implements Comparable<SortKey> {
  private final long tenureId;
  private final long position;
  private final byte[] bytes;

  private SortKey(long tenureId, long position, byte[] bytes) {
    this.tenureId = tenureId;
    this.position = position;
    this.bytes = bytes;
  }

  public static SortKey at(long tenureId, Key key) {
    return new SortKey(tenureId, key.position(), Raw.array(key));
  }

  /** The lowest point above {@code key}. */
  public static SortKey after(long tenureId, Key key) {
    return new SortKey(tenureId, key.position(), Arrays.copyOf(Raw.array(key), key.length() + 1));
  }

  /** The lowest point above every key under {@code prefix}. */
  public static SortKey after(long tenureId, Prefix prefix) {
    byte[] bytes = prefix.asKey().bytes().toByteArray();
    int last = bytes.length - 1;
    while (bytes[last] == (byte) 0xff) { // It stops at the tag's closing brace, if not before.
      last--;
    }
    bytes[last]++;
    return new SortKey(tenureId, prefix.position(), Arrays.copyOf(bytes, last + 1));
  }

  /** Below every key at {@code position}, in any tenure. */
  public static SortKey belowAll(long position) {
    return new SortKey(Long.MIN_VALUE, position, new byte[0]);
  }

  /** Above every key at {@code position}, in any tenure. */
  public static SortKey aboveAll(long position) {
    return new SortKey(Long.MAX_VALUE, position, new byte[0]);
  }

  public long tenureId() {
    return tenureId;
  }

  public long position() {
    return position;
  }

  public int length() {
    return bytes.length;
  }

  public boolean isBelow(SortKey other) {
    return compareTo(other) < 0;
  }

  /** The longest start that the two have in common, or null if their tenures or tags differ. */
  public @Nullable SortKey commonStart(SortKey other) {
    if (tenureId != other.tenureId || position != other.position) {
      return null;
    }
    int differsAt = Arrays.mismatch(bytes, other.bytes);
    return differsAt < 0 ? this : new SortKey(tenureId, position, Arrays.copyOf(bytes, differsAt));
  }

  /** Compares with a key of the same tenure and position. */
  public int compareToKey(Key key) {
    return Arrays.compareUnsigned(bytes, Raw.array(key));
  }

  @Override
  public int compareTo(SortKey other) {
    if (position != other.position) {
      return Long.compare(position, other.position);
    }
    return tenureId == other.tenureId
        ? Arrays.compareUnsigned(bytes, other.bytes)
        : Long.compare(tenureId, other.tenureId);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SortKey that && compareTo(that) == 0;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
