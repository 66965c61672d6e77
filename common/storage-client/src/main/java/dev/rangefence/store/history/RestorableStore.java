package dev.rangefence.store.history;

import dev.rangefence.core.Token;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A store on a database that can go back in time. Its reads, writes and installs pass through the
 * {@link #gate}; the calls here do not, and never fail.
 */
public interface RestorableStore extends Store {
  /** How often each cache server and the leading controller look at the database. */
  Duration LOOK_PAUSE = Duration.ofMillis(100);

  /** The one gate of this process. For any thread. */
  Gate gate();

  /** Reads what the database is, at some moment after this call. */
  CompletableFuture<Sighting> look();

  /**
   * Starts life number {@code life} on the tables of {@code instance}, and voids every guard, with
   * a floor of at least {@code floor} (H4, G6). Yields the new instance only if that is durable.
   */
  CompletableFuture<Sighting> beginLife(long instance, long life, Token floor);
}
