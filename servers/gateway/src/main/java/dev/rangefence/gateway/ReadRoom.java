package dev.rangefence.gateway;

import dev.rangefence.client.Listing;
import java.util.function.Supplier;

/** What one read holds of its connection's memory. It takes room before it unpacks anything. */
final class ReadRoom {
  /** The objects that stand for one key in a command, a listing or a reply. */
  static final int KEY_OVERHEAD_BYTES = 96;

  static final String NONE_LEFT = "the gateway has no memory left for replies";

  private final MemoryPool.Account memory;
  private long heldBytes;
  private boolean released;

  ReadRoom(MemoryPool.Account memory) {
    this.memory = memory;
  }

  /** What the page's keys take once each is whole, with its prefix. */
  static long unpackedBytes(Listing page) {
    return page.keyBytes() + (long) KEY_OVERHEAD_BYTES * page.size();
  }

  /** Makes a reply while it holds this much, or else the error that there is no room. */
  static Resp holding(MemoryPool.Account memory, long bytes, Supplier<Resp> reply) {
    ReadRoom room = new ReadRoom(memory);
    try {
      return room.tryTake(bytes) ? reply.get() : Failures.unavailable(NONE_LEFT);
    } finally {
      room.release();
    }
  }

  boolean tryTake(long bytes) {
    boolean taken = bytes == 0 || (!released && memory.tryTake(bytes));
    heldBytes += taken ? bytes : 0;
    return taken;
  }

  /** A step that outlives its read gets no more. */
  void release() {
    released = true;
    memory.release(heldBytes);
    heldBytes = 0;
  }
}
