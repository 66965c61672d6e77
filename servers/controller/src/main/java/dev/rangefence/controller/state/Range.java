package dev.rangefence.controller.state;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.protocol.map.CacheServer;

/**
 * One range. Between a grant and its fence it has two owners: the one that it was granted to, and
 * the one that is still shown to the world (L7).
 *
 * @param owner a lease's id, or {@link CacheServer#NOBODY}
 * @param firstEpoch see {@link Grant}
 */
public record Range(
    Interval interval,
    long owner,
    Token token,
    long firstEpoch,
    long shownOwner,
    Token shownToken) {

  public long first() {
    return interval.first();
  }

  /** Whether every earlier owner is known to be fenced. */
  public boolean isFenced() {
    return token.equals(shownToken);
  }

  public Deed deed() {
    return new Deed(interval, token);
  }

  Range grantedTo(long lease, Token fresh, long epoch) {
    return new Range(interval, lease, fresh, epoch, shownOwner, shownToken);
  }

  Range fenced() {
    return new Range(interval, owner, token, firstEpoch, owner, token);
  }

  Range refreshed(Token fresh) {
    return new Range(
        interval, owner, fresh, firstEpoch, shownOwner, isFenced() ? fresh : shownToken);
  }

  Range over(Interval other) {
    return new Range(other, owner, token, firstEpoch, shownOwner, shownToken);
  }
}
