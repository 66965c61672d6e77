package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.protocol.map.CacheServer;
import java.util.List;

/**
 * What the owner's agent asks of the cache and tells it. Calls come on the agent's loop, after the
 * change can be seen through {@link Ownership}, and must not block: that loop renews the lease.
 * Each {@code done} may be run on any thread, also inside the call.
 */
public interface DataPath {
  /**
   * {@code interval} is about to move here: copy its hot entries as hints (L9). The move waits for
   * {@code done} for a short while only, and may still be called off.
   */
  void prefetch(Interval interval, CacheServer from, Runnable done);

  /** {@code interval} is releasing or suspended. Recall its read leases, and wait for them (L6). */
  void recall(Interval interval, Runnable done);

  /**
   * The recall is over, and {@code tenures} are about to end, with the deed's guard in. Their
   * entries stay good for whoever replaces that very guard (M1).
   */
  default void leaving(Deed deed, List<Tenure.Run> tenures) {}

  /** A guard has gone in for {@code interval}, in place of {@code replaced} if that is a token. */
  default void installed(Interval interval, Token replaced) {}

  /**
   * The tenure at {@code interval} has just ended, after a recall. Give its writes in flight a few
   * milliseconds to finish; after {@code done} they may be fenced (L6).
   */
  void drain(Interval interval, Runnable done);

  /**
   * A range that was released may be served again (M6). What was said of it in {@link #leaving} no
   * longer holds. Run {@code done} once each write there has had its outcome.
   */
  default void returning(Deed deed, Runnable done) {
    done.run();
  }

  /** The tenure at {@code interval} has ended, for whatever reason. Comes before any drain. */
  void ended(Interval interval);

  /**
   * A guard is in for {@code interval}, so {@link Ownership#nextVersion} gives versions. Either a
   * tenure has begun to serve, or one has a fresh token.
   */
  void writable(Interval interval);

  /** The lease has lapsed, or has become valid. Word of a lapse may come late: ask the lease. */
  void leaseChanged(boolean valid);

  /** Whether any client has yet asked for a read or a write. */
  default boolean hasBeenAsked() {
    return true;
  }

  /** Counts the keys and writes refused for overload, and the times that a loop was far behind. */
  default long shedCount() {
    return 0;
  }

  /** About how long messages have waited for the slowest loop, since the last call (L14). */
  default long takeLagNanos() {
    return 0;
  }

  /**
   * The cluster has reserved the keys of fronted tables (F10). Run {@code done} once no copy that
   * came from storage can be served for one. It may come again.
   */
  default void reserveFronted(Runnable done) {
    done.run();
  }

  /** There is a newer {@link Ownership#map}. */
  void mapChanged();
}
