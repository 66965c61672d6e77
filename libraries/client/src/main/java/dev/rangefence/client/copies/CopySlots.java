package dev.rangefence.client.copies;

/**
 * Finds cells by their keys' hashes, with linear probing. A <em>slot</em> also has what the choice
 * of copies needs, so that judging a copy never loads its cell.
 *
 * <p>Readers on any thread count their reads here with no synchronisation. A count that is lost, or
 * lands on the slot's next occupant, only blurs an estimate. In a cell it could land on a value.
 */
public final class CopySlots {
  public static final int NONE = -1;

  static final int SLOT_BYTES = 16;

  static final int CELL_BITS = 20;
  static final int MAX_CELL = (1 << CELL_BITS) - 1;

  /** Only keys that were chosen to collide get this far from their homes. They get no copy. */
  static final int MAX_PROBES = 256;

  private static final int HASH = 0;

  /** The copy's size, as far as it fits, above its cell. */
  private static final int PLACE = 1;

  /** Recent reads that found the key unchanged, in the units of {@link Popularity}. */
  private static final int POPULARITY = 2;

  /** The unit at the latest read, which serves as its time. Its last byte counts the reads. */
  private static final int LATEST = 3;

  private static final int ROW = 4;
  private static final int READS = 0xff;
  private static final int SIZE_STEP_BYTES = 16;

  /** Past these the counts tell nothing more, and hot copies are read with no store at all. */
  private static final int MAX_READS = 64;

  private static final int MAX_POPULARITY = 256;

  /** Caps a key's popularity at the rate that would have brought this many reads since its last. */
  private static final float MISSED_READS = 2;

  private final int capacity;
  private final int[] rows;

  CopySlots(int capacity) {
    this.capacity = capacity;
    this.rows = new int[capacity * ROW];
  }

  int capacity() {
    return capacity;
  }

  int home(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * capacity) >>> Integer.SIZE);
  }

  /** Loads the slots in which a search for this hash nearly always ends. */
  int touch(int hash) {
    int at = home(hash) * ROW;
    return rows[at] + rows[Math.min(at + 3 * ROW + PLACE, rows.length - 1)];
  }

  int next(int slot) {
    return slot + 1 == capacity ? 0 : slot + 1;
  }

  /** The first slot with this hash, from {@code slot} to the next empty one. */
  int seek(int hash, int slot) {
    int at = slot;
    for (int probes = 0; probes < capacity && !isEmpty(at); probes++) {
      if (hash(at) == hash) {
        return at;
      }
      at = next(at);
    }
    return NONE;
  }

  /** Where a key with this hash would go. Some slot must be empty. */
  int vacancy(int hash) {
    int at = home(hash);
    while (!isEmpty(at)) {
      at = next(at);
    }
    return at;
  }

  int distance(int from, int to) {
    return to >= from ? to - from : to - from + capacity;
  }

  boolean isEmpty(int slot) {
    return rows[slot * ROW + PLACE] == 0;
  }

  int hash(int slot) {
    return rows[slot * ROW + HASH];
  }

  int cell(int slot) {
    return rows[slot * ROW + PLACE] & MAX_CELL;
  }

  /** Rounded down, and at most 64 KiB, beyond which a size hardly changes a copy's worth. */
  int roughBytes(int slot) {
    return (rows[slot * ROW + PLACE] >>> CELL_BITS) * SIZE_STEP_BYTES;
  }

  void fill(int slot, int hash, int cell, int sizeBytes) {
    int steps = Math.min(sizeBytes / SIZE_STEP_BYTES, -1 >>> CELL_BITS);
    rows[slot * ROW + HASH] = hash;
    rows[slot * ROW + PLACE] = (steps << CELL_BITS) | cell;
  }

  void moveCell(int slot, int cell) {
    rows[slot * ROW + PLACE] = (rows[slot * ROW + PLACE] & ~MAX_CELL) | cell;
  }

  void copy(CopySlots from, int slot, int to) {
    System.arraycopy(from.rows, slot * ROW, rows, to * ROW, ROW);
  }

  /** Empties a slot, and moves up those that had to pass it. */
  void remove(int slot) {
    int gap = slot;
    for (int at = next(slot); !isEmpty(at); at = next(at)) {
      if (distance(home(hash(at)), at) >= distance(gap, at)) {
        copy(this, at, gap);
        gap = at;
      }
    }
    rows[gap * ROW + PLACE] = 0;
  }

  /** The reads of the current version. */
  int reads(int slot) {
    return rows[slot * ROW + LATEST] & READS;
  }

  void setCounts(int slot, float popularity, float unit, int reads) {
    rows[slot * ROW + POPULARITY] = Float.floatToRawIntBits(popularity);
    rows[slot * ROW + LATEST] = latest(unit, reads);
  }

  private static int latest(float unit, int reads) {
    return (Float.floatToRawIntBits(unit) & ~READS) | reads;
  }

  private float counted(int slot) {
    return Float.intBitsToFloat(rows[slot * ROW + POPULARITY]);
  }

  private float lastUnit(int slot) {
    return Float.intBitsToFloat(rows[slot * ROW + LATEST] & ~READS);
  }

  void countRead(int slot, float unit) {
    float popularity = counted(slot);
    int reads = Math.min(MAX_READS, reads(slot) + 1);
    if (popularity < MAX_POPULARITY * unit) {
      setCounts(slot, popularity + unit, unit, reads);
    } else if (rows[slot * ROW + LATEST] != latest(unit, reads)) {
      setCounts(slot, popularity, unit, reads);
    }
  }

  /** A once hot key that has gone quiet is marked down at once, without waiting for it to fade. */
  float popularity(int slot, float unit) {
    float idle = 1 - lastUnit(slot) / unit;
    return idle <= 0 ? counted(slot) : Math.min(counted(slot), MISSED_READS * unit / idle);
  }

  void rescale(float scale) {
    for (int slot = 0; slot < capacity; slot++) {
      setCounts(slot, counted(slot) * scale, lastUnit(slot) * scale, reads(slot));
    }
  }
}
