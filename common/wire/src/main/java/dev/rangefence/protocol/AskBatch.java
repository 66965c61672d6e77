package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.internal.Touch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one read, as columns. A key is known by its <em>index</em> here, which its answer
 * repeats.
 *
 * <p>A received batch leaves its keys in the frame, from where they go into an {@link AskTable}. It
 * is valid only until the receiver's {@code onMessage} returns, unless it is {@linkplain #keep
 * kept}. Asking it about any one key makes objects of them all.
 *
 * <p>On the wire it is a count, and for each key 16 bits (three flags and the key's length), the
 * version that the client holds if it holds one, and the key.
 */
public final class AskBatch {
  public static final Codec<AskBatch> CODEC = Codec.of(AskBatch::writeTo, AskBatch::readFrom);

  static final int WANTS_LEASE = 1 << 15;
  static final int HOLDS_VERSION = 1 << 14;
  static final int RETRIED = 1 << 13;
  static final int KEY_LENGTH = RETRIED - 1;

  private static final AskBatch NONE = new AskBatch(0);

  private @Nullable ByteBuf frame;
  private int frameOffset;
  private int frameBytes;
  private Key[] keys;
  private long[] held;
  private boolean[] wantsLease;
  private @Nullable BitSet retried;
  private @Nullable BitSet crowded;
  private int size;

  /** Grows past {@code expectedSize} as needed. */
  public AskBatch(int expectedSize) {
    keys = new Key[expectedSize];
    held = new long[expectedSize];
    wantsLease = new boolean[expectedSize];
  }

  private AskBatch(int size, ByteBuf frame, int frameOffset) {
    this.keys = NONE.keys;
    this.held = NONE.held;
    this.wantsLease = NONE.wantsLease;
    this.size = size;
    this.frame = frame;
    this.frameOffset = frameOffset;
    this.frameBytes = frame.readerIndex() - frameOffset;
  }

  /** Replaces what {@code table} holds with these keys. */
  public void copyTo(AskTable table) {
    table.clear();
    if (frame != null) {
      table.addEncoded(frame, frameOffset, frameBytes);
    } else {
      for (int i = 0; i < size; i++) {
        table.add(keys[i], held[i], wantsLease[i]);
        if (isRetried(i)) {
          table.markRetried();
        }
      }
    }
  }

  /** Copies the keys out of the frame, if they are in one. */
  public void keep() {
    if (frame != null) {
      frame = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame, frameOffset, frameBytes));
      frameOffset = 0;
    }
  }

  /** About the size of all the keys. */
  public int bytes() {
    return frame == null ? keys().stream().mapToInt(Key::length).sum() : frameBytes;
  }

  private void unpack() {
    if (frame == null) {
      return;
    }
    AskTable table = new AskTable();
    copyTo(table);
    frame = null;
    keys = new Key[size];
    held = new long[size];
    wantsLease = new boolean[size];
    size = 0;
    for (int i = 0; i < table.size(); i++) {
      add(table.copyKey(i), table.heldVersion(i), table.wantsLease(i));
      if (table.isRetried(i)) {
        markRetried();
      }
    }
  }

  /**
   * @param heldVersion the version of the value that the client has, or 0 for none
   */
  public AskBatch add(Key key, long heldVersion, boolean lease) {
    if (size == keys.length) {
      held = Arrays.copyOf(held, 2 * size + 1);
      wantsLease = Arrays.copyOf(wantsLease, held.length);
      keys = Arrays.copyOf(keys, held.length); // Last, in case memory runs out on the way.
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
    unpack();
    return retried != null && retried.get(index);
  }

  /** Says that the last key is crowded, so a server that does not own it should repeat it (R9). */
  public AskBatch markCrowded() {
    markCrowded(size - 1);
    return this;
  }

  private void markCrowded(int index) {
    crowded = crowded == null ? new BitSet() : crowded;
    crowded.set(index);
  }

  /** This alone leaves the keys in their frame. */
  public boolean isCrowded(int index) {
    return crowded != null && crowded.get(index);
  }

  void writeCrowded(ByteBuf out) {
    if (crowded != null) {
      Lengths.write(crowded.cardinality() * Short.BYTES, out.writeByte(CrowdVerdict.FIELD));
      for (int index = crowded.nextSetBit(0); index >= 0; index = crowded.nextSetBit(index + 1)) {
        out.writeShort(index);
      }
    }
  }

  void readCrowded(ByteBuf in) {
    if (OpenEndedCodec.isNext(CrowdVerdict.FIELD, in)) {
      ByteBuf indexes = in.readSlice(Lengths.read(in.skipBytes(1), size * Short.BYTES, 1));
      while (indexes.isReadable()) {
        int index = indexes.readUnsignedShort();
        if (index >= size) {
          throw new MalformedException("the read has no crowded key at " + index);
        }
        markCrowded(index);
      }
    }
  }

  public int size() {
    return size;
  }

  public Key key(int index) {
    unpack();
    return keys[index];
  }

  /** A view of all the keys. */
  public List<Key> keys() {
    unpack();
    return Arrays.asList(keys).subList(0, size);
  }

  public long heldVersion(int index) {
    unpack();
    return held[index];
  }

  public boolean wantsLease(int index) {
    unpack();
    return wantsLease[index];
  }

  private void writeTo(ByteBuf out) {
    unpack();
    long touched = 0;
    for (int i = 0; i < size; i++) {
      touched += keys[i].length(); // They have left the processor's cache while the batch gathered.
    }
    Touch.keep(touched);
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
    int start = in.readerIndex();
    int at = start;
    for (int i = 0; i < count; i++) {
      int head = in.getUnsignedShort(at);
      at += Short.BYTES;
      boolean holds = (head & HOLDS_VERSION) != 0;
      if ((head & KEY_LENGTH) > Limits.MAX_KEY_BYTES || (holds && in.getLong(at) < 0)) {
        throw new MalformedException("a key that is too long, or a negative version");
      }
      at += (holds ? Long.BYTES : 0) + (head & KEY_LENGTH);
    }
    return new AskBatch(count, in.readerIndex(at), start);
  }
}
