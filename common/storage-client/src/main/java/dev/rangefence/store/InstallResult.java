package dev.rangefence.store;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Tag;

/** What an install found at the start of its interval. */
public sealed interface InstallResult {
  /**
   * The guard of {@code interval} is the token, durably. It starts where the request did, and may
   * end sooner. Every write under a lower token is by now either applied or fenced for good.
   *
   * @param replaced the token that was the guard of the whole interval until this very install, or
   *     {@link Token#NONE} if there was no one such token (M1)
   */
  @Tag(0)
  record Covered(Interval interval, Token replaced) implements InstallResult {
    /** This and {@code next}, which starts where this ends, as one. */
    public Covered followedBy(Covered next) {
      return new Covered(
          new Interval(interval.first(), next.interval.last()),
          replaced.equals(next.replaced) ? replaced : Token.NONE);
    }
  }

  /**
   * A higher token got there first, or the same token for another holder (G10). {@code interval}
   * starts where the request did.
   */
  @Tag(1)
  record Outranked(Interval interval, Token guard) implements InstallResult {}

  /**
   * Storage lost the guards of {@code interval}, which holds the start of the request and may reach
   * beyond it on both sides. It takes only tokens above {@code floor} there (G6).
   */
  @Tag(2)
  record GuardsLost(Interval interval, Token floor) implements InstallResult {}

  /** Nothing is known. Installs are idempotent, so try again. */
  @Tag(3)
  record Retry() implements InstallResult {}
}
