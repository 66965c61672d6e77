package dev.rangefence.store;

import dev.rangefence.core.Token;

/** The only token that may write at a position, and whom it was installed for. */
public record Guard(Token token, HolderId holder) {
  /** The guard that stands once {@code offered} is installed over this one (G2, G10). */
  public Guard raisedTo(Guard offered) {
    return offered.token.isAbove(token) ? offered : this;
  }
}
