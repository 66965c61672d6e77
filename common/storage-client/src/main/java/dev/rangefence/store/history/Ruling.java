package dev.rangefence.store.history;

import dev.rangefence.core.codec.Tag;

/** What the leading controller has decided about the database. */
public sealed interface Ruling {
  /** Use this instance and no other, for as long as it has the commits of {@code level}. */
  @Tag(1)
  record Open(long instance, CommitLevel level) implements Ruling {}

  /**
   * Use no instance.
   *
   * @param refused whether the database is known to lack what was acknowledged. If not, it is being
   *     examined, and cached values are still good.
   * @param reason for operators and clients
   */
  @Tag(2)
  record Closed(boolean refused, String reason) implements Ruling {}
}
