package dev.rangefence.client;

import dev.rangefence.core.internal.Payload;
import java.nio.ByteBuffer;

/**
 * The values of a table's less read copies, in blocks of a few huge arrays. A collector never moves
 * those, and a value that comes or goes leaves it next to nothing to trace, so this room does not
 * lengthen its pauses. The price is that each read copies the value out. See
 * journal/room-for-copies.md.
 *
 * <p>It is changed under the table's monitor. A block is reused only after its copy has left its
 * {@link CopyShard}, so a reader that has copied from it meanwhile finds that shard changed.
 */
final class Slabs {
  private static final int BLOCK_BYTES = 1024;
  private static final int BLOCK_BITS = 14;
  private static final int NO_BLOCK = -1;

  /** With its header it fills whole regions of G1, or over half of the largest. */
  static final int MAX_BYTES = ((1 << BLOCK_BITS) - 1) * BLOCK_BYTES;

  /** A smaller value would waste too much of its blocks. */
  private static final int MIN_VALUE_BYTES = 2 * BLOCK_BYTES;

  private static final int MAX_VALUE_BYTES = 1 << 20;

  private final byte[][] slabs;

  /** For each slab, the free block that follows each free block. */
  private final int[][] nextFree;

  private SlabSource source;
  private int count;
  private int firstFree = NO_BLOCK;
  private long freeBlocks;
  private long valueBytes;

  Slabs(SlabSource source) {
    this.source = source;
    this.slabs = new byte[source.maxSlabs()][];
    this.nextFree = new int[slabs.length][];
  }

  boolean suits(int length) {
    return slabs.length > 0 && length >= MIN_VALUE_BYTES && length <= MAX_VALUE_BYTES;
  }

  boolean hasRoom(int length) {
    return blocksFor(length) <= freeBlocks;
  }

  private static int blocksFor(int length) {
    return (length + BLOCK_BYTES - 1) / BLOCK_BYTES;
  }

  boolean tryGrow() {
    byte[] slab = count < slabs.length ? source.poll() : null;
    if (slab != null) {
      slabs[count] = slab;
      nextFree[count] = new int[slab.length / BLOCK_BYTES];
      freeAll(count++);
    }
    return slab != null;
  }

  private void freeAll(int slab) {
    for (int index = nextFree[slab].length - 1; index >= 0; index--) {
      free((slab << BLOCK_BITS) | index);
    }
  }

  private void free(int block) {
    nextFree[block >> BLOCK_BITS][indexOf(block)] = firstFree;
    firstFree = block;
    freeBlocks++;
  }

  private static int indexOf(int block) {
    return block & ((1 << BLOCK_BITS) - 1);
  }

  /** Copies in a value that it {@link #hasRoom} for. */
  Value store(Payload value) {
    ByteBuffer rest = ReadSet.view(value);
    int[] blocks = new int[blocksFor(value.length())];
    for (int i = 0; i < blocks.length; i++) {
      int block = firstFree;
      firstFree = nextFree[block >> BLOCK_BITS][indexOf(block)];
      blocks[i] = block;
      int length = Math.min(BLOCK_BYTES, rest.remaining());
      rest.get(slabs[block >> BLOCK_BITS], indexOf(block) * BLOCK_BYTES, length);
    }
    freeBlocks -= blocks.length;
    valueBytes += value.length();
    return new Value(slabs, blocks, value.length());
  }

  /** The last block first, so that the next value finds them in order. */
  void release(Value value) {
    for (int i = value.blocks.length - 1; i >= 0; i--) {
      free(value.blocks[i]);
    }
    valueBytes -= value.length;
  }

  long valueBytes() {
    return valueBytes;
  }

  void clear() {
    firstFree = NO_BLOCK;
    freeBlocks = 0;
    valueBytes = 0;
    for (int slab = 0; slab < count; slab++) {
      freeAll(slab);
    }
  }

  /** Leaves its share to the process's other clients, and grows no more. */
  void close() {
    source.forget(count);
    source = SlabSource.NONE;
  }

  /** A value that lies in the slabs for as long as its copy is in the table. */
  static final class Value implements Payload {
    private final byte[][] slabs;
    private final int[] blocks;
    private final int length;

    private Value(byte[][] slabs, int[] blocks, int length) {
      this.slabs = slabs;
      this.blocks = blocks;
      this.length = length;
    }

    @Override
    public int length() {
      return length;
    }

    byte[] copyOut() {
      byte[] whole = new byte[length];
      for (int i = 0; i < blocks.length; i++) {
        int at = i * BLOCK_BYTES;
        System.arraycopy(
            slabs[blocks[i] >> BLOCK_BITS],
            indexOf(blocks[i]) * BLOCK_BYTES,
            whole,
            at,
            Math.min(BLOCK_BYTES, length - at));
      }
      return whole;
    }
  }
}
