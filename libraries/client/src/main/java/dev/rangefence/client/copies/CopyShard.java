package dev.rangefence.client.copies;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The copies of some of the keys: few enough that moving them all to new arrays is no stall.
 *
 * <p>The loop alone changes it, under the write lock. Any thread may {@link #findLeased}, which
 * never waits: it reads whatever is there, and believes it only if the lock was not taken
 * meanwhile. Otherwise it finds nothing, which is always safe. That covers large values too, whose
 * space is released only after their copies have left.
 */
public final class CopyShard {
  /** The gaps among the cells stay below this share of them, and each copy is charged for that. */
  private static final int GAP_SHARE = 8;

  private static final int SPARE_WORDS = 256;
  private static final int SPARE_SLOTS = 8;
  private static final float MIN_LOAD = 0.3f;
  private static final float NEW_LOAD = 0.55f;
  private static final float MAX_LOAD = 0.7f;
  private static final int ATTEMPTS = 2;

  /** These two have room for no copy, so they never change. */
  private static final CopySlots NO_SLOTS = new CopySlots(1);

  private static final CopyCells NO_CELLS = new CopyCells(0);

  private final StampedLock lock = new StampedLock();
  private final LeaseTerms terms;
  private final StoredValues values;
  private CopySlots slots = NO_SLOTS;
  private CopyCells cells = NO_CELLS;
  private int size;

  public CopyShard(LeaseTerms terms, StoredValues values) {
    this.values = values;
    this.terms = terms;
  }

  /** What a copy takes, apart from its slot. See {@link Compression#header}. */
  static int sizeBytes(int keyBytes, int valueHeader) {
    int cellBytes = CopyCells.wordsFor(keyBytes, valueHeader) * CopyCells.WORD_BYTES;
    boolean small = valueHeader <= CopyCells.MAX_SMALL_BYTES;
    return cellBytes
        + cellBytes / GAP_SHARE
        + (small ? 0 : Slabs.sizeBytes(Compression.storedLength(valueHeader)));
  }

  int sizeBytes(int slot) {
    int cell = slots.cell(slot);
    return sizeBytes(cells.keyLength(cell), cells.valueHeader(cell));
  }

  /** Good until the loop's next change. Another thread may only guess by them. */
  CopySlots slots() {
    return slots;
  }

  /** Likewise. What a leased hit reads is changed only from here. */
  CopyCells cells() {
    return cells;
  }

  int size() {
    return size;
  }

  /** For the loop. */
  int find(Key key) {
    return find(slots, cells, key);
  }

  private static int find(CopySlots slots, CopyCells cells, Key key) {
    int hash = key.hashCode();
    int slot = slots.seek(hash, slots.home(hash));
    while (slot != CopySlots.NONE && !cells.isOf(slots.cell(slot), key)) {
      slot = slots.seek(hash, slots.next(slot));
    }
    return slot;
  }

  /** For the loop. */
  void read(int slot, Copy into) {
    cells.read(slots.cell(slot), into);
  }

  /** For the loop: the value of a copy that is here, or null if the slabs are lost. */
  @Nullable Bytes copyOut(StoredValue value) {
    return copyOut(value, lock.tryOptimisticRead());
  }

  /** Null also if the shard has changed since {@code stamp}. */
  private @Nullable Bytes copyOut(StoredValue value, long stamp) {
    if (!lock.validate(stamp)) {
      return null; // Its length may be anything.
    }
    Bytes bytes = values.recent().find(value.serial());
    if (bytes == null) {
      byte[] stored = values.copyOut(value);
      if (stored == null || !lock.validate(stamp)) {
        return null;
      }
      bytes = Compression.restore(value.header(), stored);
      values.recent().add(value.serial(), bytes);
    }
    return bytes;
  }

  private boolean takeValue(Copy copy, boolean onLoop, long stamp) {
    if (copy.stored == null && onLoop) {
      return true;
    }
    Bytes value = copy.stored == null ? copy.keep() : copyOut(copy.stored, stamp);
    if (value != null) {
      copy.hold(value);
    }
    return value != null;
  }

  /**
   * Fills in the key's copy and counts the read, if it has a lease that covers these clocks.
   *
   * @param onLoop whether a small value may be lent
   * @param unit what the read counts for, which may be 0
   */
  public boolean findLeased(
      Key key, int guess, long nowNanos, long nowMillis, boolean onLoop, float unit, Copy into) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      long stamp = lock.tryOptimisticRead();
      CopySlots seenSlots = slots;
      CopyCells seenCells = cells;
      try {
        boolean guessed =
            guess < seenSlots.capacity()
                && !seenSlots.isEmpty(guess)
                && seenSlots.hash(guess) == key.hashCode()
                && seenCells.isOf(seenSlots.cell(guess), key);
        int slot = guessed ? guess : find(seenSlots, seenCells, key);
        if (slot == CopySlots.NONE) {
          return false;
        }
        LeaseTerm term = terms.get(seenCells.term(seenSlots.cell(slot)));
        if (term == null || !term.covers(nowNanos, nowMillis)) {
          return false;
        }
        seenCells.read(seenSlots.cell(slot), into);
        if (takeValue(into, onLoop, stamp) && lock.validate(stamp)) {
          if (into.stored != null && !onLoop) {
            Raw.array(into.keep()); // Expands it here, and not in a callback on the loop.
          }
          if (unit > 0) {
            term.markUsed();
            seenSlots.countRead(slot, unit);
          } else {
            into.term = term;
          }
          return true;
        }
      } catch (IndexOutOfBoundsException torn) {
        if (lock.validate(stamp)) {
          throw torn;
        }
      }
    }
    return false;
  }

  /** Takes the lease off every copy with this hash, and returns how many had one. */
  int endLeases(int hash) {
    int ended = 0;
    for (int slot = slots.seek(hash, slots.home(hash));
        slot != CopySlots.NONE;
        slot = slots.seek(hash, slots.next(slot))) {
      if (cells.term(slots.cell(slot)) != LeaseTerms.NONE) {
        long stamp = lock.writeLock();
        cells.setTerm(slots.cell(slot), LeaseTerms.NONE);
        lock.unlockWrite(stamp);
        ended++;
      }
    }
    return ended;
  }

  public void lease(int slot, Key key, LeaseTerm term, long encodedVersion, long arrivedNanos) {
    int cell = slots.cell(slot);
    long number = terms.numberOf(term);
    long stamp = lock.writeLock();
    if (PageNames.mayReturn(key, encodedVersion)) {
      cells.setSince(cell, arrivedNanos);
    }
    if (cells.version(cell) == 0) {
      cells.setAbsence(cell, encodedVersion);
    }
    cells.setTerm(cell, number);
    lock.unlockWrite(stamp);
  }

  /** False only if the keys were chosen to collide. */
  boolean hasPlaceFor(int hash) {
    return slots.distance(slots.home(hash), slots.vacancy(hash)) < CopySlots.MAX_PROBES;
  }

  /** Whether its cells take 6 MiB, which is all that they may. */
  boolean isFull() {
    return cells.usedWords() >= CopySlots.MAX_CELL / 4 * 3;
  }

  /**
   * Takes a key that has no copy, if it {@link #hasPlaceFor} it and is not full. Returns its slot,
   * or none if the slabs cannot take its value.
   */
  public int add(Key key, long version, Payload value, long sinceNanos) {
    int header = Compression.header(value);
    growFor(CopyCells.wordsFor(key.length(), header));
    boolean large = header > CopyCells.MAX_SMALL_BYTES;
    int address = large ? values.store(value) : Slabs.NONE; // Last of all that needs memory.
    if (large && address == Slabs.NONE) {
      return CopySlots.NONE;
    }
    long stamp = lock.writeLock();
    try {
      int cell = cells.add(key, version, value);
      cells.setSince(cell, sinceNanos);
      if (large) {
        cells.setStored(cell, values.nextSerial(), address, header);
      }
      int slot = slots.vacancy(key.hashCode());
      slots.fill(slot, key.hashCode(), cell, sizeBytes(key.length(), header));
      size++;
      return slot;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void growFor(int words) {
    boolean fewSlots = size + 1 > MAX_LOAD * slots.capacity();
    if (!fewSlots && cells.hasRoom(words)) {
      return;
    }
    long stamp = lock.writeLock();
    try {
      if (fewSlots) {
        moveSlots();
      }
      if (!cells.hasRoom(words)) {
        moveCells(words);
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  public void remove(int slot) {
    int address = cells.address(slots.cell(slot));
    long stamp = lock.writeLock();
    try {
      cells.remove(slots.cell(slot));
      slots.remove(slot);
      size--;
      if (size + SPARE_SLOTS < MIN_LOAD * slots.capacity()) {
        moveSlots();
      }
      int usedWords = cells.usedWords();
      if (cells.capacityWords() - usedWords > usedWords / GAP_SHARE + 4 * SPARE_WORDS) {
        moveCells(0);
      }
    } finally {
      lock.unlockWrite(stamp);
      values.release(address);
    }
  }

  /** Needs no memory. */
  void clear() {
    CopySlots formerSlots = slots;
    CopyCells formerCells = cells;
    long stamp = lock.writeLock();
    size = 0;
    slots = NO_SLOTS;
    cells = NO_CELLS;
    lock.unlockWrite(stamp);
    for (int slot = 0; slot < formerSlots.capacity(); slot++) {
      if (!formerSlots.isEmpty(slot)) {
        values.release(formerCells.address(formerSlots.cell(slot)));
      }
    }
  }

  private void moveSlots() {
    CopySlots next = new CopySlots((int) (size / NEW_LOAD) + SPARE_SLOTS);
    for (int slot = 0; slot < slots.capacity(); slot++) {
      if (!slots.isEmpty(slot)) {
        next.copy(slots, slot, next.vacancy(slots.hash(slot)));
      }
    }
    slots = next;
  }

  private void moveCells(int moreWords) {
    int words = cells.usedWords() + moreWords;
    CopyCells next = new CopyCells(words + words / (2 * GAP_SHARE) + SPARE_WORDS);
    for (int slot = 0; slot < slots.capacity(); slot++) {
      if (!slots.isEmpty(slot)) {
        slots.moveCell(slot, next.add(cells, slots.cell(slot)));
      }
    }
    cells = next;
  }
}
