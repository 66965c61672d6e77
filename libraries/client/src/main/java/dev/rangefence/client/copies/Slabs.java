package dev.rangefence.client.copies;

import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The large values of all clients of a process, in a few huge arrays. A value that comes or goes
 * leaves the collector nothing to trace or to move. See journal/room-for-copies.md. Any thread.
 *
 * <p>A value lies in a chain of <em>runs</em>. Each begins with the address of the next, and the
 * length of its own part. Runs are taken in the order of their addresses, from where the last value
 * ended. Some space stays free, so that gaps merge before they are used again and chains stay
 * short.
 *
 * <p>The arrays are softly reachable, so the JVM takes them back before it runs out of memory. All
 * values are then <em>lost</em>, for good.
 */
final class Slabs {
  /** No value, or no further run. */
  static final int NONE = -1;

  /** Runs are placed and measured in these. */
  private static final int GRAIN_BYTES = 128;

  private static final int NEXT = 0;
  private static final int PART_LENGTH = 4;
  private static final int HEADER_BYTES = 8;
  private static final int FREE_SHARE = 16;

  private final int grainBits;
  private final int maxSlabs;
  private final SoftReference<ByteBuffer[]> slabs;

  // Guarded by this object's lock. A slab's last grain does not exist, so no run spans two.
  private final BitSet free = new BitSet();
  private int count;
  private int freeGrains;
  private int cursor;

  /** Takes the heap that a slab fills, its header included, which is a power of two. */
  Slabs(int slabBytes, long maxBytes) {
    this.grainBits = Integer.numberOfTrailingZeros(slabBytes / GRAIN_BYTES);
    this.maxSlabs = (int) Math.min(maxBytes / slabBytes, Integer.MAX_VALUE >> grainBits);
    this.slabs = new SoftReference<>(new ByteBuffer[maxSlabs]);
  }

  /** What a value takes on average, with its share of the free space. */
  static int sizeBytes(int length) {
    return length + length / FREE_SHARE + GRAIN_BYTES;
  }

  boolean areLost() {
    return slabs.get() == null;
  }

  /** Gives the arrays back to the JVM. */
  void lose() {
    slabs.clear();
  }

  /** Copies in what remains of {@code value}, and returns its address or {@link #NONE}. */
  int store(ByteBuffer value) {
    int address = reserve(value.remaining());
    for (int run = address; run != NONE; ) {
      ByteBuffer slab = slabOf(run);
      if (slab == null) {
        return NONE;
      }
      value.get(
          slab.array(),
          slab.arrayOffset() + offsetOf(run) + HEADER_BYTES,
          field(slab, run, PART_LENGTH));
      run = field(slab, run, NEXT);
    }
    return address;
  }

  /**
   * Copies a value out, and says whether it was still there. If it is released meanwhile, this
   * yields other bytes or throws {@link IndexOutOfBoundsException}, and the caller must find out.
   */
  boolean read(int address, byte[] into) {
    int run = address;
    for (int at = 0; at < into.length; ) {
      ByteBuffer slab = slabOf(run);
      int part = slab == null ? 0 : field(slab, run, PART_LENGTH);
      if (slab == null || part <= 0) {
        return false;
      }
      slab.get(offsetOf(run) + HEADER_BYTES, into, at, part);
      at += part;
      run = field(slab, run, NEXT);
    }
    return true;
  }

  /** Needs no memory. */
  synchronized void release(int address) {
    for (int run = address; run != NONE; ) {
      ByteBuffer slab = slabOf(run);
      if (slab == null) {
        return;
      }
      int grains = grainsFor(field(slab, run, PART_LENGTH));
      free.set(run, run + grains);
      freeGrains += grains;
      run = field(slab, run, NEXT);
    }
  }

  synchronized long heapBytes() {
    return ((long) count << grainBits) * GRAIN_BYTES;
  }

  private synchronized int reserve(int length) {
    // At worst, each run is of one grain.
    int mostGrains = 1 + length / (GRAIN_BYTES - HEADER_BYTES);
    while (freeGrains < mostGrains + (count << grainBits) / (FREE_SHARE + 1)) {
      if (!grow()) {
        return NONE;
      }
    }
    int address = nextFree();
    for (int run = address, left = length; left > 0; ) {
      ByteBuffer slab = slabOf(run);
      if (slab == null) {
        return NONE;
      }
      int part = Math.min(left, (free.nextClearBit(run) - run) * GRAIN_BYTES - HEADER_BYTES);
      left -= part;
      cursor = run + grainsFor(part);
      free.clear(run, cursor);
      freeGrains -= cursor - run;
      int next = left > 0 ? nextFree() : NONE;
      slab.putInt(offsetOf(run) + PART_LENGTH, part);
      slab.putInt(offsetOf(run) + NEXT, next);
      run = next;
    }
    return address;
  }

  private int nextFree() {
    int ahead = free.nextSetBit(cursor);
    return ahead >= 0 ? ahead : free.nextSetBit(0);
  }

  private boolean grow() {
    if (count == maxSlabs) {
      return false;
    }
    int grains = (1 << grainBits) - 1;
    // First, so that the others can make way for it.
    ByteBuffer slab = ByteBuffer.allocate(grains * GRAIN_BYTES);
    ByteBuffer[] all = slabs.get();
    if (all == null) {
      return false;
    }
    free.set(count << grainBits, (count << grainBits) + grains);
    freeGrains += grains;
    all[count++] = slab;
    return true;
  }

  /** A caller holds one slab at a time, which does not keep the JVM from taking the others. */
  private @Nullable ByteBuffer slabOf(int run) {
    ByteBuffer[] all = slabs.get();
    return all == null ? null : all[run >> grainBits];
  }

  private int offsetOf(int run) {
    return (run & ((1 << grainBits) - 1)) * GRAIN_BYTES;
  }

  private int field(ByteBuffer slab, int run, int field) {
    return slab.getInt(offsetOf(run) + field);
  }

  private static int grainsFor(int partLength) {
    return (HEADER_BYTES + partLength + GRAIN_BYTES - 1) / GRAIN_BYTES;
  }
}
