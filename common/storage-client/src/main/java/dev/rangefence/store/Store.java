package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Durable storage that checks a guard with every write.
 *
 * <p>A store belongs to one {@link Loop}. Call it there; its futures complete there, never inside
 * the call, and always within a few seconds. Reads fail only with {@link StoreUnavailable}. Writes
 * and installs never fail: whatever happens is one of their results. Calls are batched underneath,
 * and none is ordered with respect to another.
 */
public interface Store extends AutoCloseable {
  /** Makes the stores of one process, which may share connections or a pool. */
  @FunctionalInterface
  interface Opener extends AutoCloseable {
    /** Returns at once, on any thread, without waiting for storage to be reachable. */
    Store open(Loop loop);

    @Override
    default void close() {}
  }

  /** Reads a state that was current at some moment after this call (G8). */
  CompletableFuture<Stored> read(Key key);

  /** Like {@link #read} for each key, in the order given, but leaves the values behind (L9). */
  CompletableFuture<List<Version>> versions(List<Key> keys);

  /**
   * Makes one attempt to set the key's value, or to delete it if {@code value} is null. The
   * version's token must already be installed at the key's position (G4). The store may follow
   * redirects, but never repeats a request that could have been applied: the caller resends, with
   * the same version and value (G5, C6).
   */
  CompletableFuture<WriteResult> write(Key key, Version version, @Nullable Bytes value);

  /**
   * Raises the guard to {@code token} wherever in {@code interval} it is lower (G2). The result
   * speaks for the start of the interval, and the caller repeats the call for the rest (G3).
   */
  CompletableFuture<InstallResult> install(Interval interval, Token token);

  /** Reads the next few records, in the order of their keys. A whole scan is not a snapshot. */
  CompletableFuture<Page> scan(Cursor cursor);

  /** Like {@link #scan}, for a caller that wants only keys and versions: values may be empty. */
  default CompletableFuture<Page> scanKeys(Cursor cursor) {
    return scan(cursor);
  }

  /** Ends the calls that are still open, as if storage had not answered them. */
  @Override
  void close();
}
