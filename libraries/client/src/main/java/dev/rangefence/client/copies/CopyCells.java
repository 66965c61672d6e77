package dev.rangefence.client.copies;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.protocol.LentBytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Copies, side by side in one array. A <em>cell</em> has a header, the key, and the value if that
 * is small, or else its {@link StoredValue}. Cells are reused, so the collector never has a copy to
 * trace or to move.
 *
 * <p>The array does not grow. When it is full, or has too many gaps, {@link CopyShard} moves the
 * cells to another.
 */
final class CopyCells {
  /**
   * A value with a larger {@link Compression#header} lies in the {@link Slabs}. That is one that is
   * longer, or compressed.
   */
  static final int MAX_SMALL_BYTES = 1024;

  /** Cells are placed and measured in these. */
  static final int WORD_BYTES = 8;

  /** The processor fetches the rest of a longer cell by itself, once it is being read. */
  static final int MAX_LINES = 5;

  /** No cell begins here. */
  static final int NONE = 0;

  private static final int VERSION = 0;
  private static final int SINCE = 8;
  private static final int TERM = 16;
  private static final int CONFIRMED_AT = 24;
  private static final int KEY_LENGTH = 28;
  private static final int VALUE_LENGTH = 30;
  private static final int READS_PER_VERSION = 32;
  private static final int KEY = 33;

  // What follows the key in place of a large value.
  private static final int SERIAL = 0;
  private static final int ADDRESS = 8;
  private static final int STORED_HEADER = 12;
  private static final int STORED_BYTES = 16;

  /** In place of the length of a value that is not in its cell. */
  private static final short LARGE = -1;

  private static final float STEPS_PER_READ = 4;

  /** A larger gap is left by a long key alone. It waits for the next move. */
  private static final int MAX_REUSED_WORDS = (MAX_SMALL_BYTES + 256) / WORD_BYTES;

  private static final int LINE_BYTES = 64;
  private static final int LINE_WORDS = LINE_BYTES / WORD_BYTES;

  private final byte[] bytes;
  private final ByteBuffer numbers;

  /** By size in words, the first gap. Each gap names the next. */
  private final int[] gaps = new int[MAX_REUSED_WORDS + 1];

  private int end = NONE + 1;
  private int usedWords;

  CopyCells(int words) {
    bytes = new byte[(end + words) * WORD_BYTES];
    numbers = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
  }

  static int wordsFor(int keyBytes, int valueHeader) {
    int inCell = valueHeader <= MAX_SMALL_BYTES ? valueHeader : STORED_BYTES;
    return (KEY + keyBytes + inCell + WORD_BYTES - 1) / WORD_BYTES;
  }

  int capacityWords() {
    return bytes.length / WORD_BYTES - 1;
  }

  int usedWords() {
    return usedWords;
  }

  boolean hasRoom(int words) {
    return hasGap(words) || end + words <= bytes.length / WORD_BYTES;
  }

  private boolean hasGap(int words) {
    return words <= MAX_REUSED_WORDS && gaps[words] != NONE;
  }

  private int take(int words) {
    usedWords += words;
    if (hasGap(words)) {
      int cell = gaps[words];
      gaps[words] = numbers.getInt(cell * WORD_BYTES);
      return cell;
    }
    end += words;
    return end - words;
  }

  /** Makes a cell with no lease, if it {@link #hasRoom}. A large value needs {@link #setStored}. */
  int add(Key key, long version, Payload value) {
    int header = Compression.header(value);
    boolean small = header <= MAX_SMALL_BYTES;
    int cell = take(wordsFor(key.length(), header));
    int at = cell * WORD_BYTES;
    Arrays.fill(bytes, at, at + KEY, (byte) 0);
    numbers.putLong(at + VERSION, version);
    numbers.putShort(at + KEY_LENGTH, (short) key.length());
    numbers.putShort(at + VALUE_LENGTH, small ? (short) value.length() : LARGE);
    System.arraycopy(Raw.array(key), 0, bytes, at + KEY, key.length());
    if (small && value instanceof LentBytes lent) {
      lent.view().get(bytes, at + KEY + key.length(), value.length());
    } else if (small) {
      System.arraycopy(Raw.array((Bytes) value), 0, bytes, at + KEY + key.length(), value.length());
    }
    return cell;
  }

  /** Copies a cell of another array, and returns its place here. */
  int add(CopyCells from, int cell) {
    int words = from.words(cell);
    int to = take(words);
    System.arraycopy(from.bytes, cell * WORD_BYTES, bytes, to * WORD_BYTES, words * WORD_BYTES);
    return to;
  }

