package dev.rangefence.store;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import java.util.List;

/** The only token that may write at a position, and whom it was installed for. */
public record Guard(Token token, HolderId holder) {
  /** The guard that stands once {@code offered} is installed over this one (G2, G10). */
  public Guard raisedTo(Guard offered) {
    return offered.token.isAbove(token) ? offered : this;
  }

  /** The token that {@code guards} have at every position of {@code interval}, or none. */
  public static Token sameThroughout(IntervalMap<Guard> guards, Interval interval) {
    List<IntervalMap.Span<Guard>> spans = guards.spans(interval);
    return spans.size() == 1 && spans.getFirst().interval().contains(interval)
        ? spans.getFirst().value().token()
        : Token.NONE;
  }
}
