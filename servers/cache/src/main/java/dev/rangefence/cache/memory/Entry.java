package dev.rangefence.cache.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;
import static java.nio.ByteOrder.BIG_ENDIAN;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.link.Splices;
import dev.rangefence.protocol.AnswerBatch;
import io.netty.buffer.ByteBuf;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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

  /** How much {@link #touch} loads. That much must be readable past the start of any entry. */
  static final int TOUCHED_BYTES = 320;

  private static final int CACHE_LINE_BYTES = 64;

  /**
   * Entries are read by address through this constant, whose checks the compiler removes. Through a
   * segment of their own, each lookup would first wait for that object to come from memory.
   */
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final ValueLayout.OfLong WIRE_LONG = JAVA_LONG_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final ValueLayout.OfInt WIRE_INT = JAVA_INT_UNALIGNED.withOrder(BIG_ENDIAN);

  private static final int TENURE = 0;
  private static final int SINCE = 8;
  private static final int POSITION = 16;
  private static final int HASH = 24;
  private static final int KEY_LENGTH = 28;
  private static final int USES = 30;
  private static final int REMOVED = 31;
  private static final int KEY = 32;

  // After the key comes the answer as it is sent.
  private static final int VERSION = 0;
  private static final int VALUE_HEADER = 8;
  private static final int VALUE = 12;

  private final long address;
  private final int segmentId;
  private final int offset;

  Entry(long segmentAddress, int segmentId, int offset) {
    this.address = segmentAddress + offset;
    this.segmentId = segmentId;
    this.offset = offset;
  }

  /** Makes an entry with no key and no value, and returns its address. */
  static long absent() {
    long address = Arena.global().allocate(TOUCHED_BYTES, ALIGNMENT).address();
    new Entry(address, 0, 0).setUses(MAX_USES);
    return address;
  }

  static int size(int keyLength, int valueLength) {
    return (KEY + keyLength + VALUE + valueLength + ALIGNMENT - 1) & -ALIGNMENT;
  }

  void write(Key key, Version version, Bytes value, long sinceNanos, long tenureId, int uses) {
    MEMORY.set(JAVA_LONG_UNALIGNED, address + SINCE, sinceNanos);
    MEMORY.set(JAVA_LONG_UNALIGNED, address + POSITION, key.position());
    MEMORY.set(JAVA_INT_UNALIGNED, address + HASH, key.hashCode());
    MEMORY.set(JAVA_SHORT_UNALIGNED, address + KEY_LENGTH, (short) key.length());
    MEMORY.set(WIRE_LONG, answerAddress() + VERSION, version.value());
    MEMORY.set(WIRE_INT, answerAddress() + VALUE_HEADER, Compression.header(value));
    MEMORY.set(JAVA_BYTE, address + REMOVED, (byte) 0);
    setTenureId(tenureId);
    setUses(uses);
    MemorySegment.copy(Raw.array(key), 0, MEMORY, JAVA_BYTE, address + KEY, key.length());
    byte[] stored = Compression.stored(value);
    MemorySegment.copy(stored, 0, MEMORY, JAVA_BYTE, answerAddress() + VALUE, stored.length);
  }

  void copyFrom(Entry original) {
    MemorySegment.copy(MEMORY, original.address, MEMORY, address, original.size());
  }

  /** {@link Version#ABSENT} records that the key has no value. */
  public Version version() {
    return new Version(versionValue());
  }

  public long versionValue() {
    return MEMORY.get(WIRE_LONG, answerAddress() + VERSION);
  }

  /** A time, on this server's clock, by which this had become storage's latest (S1). */
  public long sinceNanos() {
    return MEMORY.get(JAVA_LONG_UNALIGNED, address + SINCE);
  }

  /** The tenure in which this was known to be storage's latest. In any other it is only a hint. */
  public long tenureId() {
    return MEMORY.get(JAVA_LONG_UNALIGNED, address + TENURE);
  }

  /** For the partition's loop only. Entries are aligned, so no reader sees half of the change. */
  public void setTenureId(long tenureId) {
    MEMORY.set(JAVA_LONG_UNALIGNED, address + TENURE, tenureId);
  }

  public long position() {
    return MEMORY.get(JAVA_LONG_UNALIGNED, address + POSITION);
  }

  public int uses() {
    return MEMORY.get(JAVA_BYTE, address + USES);
  }

  /** Tells eviction that the entry was read. */
  public void countUse() {
    int uses = uses();
    if (uses < MAX_USES) {
      setUses(uses + 1);
    }
  }

  public Key copyKey() {
    return Key.wrap(MEMORY.asSlice(address + KEY, keyLength()).toArray(JAVA_BYTE));
  }

  /** Returns null if the key has no value. */
  public @Nullable Bytes copyValue() {
    return version().isAbsent() ? null : copyValue(answerAddress());
  }

  private static Bytes copyValue(long answerAddress) {
    int header = header(answerAddress);
    return Compression.restore(
        header,
        MEMORY.asSlice(answerAddress + VALUE, Compression.storedLength(header)).toArray(JAVA_BYTE));
  }

  /** Where the value lies in the process's memory. A compressed one lies nowhere, and throws. */
  public long valueAddress() {
    Invariant.check(!Compression.isFlagged(header()), "only an expanded value is read in place");
    return answerAddress() + VALUE;
  }

  /** What {@link #writeAnswer} takes. */
  public long answerAddress() {
    return address + KEY + keyLength();
  }

  /** Appends an entry's version, header and value, as an {@link AnswerBatch} has them. */
  public static void writeAnswer(long answerAddress, ByteBuf out, Splices splices) {
    int length = VALUE + Compression.storedLength(header(answerAddress));
    if (splices.takes(length)) {
      splices.add(MEMORY.asSlice(answerAddress, length).asByteBuffer(), out);
    } else {
      write(answerAddress, length, out);
    }
  }

  /** The value where it lies, read-only. */
  public MemorySegment value() {
    return MEMORY.asSlice(valueAddress(), length()).asReadOnly();
  }

  /** The length of the value as it was written, which a compressed form begins with. */
  @Override
  public int length() {
    int header = header();
    return Compression.isFlagged(header) ? MEMORY.get(WIRE_INT, answerAddress() + VALUE) : header;
  }

  @Override
  public int header() {
    return header(answerAddress());
  }

  private static int header(long answerAddress) {
    return MEMORY.get(WIRE_INT, answerAddress + VALUE_HEADER);
  }

  @Override
  public void writeTo(ByteBuf out) {
    if (Compression.isFlagged(header())) {
      Raw.write(copyValue(answerAddress()), out);
    } else {
      writeStoredTo(out);
    }
  }

  @Override
  public void writeStoredTo(ByteBuf out) {
    write(answerAddress() + VALUE, Compression.storedLength(header()), out);
  }

  private static void write(long from, int length, ByteBuf out) {
    if (out.ensureWritable(length).hasMemoryAddress()) {
      int at = out.writerIndex();
      MemorySegment.copy(MEMORY, from, MEMORY, out.memoryAddress() + at, length);
      out.writerIndex(at + length);
    } else {
      out.writeBytes(MEMORY.asSlice(from, length).asByteBuffer());
    }
  }

  /** Loads the header, the key and a small value, without waiting to learn where they end. */
  static long touch(long address) {
    long sum = 0;
    for (int at = 0; at < TOUCHED_BYTES; at += CACHE_LINE_BYTES) {
      sum += MEMORY.get(JAVA_BYTE, address + at);
    }
    return sum;
  }

  /** Static, as it is too large to inline, and would force each entry onto the heap. */
  static boolean hasKey(long address, byte[] array, int offset, int length) {
    if (MEMORY.get(JAVA_SHORT_UNALIGNED, address + KEY_LENGTH) != length) {
      return false;
    }
    long difference = 0;
    if (length < Long.BYTES) {
      for (int at = 0; at < length; at++) {
        difference |= MEMORY.get(JAVA_BYTE, address + KEY + at) ^ array[offset + at];
      }
    } else {
      int last = length - Long.BYTES; // The last word may overlap the one before it.
      difference = wordsDiffer(address + KEY + last, array, offset + last);
      for (int at = 0; at < last; at += Long.BYTES) {
        difference |= wordsDiffer(address + KEY + at, array, offset + at);
      }
    }
    return difference == 0;
  }

  private static long wordsDiffer(long address, byte[] array, int offset) {
    return MEMORY.get(JAVA_LONG_UNALIGNED, address)
        ^ MemorySegment.ofArray(array).get(JAVA_LONG_UNALIGNED, offset);
  }

  int segmentId() {
    return segmentId;
  }

  int offset() {
    return offset;
  }

  int size() {
    return size(keyLength(), Compression.storedLength(header()));
  }

  /** The key's {@link Key#hashCode}. */
  public int hash() {
    return MEMORY.get(JAVA_INT_UNALIGNED, address + HASH);
  }

  void setUses(int uses) {
    MEMORY.set(JAVA_BYTE, address + USES, (byte) uses);
  }

  boolean isRemoved() {
    return MEMORY.get(JAVA_BYTE, address + REMOVED) != 0;
  }

  void markRemoved() {
    MEMORY.set(JAVA_BYTE, address + REMOVED, (byte) 1);
  }

  private int keyLength() {
    return MEMORY.get(JAVA_SHORT_UNALIGNED, address + KEY_LENGTH);
  }
}