  void remove(int cell) {
    int words = words(cell);
    usedWords -= words;
    if (words <= MAX_REUSED_WORDS) {
      numbers.putInt(cell * WORD_BYTES, gaps[words]);
      gaps[words] = cell;
    }
  }

  private int words(int cell) {
    return wordsFor(keyLength(cell), valueHeader(cell));
  }

  private int valueAt(int cell) {
    return cell * WORD_BYTES + KEY + keyLength(cell);
  }

  private boolean isLarge(int cell) {
    return numbers.getShort(cell * WORD_BYTES + VALUE_LENGTH) == LARGE;
  }

  void setStored(int cell, long serial, int address, int header) {
    numbers.putLong(valueAt(cell) + SERIAL, serial);
    numbers.putInt(valueAt(cell) + ADDRESS, address);
    numbers.putInt(valueAt(cell) + STORED_HEADER, header);
  }

  /** {@link Slabs#NONE} if the value is in the cell. */
  int address(int cell) {
    return isLarge(cell) ? numbers.getInt(valueAt(cell) + ADDRESS) : Slabs.NONE;
  }

  int keyLength(int cell) {
    return numbers.getShort(cell * WORD_BYTES + KEY_LENGTH);
  }

  int valueHeader(int cell) {
    return isLarge(cell)
        ? numbers.getInt(valueAt(cell) + STORED_HEADER)
        : numbers.getShort(cell * WORD_BYTES + VALUE_LENGTH);
  }

  boolean isOf(int cell, Key key) {
    byte[] name = Raw.array(key);
    int at = cell * WORD_BYTES + KEY;
    return keyLength(cell) == name.length
        && Arrays.equals(bytes, at, at + name.length, name, 0, name.length);
  }

  /**
   * Lists a word in each of the first cache lines of a copy of about this size, and returns how
   * many. It writes {@link #MAX_LINES}, which is quicker than deciding.
   */
  static int listLines(int cell, int sizeBytes, int[] into, int at) {
    int words =
        sizeBytes > MAX_SMALL_BYTES + 4 * LINE_BYTES ? LINE_WORDS : sizeBytes / (WORD_BYTES + 1);
    for (int line = 0; line < MAX_LINES; line++) {
      into[at + line] = cell + Math.min(words, line * LINE_WORDS);
    }
    return Math.min(MAX_LINES, (words + 2 * LINE_WORDS - 1) / LINE_WORDS);
  }

  /** Loads a word, which need not be in any cell by now. */
  int touch(int word) {
    int at = word * WORD_BYTES;
    return at < bytes.length ? bytes[at] : 0;
  }

  void read(int cell, Copy into) {
    int at = cell * WORD_BYTES;
    int length = valueHeader(cell);
    into.encodedVersion = numbers.getLong(at + VERSION);
    into.version = Math.max(0, into.encodedVersion);
    into.sinceNanos = numbers.getLong(at + SINCE);
    if (isLarge(cell)) {
      into.stored = new StoredValue(numbers.getLong(valueAt(cell) + SERIAL), address(cell), length);
    } else {
      into.borrow(bytes, valueAt(cell), Math.max(0, length));
    }
  }

  long version(int cell) {
    return Math.max(0, numbers.getLong(cell * WORD_BYTES + VERSION));
  }

  void setAbsence(int cell, long encodedVersion) {
    numbers.putLong(cell * WORD_BYTES + VERSION, encodedVersion);
  }

  void setSince(int cell, long nanos) {
    numbers.putLong(cell * WORD_BYTES + SINCE, nanos);
  }

  /** Its number in {@link LeaseTerms}. None unless the owner has leased this very version. */
  long term(int cell) {
    return numbers.getLong(cell * WORD_BYTES + TERM);
  }

  void setTerm(int cell, long number) {
    numbers.putLong(cell * WORD_BYTES + TERM, number);
  }

  /** How many connections had opened when a server last gave or confirmed this value. */
  int confirmedAt(int cell) {
    return numbers.getInt(cell * WORD_BYTES + CONFIRMED_AT);
  }

  void confirm(int cell, int opened) {
    numbers.putInt(cell * WORD_BYTES + CONFIRMED_AT, Math.max(confirmedAt(cell), opened));
  }

  /** A moving mean over the key's earlier versions. */
  float readsPerVersion(int cell) {
    return Byte.toUnsignedInt(bytes[cell * WORD_BYTES + READS_PER_VERSION]) / STEPS_PER_READ;
  }

  void setReadsPerVersion(int cell, float reads) {
    bytes[cell * WORD_BYTES + READS_PER_VERSION] =
        (byte) Math.min(0xff, Math.round(reads * STEPS_PER_READ));
  }
}
