package dev.rangefence.client;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a Rangefence cluster. It is thread-safe, and meant to be shared by a process.
 *
 * <pre>{@code
 * try (RangefenceClient client = RangefenceClient.builder("127.0.0.1:7200").build()) {
 *   Key key = Key.of("theme:alice");
 *   Versioned current = client.get(key);
 *   client.put(key, Bytes.utf8("dark"), Condition.ifVersion(current.version()));
 * }
 * }</pre>
 *
 * <p>A read is never older than a write that was acknowledged before the read began. {@code put}
 * and {@code delete} succeed only if the write committed: each other outcome is its own checked
 * exception. {@link #write} gives the same four outcomes as values. The client never sends a write
 * again unless the first attempt was certainly not applied.
 *
 * <p>Futures complete on the client's event loop, or are complete at once when the client's copies
 * hold the answer. Don't block in their callbacks: waiting there for another future of the client
 * throws. Cancelling a write does not take it back once it has been sent, but this client's later
 * writes of its keys wait for it. Operations that overlap are not ordered: wait for one write of a
 * key before starting the next.
 */
public interface RangefenceClient extends AutoCloseable {
  /** Starts from any of the cluster's cache servers, given as {@code HOST:PORT[,HOST:PORT...]}. */
  static ClientBuilder builder(String seeds) {
    return builder(Address.parseList(seeds));
  }

  /** Starts from any of the cluster's cache servers. */
  static ClientBuilder builder(List<Address> seeds) {
    return new ClientBuilder(seeds);
  }

  /**
   * Reads one key.
   *
   * @throws ReadException if no fresh answer could be had
   */
  default Versioned get(Key key) {
    return getAll(List.of(key)).get(0);
  }

  /** Reads one key. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Versioned> getAsync(Key key) {
    return getAllAsync(List.of(key)).thenApply(answers -> answers.get(0));
  }

  /**
   * Reads up to 1,024 keys, and answers in their order. The answers are a snapshot: all were the
   * latest at one instant during the call.
   *
   * @throws ReadException if no fresh answer could be had for some key
   */
  default List<Versioned> getAll(List<Key> keys) {
    return getAll(keys, readTimeout());
  }

  /** As {@link #getAll(List)}, with a timeout of its own. */
  default List<Versioned> getAll(List<Key> keys, Duration timeout) {
    requireMayBlock();
    return Blocking.read(getAllAsync(keys, timeout), timeout);
  }

  /** As {@link #getAll}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys) {
    return getAllAsync(keys, readTimeout());
  }

  /** As {@link #getAllAsync(List)}, with a timeout of its own. */
  CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys, Duration timeout);

  /**
   * As {@link #getAllAsync(List)}, but lends each value to {@code reader}, which spares the client
   * some copying. It suits callers that parse or forward values and keep none of the bytes. Unless
   * it is a {@link ProvisionalReader}, the reader sees no answer before the whole snapshot is
   * proven.
   *
   * @return the number of keys found. It fails with a {@link ReadException}, or with what the
   *     reader threw.
   */
  default CompletableFuture<Integer> readInPlace(List<Key> keys, ValueReader reader) {
    return readInPlace(keys, reader, readTimeout());
  }

  /** As {@link #readInPlace(List, ValueReader)}, with a timeout of its own. */
  default CompletableFuture<Integer> readInPlace(
      List<Key> keys, ValueReader reader, Duration timeout) {
    return getAllAsync(keys, timeout)
        .thenApply(answers -> {
          int found = 0;
          for (int index = 0; index < answers.size(); index++) {
            Versioned answer = answers.get(index);
            if (answer.found()) {
              found++;
              reader.foundToKeep(index, answer.version(), answer.value());
            } else {
              reader.missing(index);
            }
          }
          return found;
        });
  }

  /**
   * Reads in several steps, all as of one instant during the call.
   *
   * <pre>{@code
   * boolean allowed = client.snapshot(view -> {
   *   List<Key> grants = grantKeysOf(view.get(user));
   *   return view.getAll(grants).stream().anyMatch(Versioned::found);
   * });
   * }</pre>
   *
   * <p>{@code reader} runs on this thread. It may be run again, as when a key changes under it, so
   * it should have no side effects. No run sees values of two instants. The read timeout covers all
   * runs.
   *
   * @return what the last run returned. What that run throws is thrown from here.
   * @throws ReadException if no snapshot could be had
   */
  <T extends @Nullable Object> T snapshot(Function<Snapshot, T> reader);

  /** As {@link #snapshot}. Runs after the first begin on the client's loop, and must not block. */
  default <T extends @Nullable Object> CompletableFuture<T> snapshotAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader) {
    return snapshotAsync(reader, readTimeout());
  }

  /**
   * As {@link #snapshotAsync(Function)}, with a timeout of its own for all runs. If the function's
   * stage waits for something else, the future may fail half a second after that timeout.
   */
  <T extends @Nullable Object> CompletableFuture<T> snapshotAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Duration timeout);

  /** Sets a value of up to 16 MiB, and returns its version once storage has committed it. */
  default Version put(Key key, Bytes value) throws RefusedException, UnknownOutcomeException {
    requireMayBlock();
    Objects.requireNonNull(value, "the value is null");
    return Blocking.unconditional(write(key, value, Condition.always()), writeTimeout());
  }

  /** Sets a value if {@code condition} holds, and returns its version. */
  default Version put(Key key, Bytes value, Condition condition)
      throws ConflictException, RefusedException, UnknownOutcomeException {
    requireMayBlock();
    Objects.requireNonNull(value, "the value is null");
    return Blocking.outcome(write(key, value, condition), writeTimeout()).orThrow();
  }

  /** As {@link #put(Key, Bytes)}. The future fails only with a {@link WriteException}. */
  default CompletableFuture<Version> putAsync(Key key, Bytes value) {
    return putAsync(key, value, Condition.always());
  }

  /** As {@link #put(Key, Bytes, Condition)}. The future fails with a {@link WriteException}. */
  default CompletableFuture<Version> putAsync(Key key, Bytes value, Condition condition) {
    Objects.requireNonNull(value, "the value is null");
    return write(key, value, condition)
        .thenCompose(end -> Blocking.committedOrFailed(end::orThrow));
  }

  /** Removes a key's value, if it has one, and returns the version of the removal. */
  default Version delete(Key key) throws RefusedException, UnknownOutcomeException {
    requireMayBlock();
    return Blocking.unconditional(write(key, null, Condition.always()), writeTimeout());
  }

  /** Removes a key's value if {@code condition} holds, and returns the version of the removal. */
  default Version delete(Key key, Condition condition)
      throws ConflictException, RefusedException, UnknownOutcomeException {
    requireMayBlock();
    return Blocking.outcome(write(key, null, condition), writeTimeout()).orThrow();
  }

  /** As {@link #delete(Key)}. The future fails only with a {@link WriteException}. */
  default CompletableFuture<Version> deleteAsync(Key key) {
    return deleteAsync(key, Condition.always());
  }

  /** As {@link #delete(Key, Condition)}. The future fails only with a {@link WriteException}. */
  default CompletableFuture<Version> deleteAsync(Key key, Condition condition) {
    return write(key, null, condition).thenCompose(end -> Blocking.committedOrFailed(end::orThrow));
  }

  /**
   * Sets a value, or removes it if {@code value} is null. The future never fails: it is for callers
   * that switch on the outcome.
   */
  default CompletableFuture<WriteOutcome> write(
      Key key, @Nullable Bytes value, Condition condition) {
    return write(key, value, condition, writeTimeout());
  }

  /** As {@link #write(Key, Bytes, Condition)}, with a timeout of its own. */
  CompletableFuture<WriteOutcome> write(
      Key key, @Nullable Bytes value, Condition condition, Duration timeout);

  /**
   * Applies a batch if all its checks hold, and returns the version of the keys that it put.
   *
   * @throws ConflictException if a check did not hold, in which case nothing changed
   */
  default Version commit(Batch batch)
      throws ConflictException, RefusedException, UnknownOutcomeException {
    requireMayBlock();
    return Blocking.<BatchOutcome>outcome(write(batch), writeTimeout(), BatchOutcome.Unknown::new)
        .orThrow();
  }

  /** As {@link #commit}. The future fails only with a {@link WriteException}. */
  default CompletableFuture<Version> commitAsync(Batch batch) {
    return write(batch).thenCompose(end -> Blocking.committedOrFailed(end::orThrow));
  }

  /** As {@link #commit}. The future never fails: it is for callers that switch on the outcome. */
  default CompletableFuture<BatchOutcome> write(Batch batch) {
    return write(batch, writeTimeout());
  }

  /** As {@link #write(Batch)}, with a timeout of its own. */
  CompletableFuture<BatchOutcome> write(Batch batch, Duration timeout);

  /**
   * Lists all keys under a prefix, as of one instant during the call.
   *
   * @throws ReadException if no fresh answer could be had, or the prefix has more than {@link
   *     Listing#MAX_KEYS}
   */
  default Listing list(Prefix prefix) {
    return list(ListCursor.of(prefix));
  }

  /**
   * As {@link #list(Prefix)}, for all keys from a cursor on, or with their values.
   *
   * @throws IllegalArgumentException if the cursor has a limit, which is for {@link #listPage}
   */
  default Listing list(ListCursor cursor) {
    requireMayBlock();
    return Blocking.read(listAsync(cursor), readTimeout());
  }

  /** As {@link #list(Prefix)}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listAsync(Prefix prefix) {
    return listAsync(ListCursor.of(prefix));
  }

  /** As {@link #list(ListCursor)}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listAsync(ListCursor cursor) {
    return listAsync(cursor, readTimeout());
  }

  /** As {@link #listAsync(ListCursor)}, with a timeout of its own. */
  default CompletableFuture<Listing> listAsync(ListCursor cursor, Duration timeout) {
    WholeListings.requireNoLimit(cursor);
    return snapshotAsync(view -> view.listAsync(cursor), timeout);
  }

  /**
   * Makes up to 1,024 whole listings as of one instant, under any tags, and answers in their order.
   *
   * @throws ReadException if no fresh answer could be had
   */
  default List<Listing> listAll(List<ListCursor> cursors) {
    requireMayBlock();
    return Blocking.read(listAllAsync(cursors), readTimeout());
  }

  /** As {@link #listAll}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<List<Listing>> listAllAsync(List<ListCursor> cursors) {
    return listAllAsync(cursors, readTimeout());
  }

  /** As {@link #listAllAsync(List)}, with a timeout of its own. */
  default CompletableFuture<List<Listing>> listAllAsync(
      List<ListCursor> cursors, Duration timeout) {
    List<ListCursor> fixed = List.copyOf(cursors);
    fixed.forEach(WholeListings::requireNoLimit);
    return snapshotAsync(view -> view.listAllAsync(fixed), timeout);
  }

  /**
   * Lists one page of up to 1,000 keys. More may follow, so decide nothing from a key's absence
   * here. Each page is of its own instant, unless they are read in one {@link #snapshot}.
   *
   * <pre>{@code
   * Listing page = client.listPage(ListCursor.of(prefix).limit(50));
   * show(page.keys());
   * page.next().ifPresent(cursor -> show(client.listPage(cursor).keys()));
   * }</pre>
   *
   * @throws ReadException if no fresh answer could be had
   */
  default Listing listPage(ListCursor cursor) {
    requireMayBlock();
    return Blocking.read(listPageAsync(cursor), readTimeout());
  }

  /** As {@link #listPage}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listPageAsync(ListCursor cursor) {
    return listPageAsync(cursor, readTimeout());
  }

  /** As {@link #listPageAsync(ListCursor)}, with a timeout of its own. */
  CompletableFuture<Listing> listPageAsync(ListCursor cursor, Duration timeout);

  /**
   * Reads the next page of all keys that have a value, from storage, in the order of {@link
   * Key#compareTo}. The pages are not a snapshot. The future fails with a {@link ReadException}.
   *
   * @param after null for the first page, and then the last page's {@link Page#resumeAfter}
   */
  default CompletableFuture<Page> scan(@Nullable Key after) {
    return scan(Interval.ALL, after);
  }

  /** As {@link #scan(Key)}, for the keys at some positions. Such scans can run side by side. */
  CompletableFuture<Page> scan(Interval positions, @Nullable Key after);

  /**
   * Completes once the client knows the cluster's ranges, and fails with a {@link ReadException} if
   * that takes longer than a read may. Operations wait for this by themselves; call it to fail
   * early on a wrong address or wrong credentials.
   *
   * <p>Before it completes, it also {@linkplain ClientBuilder#warmUp warms the client up}, so that
   * the first calls are nearly as quick as later ones.
   */
  CompletableFuture<Void> ready();

  /**
   * Returns the cache server that owns {@code key}, or nothing while none is known. It answers from
   * memory and never waits, so a front end can ask for each query which linked server to send it
   * to. The answer is advice: it may be a fraction of a second old, and names a crashed owner until
   * another server has taken over.
   */
  Optional<Location> locate(Key key);

  /** The timeout of reads that name none. */
  Duration readTimeout();

  /** The timeout of writes that name none. */
  Duration writeTimeout();

  /** What the client has done so far. */
  ClientStats stats();

  /**
   * Returns a view of this client that tells {@code listener} how each call through it ends. The
   * two share connections, copies and {@link #stats}, and closing either closes both.
   */
  default RangefenceClient observedBy(CallListener listener) {
    return ClientBuilder.observe(this, listener);
  }

  /**
   * Guards the blocking methods.
   *
   * @throws IllegalStateException on the client's own event loop, where they would wait for ever
   */
  void requireMayBlock();

  /**
   * Fails the open reads and the writes that have not been sent, waits for the others, and closes
   * the connections. A write with no answer within the write timeout ends as unknown, once no owner
   * can take it up. Called on the client's loop, or on any that was given to the same {@link
   * ClientBuilder#buildOnEach}, this returns at once and the rest follows.
   */
  @Override
  void close();
}
