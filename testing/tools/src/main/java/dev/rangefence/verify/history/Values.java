package dev.rangefence.verify.history;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Values that name the write that made them: an id, filler, and a checksum of both and of the key.
 * The filler of one id in four can be compressed to half, and the others not at all. Damaged bytes,
 * or those of another key, are therefore told from any real value.
 */
public final class Values {
  public static final long NONE = 0;
  public static final long GARBLED = -1;
  public static final int MIN_BYTES = Long.BYTES + Integer.BYTES;

  private static final int RUN_BYTES = 32;

  private Values() {}

  public static Bytes make(Key key, long id, int bytes) {
    byte[] array = new byte[Math.max(bytes, MIN_BYTES)];
    new SplittableRandom(id).nextBytes(array);
    if (id % 4 == 0) {
      for (int at = 0; at + 2 * RUN_BYTES <= array.length; at += 2 * RUN_BYTES) {
        System.arraycopy(array, at, array, at + RUN_BYTES, RUN_BYTES);
      }
    }
    ByteBuffer buffer = ByteBuffer.wrap(array).putLong(id);
    buffer.putInt(array.length - Integer.BYTES, checksum(key, array));
    return Bytes.wrap(array);
  }

  static long idOf(Key key, Versioned answer) {
    return answer.found() ? idOf(key, answer.value()) : NONE;
  }

  /** Returns the id that {@code value} was made with for {@code key}, or {@link #GARBLED}. */
  public static long idOf(Key key, Bytes value) {
    ByteBuffer buffer = value.asBuffer();
    boolean intact =
        value.length() >= MIN_BYTES
            && buffer.getInt(value.length() - Integer.BYTES) == checksum(key, Raw.array(value));
    return intact ? buffer.getLong(0) : GARBLED;
  }

  private static int checksum(Key key, byte[] array) {
    CRC32C checksum = new CRC32C();
    key.bytes().update(checksum);
    checksum.update(array, 0, array.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
