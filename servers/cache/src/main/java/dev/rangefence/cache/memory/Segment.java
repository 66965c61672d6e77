package dev.rangefence.cache.memory;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** A block of native memory that is filled with entries from front to back, and emptied whole. */
final class Segment {
  private final int id;

  private final MemorySegment memory;
  private int usedBytes;
  private int liveBytes;
  private long queuedAt;

  Segment(int id, MemorySegment memory) {
    this.id = id;
    this.memory = memory;
  }

  int id() {
    return id;
  }

  MemorySegment memory() {
    return memory;
  }

  int bytes() {
    return (int) memory.byteSize();
  }

  boolean fits(int entryBytes) {
    return entryBytes <= bytes() - usedBytes;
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
    int offset = 0;
    while (offset < usedBytes) {
      Entry entry = new Entry(memory.address(), id, offset);
      offset += entry.size();
      if (!entry.isRemoved()) {
        action.accept(entry);
      }
    }
  }

  void reset() {
    usedBytes = 0;
  }
}
