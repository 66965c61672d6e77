package dev.rangefence.client;

import dev.rangefence.core.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the reads of {@link RangefenceClient#readEach}: its keys, and what takes their values and
 * its end. It may be a {@link ProvisionalReader} too.
 */
public interface InPlaceRead extends ValueReader {
  /** Up to 1,024 keys, whose answers will be a snapshot. It is called once, before any answer. */
  List<Key> keys();

  /**
   * Called once and last, on the caller's thread or the client's loop. It must not block. What it
   * throws is logged.
   *
   * @param failure null if the answers stand. Otherwise a {@link ReadException}, or what {@link
   *     #found} or {@link #missing} threw.
   */
  void ended(@Nullable Throwable failure);
}
