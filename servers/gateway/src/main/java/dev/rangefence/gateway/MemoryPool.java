package dev.rangefence.gateway;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.FairShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that all connections of the process hold in commands, transactions and replies.
 *
 * <p>A connection gets a {@link FairShare}, and so do the connections of one user together. The
 * more one holds the sooner it is turned down, so hoarders of large values leave room for smaller
 * ones. Each connection also has a small allowance for everyday commands, which may take the total
 * to one and a half times the limit.
 *
 * <p>Replies to one user that carry the same large value hold one copy of it. It counts against
 * each of their connections, but only once against the user and the total.
 */
final class MemoryPool {
  private static final int ALLOWANCE_BYTES = 32 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusals = new AtomicLong();

  /** Only users who have logged in get an entry, so the cluster's list of users bounds it. */
  private final Map<String, AtomicLong> bytesByUser = new ConcurrentHashMap<>();

  private final Map<ValueId, SharedValue> sharedValues = new ConcurrentHashMap<>();

  private record ValueId(@Nullable AtomicLong userBytes, Key key, Version version) {}

  /** A large value that some replies carry. */
  final class SharedValue {
    private final ValueId id;
    private final Bytes bytes;

    /** Changed only inside the map's {@code compute}, which orders the threads. */
    private int holders = 1;

    private SharedValue(ValueId id, Bytes bytes) {
      this.id = id;
      this.bytes = bytes;
    }

    Bytes bytes() {
      return bytes;
    }

    /** Each holder calls this once, just before its account releases the value's size. */
    void leave() {
      sharedValues.compute(id, (_, _) -> holders == 1 ? null : addHolders(-1));
    }

    private SharedValue addHolders(int more) {
      holders += more;
      count(id.userBytes, (long) -more * bytes.length());
      return this;
    }
  }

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

  private void count(@Nullable AtomicLong userBytes, long bytes) {
    usedBytes.addAndGet(bytes);
    if (userBytes != null) {
      userBytes.addAndGet(bytes);
    }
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

    boolean poolHasPlenty() {
      return hasPlenty();
    }

    boolean isPastAllowance() {
      return heldBytes > ALLOWANCE_BYTES;
    }

    boolean tryTake(long bytes) {
      take(bytes); // First, so that two threads cannot both get the last of the memory.
      long share = heldBytes + (userBytes == null ? 0 : userBytes.get());
      if (isPastAllowance() ? FairShare.allows(share, limitBytes - usedBytes()) : !isExhausted()) {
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
      count(userBytes, bytes);
    }

    /** For a value whose size it has taken. It asks for the bytes unless a reply has them. */
    SharedValue share(Key key, Version version, Supplier<Bytes> bytes) {
      return sharedValues.compute(
          new ValueId(userBytes, key, version),
          (id, known) -> known == null ? new SharedValue(id, bytes.get()) : known.addHolders(1));
    }

    void release(long bytes) {
      take(-bytes);
    }
  }
}
