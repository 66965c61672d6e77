package dev.rangefence.net.internal;

import dev.rangefence.core.internal.FairShare;
import dev.rangefence.core.internal.MemoryBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Bounds the memory that many links together hold in frames that have not all arrived. */
interface FrameBudget {
  /** For the messages of nodes that cannot be done without. */
  FrameBudget UNLIMITED = new Pool(Long.MAX_VALUE);

  /** The JVM's limit on direct memory is that on its heap, unless it is set apart. */
  Pool OF_CLIENTS = new Pool(MemoryBudget.bytesOfHeap(4));

  /** For their other messages. It is apart, so that no client can starve them. */
  Pool OF_NODES = new Pool(MemoryBudget.bytesOfHeap(4));

  boolean tryTake(long bytes);

  /** Whether a frame that has stopped arriving should give up what it holds. */
  boolean isScarce();

  void release(long bytes);

  /** A limit, all of which anybody may take. */
  final class Pool implements FrameBudget {
    private final MemoryBudget memory;

    /** Only users who have logged in get an entry, so the cluster's list of users bounds it. */
    private final Map<String, FrameBudget> shares = new ConcurrentHashMap<>();

    Pool(long limitBytes) {
      memory = new MemoryBudget(limitBytes);
    }

    /** The {@link FairShare} of this pool for all the links of one user. */
    FrameBudget shareOf(String user) {
      return shares.computeIfAbsent(user, name -> new Share(this));
    }

    @Override
    public boolean tryTake(long bytes) {
      return memory.tryTake(bytes);
    }

    @Override
    public boolean isScarce() {
      return memory.isScarce();
    }

    @Override
    public void release(long bytes) {
      memory.release(bytes);
    }
  }

  /** One user's part of a pool. */
  final class Share implements FrameBudget {
    private final Pool pool;
    private long heldBytes;

    private Share(Pool pool) {
      this.pool = pool;
    }

    @Override
    public synchronized boolean tryTake(long bytes) {
      boolean granted =
          FairShare.allows(heldBytes + bytes, pool.memory.freeBytes() - bytes)
              && pool.tryTake(bytes);
      heldBytes += granted ? bytes : 0;
      return granted;
    }

    @Override
    public boolean isScarce() {
      return pool.isScarce();
    }

    @Override
    public synchronized void release(long bytes) {
      heldBytes -= bytes;
      pool.release(bytes);
    }
  }

  /** Ends a link whose frame did not fit, and cannot be done without. */
  final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted() {
      super("no memory is left for unfinished requests");
    }
  }
}
