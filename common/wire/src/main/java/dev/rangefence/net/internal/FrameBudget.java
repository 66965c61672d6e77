package dev.rangefence.net.internal;

import dev.rangefence.core.internal.FairShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that many links together hold in frames that have not all arrived. */
interface FrameBudget {
  /** For nodes, which are few, and for replies, which were asked for. */
  FrameBudget UNLIMITED = new Pool(Long.MAX_VALUE);

  /** The JVM's limit on direct memory is that on its heap, unless it is set apart. */
  Pool OF_CLIENTS = new Pool(Runtime.getRuntime().maxMemory() / 4);

  boolean tryTake(long bytes);

  void release(long bytes);

  /** A limit, all of which anybody may take. */
  final class Pool implements FrameBudget {
    private final AtomicLong freeBytes;

    /** Only users who have logged in get an entry, so the cluster's list of users bounds it. */
    private final Map<String, FrameBudget> shares = new ConcurrentHashMap<>();

    Pool(long limitBytes) {
      freeBytes = new AtomicLong(limitBytes);
    }

    /** The {@link FairShare} of this pool for all the links of one user. */
    FrameBudget shareOf(String user) {
      return shares.computeIfAbsent(user, name -> new Share(this));
    }

    @Override
    public boolean tryTake(long bytes) {
      if (freeBytes.addAndGet(-bytes) < 0) {
        release(bytes);
        return false;
      }
      return true;
    }

    @Override
    public void release(long bytes) {
      freeBytes.addAndGet(bytes);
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
          FairShare.allows(heldBytes + bytes, pool.freeBytes.get() - bytes) && pool.tryTake(bytes);
      heldBytes += granted ? bytes : 0;
      return granted;
    }

    @Override
    public synchronized void release(long bytes) {
      heldBytes -= bytes;
      pool.release(bytes);
    }
  }

  /** Ends the link whose frame did not fit. */
  final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted() {
      super("no memory is left for unfinished requests");
    }
  }
}
