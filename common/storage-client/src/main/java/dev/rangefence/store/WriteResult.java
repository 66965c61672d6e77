package dev.rangefence.store;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Tag;

/**
 * What became of one attempt to write. Only {@link Applied} says anything about whether an earlier,
 * doubtful attempt was applied.
 */
public sealed interface WriteResult {
  /** This attempt or an earlier one is durable, and is the latest write of each of its keys. */
  @Tag(0)
  record Applied() implements WriteResult {}

  /**
   * This attempt was not applied, and none can be from now on. The guard is above the write's
   * token, or equal to it if another write has given one of its keys this version or a higher one.
   */
  @Tag(1)
  record Fenced(Token guard) implements WriteResult {}

  /**
   * This attempt was not applied, and none can be from now on. Storage lost the guards of {@code
   * interval}, where every owner whose token is not above {@code floor} needs a fresh one (G6).
   */
  @Tag(2)
  record GuardsLost(Interval interval, Token floor) implements WriteResult {}

  /**
   * This attempt was not applied and never will be, but another one may be.
   *
   * @param cause in storage's own words, for users, or empty
   */
  @Tag(3)
  record Refused(Reason reason, String cause) implements WriteResult {
    public Refused(Reason reason) {
      this(reason, "");
    }
  }

  /** This attempt may have been applied, or may be at any later time until it is fenced. */
  @Tag(4)
  record Doubtful() implements WriteResult {}

  /** Why an attempt was refused. */
  enum Reason {
    /** No leader took it in time. */
    UNAVAILABLE,
    /** Storage, or the queue in front of it, is full. */
    OVERLOADED,
    DISK_FULL,
    /** The write's token has not been installed at its position. */
    NOT_INSTALLED,
    /** Storage answered with an error. Retrying soon will not help. */
    REJECTED
  }
}
