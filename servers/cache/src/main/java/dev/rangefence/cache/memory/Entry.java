package dev.rangefence.cache.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry, whose payload is its value. It is good only while its reader is pinned, or,
 * on the partition's own loop, until the partition next changes.
 *
 * <p>Key, version, time and value never change once the index shows them. Readers raise the count
 * of uses without synchronizing: a lost update only makes eviction a little less well informed.
 */
public final class Entry implements Payload.OffHeap {
  /** The count stops here, so that reading a hot key writes nothing. */
  public static final int MAX_USES = 3;

  static final int ALIGNMENT = Long.BYTES;

  private static final long CACHE_LINE_BYTES = 64;
  private static final int TOUCHED_LINES = 5;

  private static final int VERSION = 0;
  private static final int TENURE = 8;
  private static final int SINCE = 16;
  private static final int POSITION = 24;
  private static final int HASH = 32;
  private static final int VALUE_LENGTH = 36;
  private static final int KEY_LENGTH = 40;
  private static final int USES = 42;
  private static final int REMOVED = 43;
  private static final int KEY = 44;

  private final MemorySegment memory;
  private final int segmentId;
  private final int offset;

  Entry(MemorySegment memory, int segmentId, int offset) {
    this.memory = memory;
    this.segmentId = segmentId;
    this.offset = offset;
  }

  /** Memory that holds, at its start, an entry with no key and no value. */
  static MemorySegment absent() {
    MemorySegment memory = Arena.global().allocate(size(0, 0), ALIGNMENT);
    new Entry(memory, 0, 0).setUses(MAX_USES);
    return memory;
  }

  static int size(int keyLength, int valueLength) {
    return (KEY + keyLength + valueLength + ALIGNMENT - 1) & -ALIGNMENT;
  }

  void write(Key key, Version version, Bytes value, long sinceNanos, long tenureId, int uses) {
    memory.set(JAVA_LONG_UNALIGNED, offset + SINCE, sinceNanos);
    memory.set(JAVA_LONG_UNALIGNED, offset + VERSION, version.value());
    memory.set(JAVA_LONG_UNALIGNED, offset + POSITION, key.position());
    memory.set(JAVA_INT_UNALIGNED, offset + HASH, key.hashCode());
    memory.set(JAVA_INT_UNALIGNED, offset + VALUE_LENGTH, value.length());
    memory.set(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH, (short) key.length());
    memory.set(JAVA_BYTE, offset + REMOVED, (byte) 0);
    setTenureId(tenureId);
    setUses(uses);
    MemorySegment.copy(Raw.array(key), 0, memory, JAVA_BYTE, offset + KEY, key.length());
    MemorySegment.copy(Raw.array(value), 0, memory, JAVA_BYTE, valueOffset(), value.length());
  }

  void copyFrom(Entry original) {
    MemorySegment.copy(original.memory, original.offset, memory, offset, original.size());
  }

  /** {@link Version#ABSENT} records that the key has no value. */
  public Version version() {
    return new Version(memory.get(JAVA_LONG_UNALIGNED, offset + VERSION));
  }

  /** A time, on this server's clock, by which this had become storage's latest (S1). */
  public long sinceNanos() {
    return memory.get(JAVA_LONG_UNALIGNED, offset + SINCE);
  }

  /** The tenure in which this was known to be storage's latest. In any other it is only a hint. */
  public long tenureId() {
    return memory.get(JAVA_LONG_UNALIGNED, offset + TENURE);
  }

  /** For the partition's loop only. Entries are aligned, so no reader sees half of the change. */
  public void setTenureId(long tenureId) {
    memory.set(JAVA_LONG_UNALIGNED, offset + TENURE, tenureId);
  }

  public long position() {
    return memory.get(JAVA_LONG_UNALIGNED, offset + POSITION);
  }

  public int uses() {
    return memory.get(JAVA_BYTE, offset + USES);
  }

  /** Tells eviction that the entry was read. */
  public void countUse() {
    int uses = uses();
    if (uses < MAX_USES) {
      setUses(uses + 1);
    }
  }

  public Key copyKey() {
    return Key.wrap(memory.asSlice(offset + KEY, keyLength()).toArray(JAVA_BYTE));
  }

  /** Returns null if the key has no value. */
  public @Nullable Bytes copyValue() {
    return version().isAbsent() ? null : Bytes.wrap(value().toArray(JAVA_BYTE));
  }

  /** Where the value lies in the process's memory. */
  public long valueAddress() {
    return memory.address() + valueOffset();
  }

  /** The value where it lies, read-only. */
  public MemorySegment value() {
    return memory.asSlice(valueOffset(), length()).asReadOnly();
  }

  @Override
  public int length() {
    return memory.get(JAVA_INT_UNALIGNED, offset + VALUE_LENGTH);
  }

  @Override
  public void writeTo(ByteBuf out) {
    out.writeBytes(memory.asSlice(valueOffset(), length()).asByteBuffer());
  }

  /** Loads the header, the key and a small value, without waiting to learn where they end. */
  public long touch() {
    long last = memory.byteSize() - 1;
    long sum = 0;
    for (int line = 0; line < TOUCHED_LINES; line++) {
      sum += memory.get(JAVA_BYTE, Math.min(last, offset + line * CACHE_LINE_BYTES));
    }
    return sum;
  }

  /** Static, as it is too large to inline, and would force each entry onto the heap. */
  static boolean hasKey(MemorySegment memory, int offset, Key key) {
    int length = memory.get(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH);
    long from = (long) offset + KEY;
    return length == key.length()
        && MemorySegment.mismatch(
                memory, from, from + length, MemorySegment.ofArray(Raw.array(key)), 0, length)
            < 0;
  }

  int segmentId() {
    return segmentId;
  }

  int offset() {
    return offset;
  }

  int size() {
    return size(keyLength(), length());
  }

  int hash() {
    return memory.get(JAVA_INT_UNALIGNED, offset + HASH);
  }

  void setUses(int uses) {
    memory.set(JAVA_BYTE, offset + USES, (byte) uses);
  }

  boolean isRemoved() {
    return memory.get(JAVA_BYTE, offset + REMOVED) != 0;
  }

  void markRemoved() {
    memory.set(JAVA_BYTE, offset + REMOVED, (byte) 1);
  }

  private int keyLength() {
    return memory.get(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH);
  }

  private int valueOffset() {
    return offset + KEY + keyLength();
  }
}
