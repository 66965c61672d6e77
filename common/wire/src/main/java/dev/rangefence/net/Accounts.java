package dev.rangefence.net;

import dev.rangefence.core.link.Right;
import java.util.Set;

/** Knows the clients of a cluster. It is asked on event loops, so it must not block. */
@FunctionalInterface
public interface Accounts {
  /** Knows nobody. */
  Accounts NONE = login -> Set.of();

  /** Returns the user's rights, or none if the user is unknown or the secret is wrong. */
  Set<Right> rightsOf(Login login);
}
