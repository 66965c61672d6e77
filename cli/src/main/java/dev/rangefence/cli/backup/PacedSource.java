package dev.rangefence.cli.backup;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.ClusterView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Reads a view no faster than leaves each storage group free for its users. */
final class PacedSource implements PartCopier.Source {
  static final int READS_PER_GROUP = 6;

  /**
   * A storage node of release 0.4 lets 32 reads of a view be open, and 16 processes may share it.
   */
  private static final int READS_PER_OLDER_GROUP = 2;

  /** Finding a key costs storage about as much as reading this many bytes of a value. */
  private static final int KEY_COST_BYTES = 256;

  private final ClusterView view;
  private final int readsPerGroup;
  private final double nanosPerByte;
  private final Map<Integer, Semaphore> turns = new ConcurrentHashMap<>();

  private volatile long activeNanos = System.nanoTime();

  PacedSource(ClusterView view, long bytesPerSecond, ClusterVersion version) {
    this.view = view;
    this.readsPerGroup =
        version.isAtLeast(ClusterVersion.V0_5) ? READS_PER_GROUP : READS_PER_OLDER_GROUP;
    this.nanosPerByte = readsPerGroup * 1e9 / bytesPerSecond;
  }

  /** Since when it has been waiting for storage: the last time that a read began, or ended well. */
  long activeNanos() {
    return activeNanos;
  }

  @Override
  public Page keys(Cursor cursor) {
    return inTurn(
        cursor.interval().first(),
        () -> view.keys(cursor),
        page -> (long) KEY_COST_BYTES * page.entries().size());
  }

  @Override
  public List<Stored> values(List<Key> keys) {
    return inTurn(
        keys.getFirst().position(),
        () -> view.values(keys),
        values ->
            values.stream()
                .mapToLong(it ->
                    KEY_COST_BYTES + Compression.stored(Objects.requireNonNull(it.value())).length)
                .sum());
  }

  <T> T inTurn(long position, Supplier<CompletableFuture<T>> read, ToLongFunction<T> costBytes) {
    Semaphore turn =
        turns.computeIfAbsent(view.groupAt(position), _ -> new Semaphore(readsPerGroup, true));
    turn.acquireUninterruptibly();
    try {
      long startNanos = System.nanoTime();
      activeNanos = startNanos;
      T found = read.get().join();
      long dueNanos = startNanos + (long) (costBytes.applyAsLong(found) * nanosPerByte);
      Waiting.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      activeNanos = System.nanoTime();
      return found;
    } finally {
      turn.release();
    }
  }
}
