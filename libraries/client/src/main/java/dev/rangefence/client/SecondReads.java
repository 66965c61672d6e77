package dev.rangefence.client;

import dev.rangefence.core.Key;
import org.jspecify.annotations.Nullable;

/**
 * Decides which keys that wait at a slow owner are asked of their backups too (C2).
 *
 * <p>A backup's answer costs storage a read, and an owner may seem slow because all are overloaded,
 * or this client is. So a backup is asked only if it has been much quicker than this wait, and only
 * for one key in twenty of those that the client asks for.
 */
final class SecondReads {
  private static final int KEYS_PER_SECOND_READ = 20;
  private static final int MAX_BURST = 256;
  private static final int TIMES_QUICKER = 4;

  private final Router router;

  /** In keys that were asked of owners. */
  private int credit = MAX_BURST * KEYS_PER_SECOND_READ;

  SecondReads(Router router) {
    this.router = router;
  }

  void askedOwner(int keys) {
    credit = Math.min(MAX_BURST * KEYS_PER_SECOND_READ, credit + keys);
  }

  /** The server to ask for {@code key} besides {@code owner}, if that is worth its cost. */
  @Nullable Connection helperFor(Key key, Connection owner) {
    Connection backup =
        credit < KEYS_PER_SECOND_READ || router.isRecovering() ? null : router.backup(key);
    if (backup == null
        || backup.isSlow()
        || TIMES_QUICKER * backup.window().usualWaitNanos() > owner.slowNanos()) {
      return null;
    }
    credit -= KEYS_PER_SECOND_READ;
    return backup;
  }
}
