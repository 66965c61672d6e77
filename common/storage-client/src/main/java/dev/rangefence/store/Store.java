package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.Optional;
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

    /** Says so if the process cannot report what it has seen of storage (G11). For any thread. */
    default Optional<String> witnessTrouble() {
      return Optional.empty();
    }

    @Override
    default void close() {}
  }

  /** Reads a state that was current at some moment after this call (G8). */
  CompletableFuture<Stored> read(Key key);

  /**
   * Like {@link #read}, on the terms of {@link #stampsByLease}. Busy storage may refuse it as
   * overloaded once {@code wantedNanos} have passed. An answer that comes later is still delivered.
   */
  default CompletableFuture<Stored> readByLease(Key key, long wantedNanos) {
    return read(key);
  }

  /**
   * Like {@link #read} for each key, in the order given, but leaves the values behind (L9). In a
   * call of up to 1,024 keys, those at one position are read as of one instant.
   */
  CompletableFuture<List<Stamp>> stamps(List<Key> keys);

  /**
   * Like {@link #stamps}, but quicker where storage can rely on its clocks instead of a quorum
   * (G14). It is for cache servers, whose hits rest on the same bound on clocks.
   */
  default CompletableFuture<List<Stamp>> stampsByLease(List<Key> keys) {
    return stamps(keys);
  }

  /** The versions of the keys' {@link #stamps}. */
  default CompletableFuture<List<Version>> versions(List<Key> keys) {
    return stamps(keys).thenApply(all -> all.stream().map(Stamp::version).toList());
  }

  /**
   * Like {@link #read} for the first {@code limit} keys at the prefix's position that begin with
   * {@code prefix} and whose bytes sort above those of {@code after}. The cost follows the page,
   * not the number of keys at the position.
   */
  CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit);

  /** Like {@link #list}, at the further cost of looking at the position's tombstones. */
  CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit);

  /**
   * Makes one attempt at {@code write}, whose token must already be installed at its position (G4).
   * The store may follow redirects, but never repeats a request that could have been applied: the
   * caller resends the same write (G5, C6). Storage decides in this order:
   *
   * <ol>
   *   <li>every key already has this version and this value: it is a resend, and was applied;
   *   <li>the guard is not the write's token: it is refused;
   *   <li>some key has this version or a higher one: it is fenced;
   *   <li>otherwise all of its changes are made in one step.
   * </ol>
   */
  CompletableFuture<WriteResult> write(Write write);

  /**
   * The same for a caller that is in a hurry. The write may pass others that wait, and may be
   * refused as overloaded if it cannot be sent within {@code withinNanos}.
   */
  default CompletableFuture<WriteResult> writeSoon(Write write, long withinNanos) {
    return write(write);
  }

  /**
   * Like {@link #write} for the last of some writes of the same keys, which took effect in turn
   * (C5). A store that may refuse a write for what it holds must try each, and apply all or none.
   *
   * @param writes under one token, with rising versions
   * @param withinNanos as for {@link #writeSoon}, or 0
   */
  default CompletableFuture<WriteResult> writeInTurn(List<Write> writes, long withinNanos) {
    return withinNanos == 0 ? write(writes.getLast()) : writeSoon(writes.getLast(), withinNanos);
  }

  /** Whether {@link #writeInTurn} takes so many writes, with so many bytes of keys and values. */
  default boolean takesInTurn(int writes, long bytes) {
    return true;
  }

  /** Sets one key's value, or deletes the key if {@code value} is null. */
  default CompletableFuture<WriteResult> write(Key key, Version version, @Nullable Bytes value) {
    return write(Write.of(key, version, value));
  }

  /**
   * Raises the guard to {@code token} wherever in {@code interval} it is lower (G2). An equal guard
   * that was installed for another holder outranks it (G10). The result speaks for the start of the
   * interval, and the caller repeats the call for the rest (G3).
   */
  CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder);

  /**
   * Like a read, of whether the guard at every position of {@code intervals} was installed for
   * {@code holder} (L10). Different positions may be read at different moments.
   */
  CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals);

  /**
   * Like a read, of a token at least as high as any installed, or set as a floor, anywhere. A
   * tablet that has lost its floor counts for nothing until it has a new one.
   */
  CompletableFuture<Token> highestToken();

  /** Like {@link #highestToken}, for the tablets of the one group that has {@code position}. */
  default CompletableFuture<HighestToken> highestTokenOfGroup(long position) {
    return highestToken().thenApply(token -> new HighestToken(token, List.of(Interval.ALL)));
  }

  /** Like {@link #highestToken}, for the one tablet that has {@code position}. */
  default CompletableFuture<HighestToken> highestTokenOfTablet(long position) {
    return highestTokenOfGroup(position);
  }

  /**
   * Cuts {@code intervals} into the shares that answer or stay silent together, as far as this
   * store knows. A question about one share does not wait for the others. A database is one group.
   */
  default List<List<Interval>> byGroup(List<Interval> intervals) {
    return intervals.isEmpty() ? List.of() : List.of(intervals);
  }

  /** Names the share of {@link #byGroup} that has {@code position}, alike in all of a process. */
  default int groupOf(long position) {
    return 0;
  }

  /** Reads the next few records, in the order of their keys. A whole scan is not a snapshot. */
  CompletableFuture<Page> scan(Cursor cursor);

  /** Like {@link #scan}, for a caller that wants only keys and versions: values may be empty. */
  default CompletableFuture<Page> scanKeys(Cursor cursor) {
    return scan(cursor);
  }

  /** Whether a loader may add keys under no guard, for as long as the cluster is closed (I11). */
  default boolean takesDirectLoads() {
    return true;
  }

  /** Ends the calls that are still open, as if storage had not answered them. */
  @Override
  void close();
}
