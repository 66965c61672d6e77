package dev.rangefence.gateway;

import dev.rangefence.core.internal.FairShare;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that one thread's connections hold in commands and replies. Each connection has
 * a small allowance that others cannot use up, so a few hoarders leave everyday commands working.
 * Beyond that, the connections of one user together get a {@link FairShare}.
 */
final class MemoryPool {
  private static final int ALLOWANCE_BYTES = 32 << 10;

  private final long limitBytes;
  private long usedBytes;

  /** Only users who have logged in get an entry, so the cluster's list of users bounds it. */
  private final Map<String, User> users = new HashMap<>();

  private static final class User {
    long heldBytes;
  }

  MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account newAccount() {
    return new Account();
  }

  long usedBytes() {
    return usedBytes;
  }

  /** Whether there is memory to spare for what could also wait. */
  boolean hasPlenty() {
    return usedBytes < limitBytes / 2;
  }

  /** One connection's share. */
  final class Account {
    private long heldBytes;
    private @Nullable User user;

    /** Counts what the connection holds, now and later, as this user's. */
    void assignTo(String name) {
      long bytes = heldBytes;
      release(bytes);
      user = users.computeIfAbsent(name, _ -> new User());
      take(bytes);
    }

    boolean tryTake(long bytes) {
      if (heldBytes + bytes > ALLOWANCE_BYTES && !fits(bytes)) {
        return false;
      }
      take(bytes);
      return true;
    }

    private boolean fits(long bytes) {
      long freeBytes = limitBytes - usedBytes - bytes;
      return user == null ? freeBytes >= 0 : FairShare.allows(user.heldBytes + bytes, freeBytes);
    }

    /** For what cannot be turned down, and is bounded by other means. */
    void take(long bytes) {
      heldBytes += bytes;
      usedBytes += bytes;
      if (user != null) {
        user.heldBytes += bytes;
      }
    }

    void release(long bytes) {
      take(-bytes);
    }
  }
}
