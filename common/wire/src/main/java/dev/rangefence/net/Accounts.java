package dev.rangefence.net;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import java.util.Set;
import java.util.function.Predicate;

/** Knows the clients of a cluster. It is asked on event loops, so it must not block. */
@FunctionalInterface
public interface Accounts {
  /** Knows nobody. */
  Accounts NONE = login -> Set.of();

  /** Returns the user's rights, or none if the user is unknown or the secret is wrong. */
  Set<Right> rightsOf(Login login);

  /** Names who tried to log in, for a log. A name that is nobody's may be a misplaced secret. */
  default String describe(Login login) {
    return rightsOf(login).isEmpty() ? "an unknown user" : "user " + login.user();
  }

  /** Runs the listener after each change of rights, before that is reported to be in force. */
  default void onChange(Runnable listener) {}

  /** The keys that those rights apply to. With a key, it must accept all that start with it. */
  default Predicate<Key> keysOf(Login login) {
    return Peer.ALL_KEYS;
  }
}
