package dev.rangefence.gateway;

import dev.rangefence.core.internal.FairShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that all connections of the process hold in commands, transactions and replies.
 *
 * <p>A connection gets a {@link FairShare}, and so do the connections of one user together. The
 * more one holds the sooner it is turned down, so hoarders of large values leave room for smaller
 * ones. Each connection also has a small allowance for everyday commands, which may take the total
 * to one and a half times the limit.
 */
final class MemoryPool {
  private static final int ALLOWANCE_BYTES = 32 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusals = new AtomicLong();

  /** Only users who have logged in get an entry, so the cluster's list of users bounds it. */
  private final Map<String, AtomicLong> bytesByUser = new ConcurrentHashMap<>();

  MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account newAccount() {
    return new Account();
  }

  long usedBytes() {
    return usedBytes.get();
  }

  /** How often a connection has been turned down. */
  long refusals() {
    return refusals.get();
  }

  /** Whether there is memory to spare for what could also wait. */
  boolean hasPlenty() {
    return usedBytes() < limitBytes / 2;
  }

  /** Whether even the allowances are used up. */
  boolean isExhausted() {
    return usedBytes() > limitBytes + limitBytes / 2;
  }

  /** One connection's share. Only that connection's thread uses it. */
  final class Account {
    private long heldBytes;
    private @Nullable AtomicLong userBytes;

    /** Counts what the connection holds, now and later, as this user's. */
    void assignTo(String user) {
      long bytes = heldBytes;
      release(bytes);
      userBytes = bytesByUser.computeIfAbsent(user, _ -> new AtomicLong());
      take(bytes);
    }

    boolean isPastAllowance() {
      return heldBytes > ALLOWANCE_BYTES;
    }

    boolean tryTake(long bytes) {
      take(bytes); // First, so that two threads cannot both get the last of the memory.
      long claim = heldBytes + (userBytes == null ? 0 : userBytes.get());
      if (isPastAllowance() ? FairShare.allows(claim, limitBytes - usedBytes()) : !isExhausted()) {
        return true;
      }
      release(bytes);
      refusals.incrementAndGet();
      return false;
    }

    /** Whether it could have this much if nobody held anything. */
    boolean couldEverTake(long bytes) {
      return FairShare.allows(userBytes == null ? bytes : 2 * bytes, limitBytes - bytes);
    }

    /** For what cannot be turned down, and is bounded by other means. */
    void take(long bytes) {
      heldBytes += bytes;
      usedBytes.addAndGet(bytes);
      if (userBytes != null) {
        userBytes.addAndGet(bytes);
      }
    }

    void release(long bytes) {
      take(-bytes);
    }
  }
}
