package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The keys of a read as a server looks them up: offsets in one array, each with its position and
 * its hash. A thread fills one table again and again, so a key costs no object.
 */
public final class AskTable {
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int FIRST_KEYS = 32;
  private static final int FIRST_BYTES = 1 << 10;

  /** An array that a read of many long keys has made larger than this is not kept for the next. */
  private static final int MAX_KEPT_BYTES = 128 << 10;

  private byte[] bytes = new byte[FIRST_BYTES];
  private long[] positions = new long[FIRST_KEYS];
  private long[] held = new long[FIRST_KEYS];
  private int[] hashes = new int[FIRST_KEYS];
  private int[] offsets = new int[FIRST_KEYS];
  private int[] heads = new int[FIRST_KEYS];
  private int usedBytes;
  private int size;

  public void clear() {
    size = 0;
    usedBytes = 0;
    if (bytes.length > MAX_KEPT_BYTES) {
      bytes = new byte[FIRST_BYTES];
    }
  }

  public void add(Key key, long heldVersion, boolean lease) {
    int offset = reserve(key.length());
    System.arraycopy(Raw.array(key), 0, bytes, offset, key.length());
    int head = (lease ? AskBatch.WANTS_LEASE : 0) | key.length();
    addRow(head, offset, heldVersion, key.position(), key.hashCode());
  }

  /** Adds keys in their form on the wire, which {@link AskBatch} has checked. */
  void addEncoded(ByteBuf frame, int start, int length) {
    int at = reserve(length);
    byte[] array = bytes;
    frame.getBytes(start, array, at, length);
    while (at < usedBytes) {
      int head = (short) SHORTS.get(array, at);
      at += Short.BYTES;
      long heldVersion = 0;
      if ((head & AskBatch.HOLDS_VERSION) != 0) {
        heldVersion = (long) LONGS.get(array, at);
        at += Long.BYTES;
      }
      int end = at + (head & AskBatch.KEY_LENGTH);
      long whole = KeyHashes.whole(array, at, end);
      long position = KeyHashes.position(array, at, end, whole);
      addRow(head, at, heldVersion, position, KeyHashes.hash(whole));
      at = end;
    }
  }

  private int reserve(int length) {
    int offset = usedBytes;
    usedBytes += length;
    if (usedBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(usedBytes, 2 * bytes.length));
    }
    return offset;
  }

  private void addRow(int head, int offset, long heldVersion, long position, int hash) {
    if (size == heads.length) {
      grow(2 * size);
    }
    heads[size] = head;
    offsets[size] = offset;
    held[size] = heldVersion;
    positions[size] = position;
    hashes[size++] = hash;
  }

  private void grow(int keys) {
    heads = Arrays.copyOf(heads, keys);
    offsets = Arrays.copyOf(offsets, keys);
    held = Arrays.copyOf(held, keys);
    positions = Arrays.copyOf(positions, keys);
    hashes = Arrays.copyOf(hashes, keys);
  }

  public int size() {
    return size;
  }

  /** The array that all the keys lie in. The caller must not change it. */
  public byte[] bytes() {
    return bytes;
  }

  public int offset(int index) {
    return offsets[index];
  }

  public int length(int index) {
    return heads[index] & AskBatch.KEY_LENGTH;
  }

  public long position(int index) {
    return positions[index];
  }

  /** The key's {@link Key#hashCode}. */
  public int hash(int index) {
    return hashes[index];
  }

  public long heldVersion(int index) {
    return held[index];
  }

  public boolean wantsLease(int index) {
    return (heads[index] & AskBatch.WANTS_LEASE) != 0;
  }

  void markRetried() {
    heads[size - 1] |= AskBatch.RETRIED;
  }

  public boolean isRetried(int index) {
    return (heads[index] & AskBatch.RETRIED) != 0;
  }

  public Key copyKey(int index) {
    return Key.wrap(Arrays.copyOfRange(bytes, offset(index), offset(index) + length(index)));
  }
}
