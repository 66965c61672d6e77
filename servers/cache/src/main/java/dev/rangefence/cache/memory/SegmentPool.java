package dev.rangefence.cache.memory;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A server's native memory, which never passes the limit. Any partition may take any of it. A
 * segment is in use, then retired while readers may still be in it, then idle. Memory is taken from
 * the system only when no segment is idle. Segments have one size and are cut from one block, but
 * for those that hold a single larger entry.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Written under the lock, and read without it.
final class SegmentPool {
  /** No segment has the id 0. */
  private static final int FIRST_ID = 1;

  private record Retired(Segment segment, long graceEpoch) {}

  private final long limitBytes;
  private final int segmentBytes;
  private final Pins pins;
  private final long[] addressById;
  private final @Nullable Segment[] segments;
  private final NativeBlock block;
  private final Map<Integer, NativeBlock> largeBlocks = new HashMap<>();
  private final BitSet takenIds = new BitSet();
  private final Queue<Retired> retired = new ArrayDeque<>();
  private final ArrayDeque<Segment> idle = new ArrayDeque<>();
  private final AtomicLong heapBytes = new AtomicLong();
  private volatile long allocatedBytes;
  private volatile long inUseBytes;
  private volatile long taken;

  SegmentPool(long limitBytes, int segmentBytes, Pins pins, long[] addressById) {
    this.limitBytes = limitBytes;
    this.segmentBytes = segmentBytes;
    this.pins = pins;
    this.addressById = addressById;
    this.segments = new Segment[(int) (limitBytes / segmentBytes)];
    this.block = new NativeBlock((long) segments.length * segmentBytes);
  }

  long limitBytes() {
    return limitBytes;
  }

  int segmentBytes() {
    return segmentBytes;
  }

  /** Counts heap against the limit. It may be negative. */
  void chargeHeap(long bytes) {
    if (bytes != 0) {
      heapBytes.addAndGet(bytes);
    }
  }

  long heapBytes() {
    return heapBytes.get();
  }

  long heldBytes() {
    return allocatedBytes + heapBytes.get();
  }

  /** What is left of the limit once idle and retired segments are used again. */
  long roomBytes() {
    return limitBytes - inUseBytes - heapBytes.get();
  }

  /** The number of segments taken so far, which is the clock by which they age. */
  long now() {
    return taken;
  }

  /** Whether the next segment would have to be memory that has never been used. */
  synchronized boolean isDry() {
    return idle.isEmpty() && retired.isEmpty();
  }

  Segment segmentOf(Entry entry) {
    return requireNonNull(segments[entry.segmentId() - FIRST_ID]);
  }

  /**
   * Returns an empty segment that {@code entryBytes} fit in, or null if there is no room just now.
   */
  synchronized @Nullable Segment take(int entryBytes) {
    reclaim();
    int bytes = Math.max(entryBytes, segmentBytes);
    boolean standard = bytes == segmentBytes;
    long roomBytes = limitBytes - heapBytes.get();
    while (!idle.isEmpty() && allocatedBytes + (standard ? 0 : bytes) > roomBytes) {
      free(idle.pop());
    }
    Segment segment;
    if (standard && !idle.isEmpty()) {
      segment = idle.pop();
    } else if (allocatedBytes + bytes <= roomBytes) {
      segment = allocate(bytes);
    } else {
      return null;
    }
    inUseBytes += bytes;
    taken++;
    return segment;
  }

  /** Takes back a segment that the index no longer leads to. */
  synchronized void retire(Segment segment) {
    inUseBytes -= segment.bytes();
    retired.add(new Retired(segment, pins.graceEpoch()));
  }

  synchronized void close() {
    largeBlocks.values().forEach(NativeBlock::free);
    block.free();
  }

  private void reclaim() {
    while (!retired.isEmpty() && pins.reach(retired.element().graceEpoch())) {
      Segment segment = retired.remove().segment();
      if (segment.bytes() == segmentBytes) {
        segment.reset();
        idle.push(segment);
      } else {
        free(segment);
      }
    }
  }

  private Segment allocate(int bytes) {
    int place;
    MemorySegment memory;
    if (bytes == segmentBytes) {
      place = takenIds.nextClearBit(0);
      memory = block.memory().asSlice((long) place * segmentBytes, bytes);
      block.prepareBeyond((place + 1L) * segmentBytes);
    } else {
      place = takenIds.previousClearBit(segments.length - 1); // Leaves no hole in a huge page.
      NativeBlock own = new NativeBlock(bytes);
      largeBlocks.put(FIRST_ID + place, own);
      memory = own.memory();
    }
    Segment segment = new Segment(FIRST_ID + place, memory);
    takenIds.set(place);
    segments[place] = segment;
    addressById[segment.id()] = memory.address();
    allocatedBytes += bytes;
    return segment;
  }

  private void free(Segment segment) {
    takenIds.clear(segment.id() - FIRST_ID);
    segments[segment.id() - FIRST_ID] = null;
    allocatedBytes -= segment.bytes();
    NativeBlock own = largeBlocks.remove(segment.id());
    if (own == null) {
      NativeBlock.release(segment.memory());
    } else {
      own.free();
    }
  }
}
