package dev.rangefence.cache.memory;

import dev.rangefence.core.internal.Invariant;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** A block of native memory that is filled with entries from front to back, and emptied whole. */
final class Segment {
  private final int id;

  private final MemorySegment memory;
  private int bytes;
  private int usedBytes;
  private int liveBytes;
  private long queuedAt;

  Segment(int id, MemorySegment memory) {
    this.id = id;
    this.memory = memory;
    this.bytes = (int) memory.byteSize();
  }

  int id() {
    return id;
  }

  MemorySegment memory() {
    return memory;
  }

  /** How much of its memory counts against the limit. The rest has never been written. */
  int bytes() {
    return bytes;
  }

  void setBytes(int bytes) {
    Invariant.check(
        usedBytes <= bytes && bytes <= memory.byteSize(), "a segment holds its entries");
    this.bytes = bytes;
  }

  int freeBytes() {
    return bytes - usedBytes;
  }

  /** Returns the next {@code entryBytes}, for the caller to write an entry in. */
  Entry append(int entryBytes) {
    Entry entry = new Entry(memory.address(), id, usedBytes);
    usedBytes += entryBytes;
    liveBytes += entryBytes;
    return entry;
  }

  void remove(Entry entry) {
    entry.markRemoved();
    liveBytes -= entry.size();
  }

  /** When it last joined the back of a queue, by {@link SegmentPool#now}. */
  long queuedAt() {
    return queuedAt;
  }

  void setQueuedAt(long now) {
    queuedAt = now;
  }

  int liveBytes() {
    return liveBytes;
  }

  boolean isEmpty() {
    return liveBytes == 0;
  }

  /** Whether copying its entries elsewhere would free enough to be worth it. */
  boolean isSparse() {
    return worthCopying(liveBytes);
  }

  /** Whether the same is true of only those entries that have been read. */
  boolean isCold() {
    int[] readBytes = {0};
    forEachLive(entry -> readBytes[0] += entry.uses() > 0 ? entry.size() : 0);
    return worthCopying(readBytes[0]);
  }

  private boolean worthCopying(int survivingBytes) {
    return survivingBytes * 4L < usedBytes * 3L;
  }

  void forEachLive(Consumer<Entry> action) {
    forEachLive(0, usedBytes, action);
  }

  /** Takes the entries that begin in so many bytes from an offset, and returns the next offset. */
  int forEachLive(int from, long bytes, Consumer<Entry> action) {
    int offset = from;
    while (offset < usedBytes && offset - from < bytes) {
      Entry entry = new Entry(memory.address(), id, offset);
      offset += entry.size();
      if (!entry.isRemoved()) {
        action.accept(entry);
      }
    }
    return offset;
  }

  void reset() {
    usedBytes = 0;
  }
}
