package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one read, as columns. A key is known by its <em>index</em> here, which its answer
 * repeats.
 *
 * <p>On the wire it is a count, and for each key 16 bits (three flags and the key's length), the
 * version that the client holds if it holds one, and the key.
 */
public final class AskBatch {
  public static final Codec<AskBatch> CODEC = Codec.of(AskBatch::writeTo, AskBatch::readFrom);

  private static final int WANTS_LEASE = 1 << 15;
  private static final int HOLDS_VERSION = 1 << 14;
  private static final int RETRIED = 1 << 13;
  private static final int KEY_LENGTH = RETRIED - 1;

  private Key[] keys;
  private long[] held;
  private boolean[] wantsLease;
  private @Nullable BitSet retried;
  private int size;

  /** Grows past {@code expectedSize} as needed. */
  public AskBatch(int expectedSize) {
    keys = new Key[expectedSize];
    held = new long[expectedSize];
    wantsLease = new boolean[expectedSize];
  }

  /**
   * @param heldVersion the version of the value that the client has, or 0 for none
   */
  public AskBatch add(Key key, long heldVersion, boolean lease) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size + 1);
      held = Arrays.copyOf(held, keys.length);
      wantsLease = Arrays.copyOf(wantsLease, keys.length);
    }
    keys[size] = key;
    held[size] = heldVersion;
    wantsLease[size++] = lease;
    return this;
  }

  /** Says of the last key that it was turned away for overload, and its read chosen to go on. */
  public AskBatch markRetried() {
    retried = retried == null ? new BitSet() : retried;
    retried.set(size - 1);
    return this;
  }

  public boolean isRetried(int index) {
    return retried != null && retried.get(index);
  }

  public int size() {
    return size;
  }

  public Key key(int index) {
    return keys[index];
  }

  /** A view of all the keys. */
  public List<Key> keys() {
    return Arrays.asList(keys).subList(0, size);
  }

  public long heldVersion(int index) {
    return held[index];
  }

  public boolean wantsLease(int index) {
    return wantsLease[index];
  }

  private void writeTo(ByteBuf out) {
    Lengths.write(size, out);
    for (int i = 0; i < size; i++) {
      out.writeShort(
          (wantsLease[i] ? WANTS_LEASE : 0)
              | (held[i] != 0 ? HOLDS_VERSION : 0)
              | (isRetried(i) ? RETRIED : 0)
              | keys[i].length());
      if (held[i] != 0) {
        out.writeLong(held[i]);
      }
      Raw.write(keys[i], out);
    }
  }

  private static AskBatch readFrom(ByteBuf in) {
    int count = Lengths.read(in, Limits.MAX_KEYS_PER_READ, Short.BYTES);
    AskBatch asks = new AskBatch(count);
    for (int i = 0; i < count; i++) {
      int head = in.readUnsignedShort();
      long held = (head & HOLDS_VERSION) == 0 ? 0 : new Version(in.readLong()).value();
      byte[] key = new byte[head & KEY_LENGTH];
      in.readBytes(key);
      asks.add(Key.wrap(key), held, (head & WANTS_LEASE) != 0);
      if ((head & RETRIED) != 0) {
        asks.markRetried();
      }
    }
    return asks;
  }
}
