package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A store that others write, and that has the cache drop each key before a write of it commits (F1
 * to F9). It has no guards and no versions, so none of {@link Store}'s calls fits it.
 *
 * <p>Any thread may call it. Futures complete on any thread within seconds, and fail only with
 * {@link StoreUnavailable}.
 */
public interface FrontedStore extends AutoCloseable {
  /** How long a {@link Standing} holds, from before it was asked for (F7). */
  Duration TERM = Duration.ofSeconds(2);

  /** A tenth less than the term, for the clocks' drift. */
  Duration USABLE_TERM = TERM.multipliedBy(9).dividedBy(10);

  long NO_GENERATION = 0;

  /**
   * @param generation {@link #NO_GENERATION}, or a number of at least 2^62 that never comes back
   * @param kept the names of the tables whose values may be kept in it
   * @param problems for each other name, why not. A kept one is among them while its misses fail.
   */
  record Standing(long generation, Set<String> kept, Map<String, String> problems) {}

  /**
   * @param generation the one in which the value may be kept if no drop came since the call, or
   *     {@link #NO_GENERATION} if a write of the key may have been under way (F5)
   * @param written a position in the store's log that is past the writes that made such a value
   * @param replicated the position up to which a fail-over would keep that log
   */
  record Filled(Bytes value, long generation, long written, long replicated) {}

  /** The cache servers, as the relay sees them. Any thread may call it. */
  interface Owners {
    /** After a server's name, it is a {@link #trouble} that another relay may not have. */
    String TAKES_NO_DROPS = " takes no drops: it is out of reach, or lacks --front";

    /** This server's name. */
    String name();

    /** This server's cluster, or null while it is not a working member. */
    @Nullable ClusterId cluster();

    /** Completes once no server or client has a value of these keys from before the call (F3). */
    CompletableFuture<Void> drop(List<Key> keys);

    /** Why some drop would not complete just now. */
    CompletableFuture<Optional<String>> trouble();
  }

  /** The stored key in which a cluster records the database that it reads (F15). For any thread. */
  interface Register {
    /** Null until this process knows its cluster, and that it fronts tables. */
    @Nullable ClusterId cluster();

    /** How many cache servers share the work of looking for a successor. */
    default int servers() {
      return 1;
    }

    /** Reads a state that was current at some moment after this call. */
    CompletableFuture<Stored> read();

    /** Tries once to write the key if it has this version. Only a later read tells the outcome. */
    CompletableFuture<?> replace(Version version, Bytes value);
  }

  CompletableFuture<Standing> lease(ClusterId cluster);

  /** No lease and no read succeeds before this call. A later one replaces {@code register}. */
  void recordIn(Register register);

  /** What would keep a fail-over from being followed, or from being safe. */
  default Optional<String> warning() {
    return Optional.empty();
  }

  /** Reads a value that was current at some moment after this call. */
  CompletableFuture<Filled> fill(Key key);

  /** The same, for a value that will not be kept, and so need not be probed. */
  default CompletableFuture<Filled> peek(Key key) {
    return fill(key);
  }

  /** Reads values that were all current at one moment after this call (F6). */
  CompletableFuture<List<Bytes>> readTogether(List<Key> keys);

  /** Has this process be the relay whenever no other is. A later call replaces {@code owners}. */
  void relayTo(Owners owners);

  @Override
  void close();
}
