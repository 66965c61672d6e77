package dev.rangefence.client.copies;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Payload;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A copy's large value, in an array that another value may get once this copy has left the table.
 * So it is only ever lent.
 */
public final class ReusableValue implements Payload {
  final byte[] array;
  private final int length;

  /** Requests that offer this version, and will need the value if it is confirmed. On the loop. */
  int offers;

  ReusableValue(byte[] array, int length) {
    this.array = array;
    this.length = length;
  }

  @Override
  public int length() {
    return length;
  }

  public ByteBuffer view() {
    return ByteBuffer.wrap(array).slice(0, length).asReadOnlyBuffer();
  }

  public Bytes copy() {
    return Bytes.wrap(Arrays.copyOf(array, length));
  }
}
