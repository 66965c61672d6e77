package dev.rangefence.core.internal;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.rangefence.core.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The position and the hash of a {@link Key} that lies between two indexes of any array. */
public final class KeyHashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private KeyHashes() {}

  /** The hash of all its bytes, which the other two are made from. */
  public static long whole(byte[] array, int from, int to) {
    return HASHER.hashBytesToLong(array, from, to - from);
  }

  /** Of a key and its value together. */
  public static long ofPair(byte[] key, byte[] value) {
    return HASHER.hashLongLongToLong(HASHER.hashBytesToLong(key), HASHER.hashBytesToLong(value));
  }

  public static int hash(long whole) {
    return Long.hashCode(whole);
  }

  public static long position(byte[] array, int from, int to, long whole) {
    int tagStart = indexOf(array, '{', from, to) + 1;
    int tagLength = tagLength(array, tagStart, to);
    return tagLength > 0 ? HASHER.hashBytesToLong(array, tagStart, tagLength) : whole;
  }

  public static boolean hasTag(byte[] array) {
    return tagLength(array, indexOf(array, '{', 0, array.length) + 1, array.length) > 0;
  }

  /** Returns 0 unless a closing brace ends the text that begins at {@code start}. */
  private static int tagLength(byte[] array, int start, int to) {
    int end = indexOf(array, '}', start, to);
    return end < to ? end - start : 0;
  }

  private static int indexOf(byte[] array, char wanted, int from, int to) {
    int at = from;
    // Eight bytes at a time, up to the word that has it.
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long differences = (long) WORDS.get(array, at) ^ (wanted * LOW_BITS);
      if (((differences - LOW_BITS) & ~differences & (LOW_BITS << 7)) != 0) {
        break;
      }
    }
    while (at < to && array[at] != wanted) {
      at++;
    }
    return at;
  }
}
