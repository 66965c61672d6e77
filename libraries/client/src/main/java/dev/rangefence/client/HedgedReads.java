package dev.rangefence.client;

import dev.rangefence.core.Key;
import org.jspecify.annotations.Nullable;

/**
 * The budget for hedged reads: keys that wait at an owner that sends nothing, and are asked of
 * their backups too (C2).
 *
 * <p>A backup's answer costs storage a read, and every client of a stalled owner hedges at the same
 * moment. So this is a token bucket that is small for a whole fleet: 600 clients can ask storage
 * for 19,200 keys at once, and then for one in a hundred of the keys that they ask owners for.
 */
final class HedgedReads {
  private static final int KEYS_PER_HEDGE = 100;
  private static final int MAX_CREDIT = 32 * KEYS_PER_HEDGE;

  private final Router router;
  private int credit = MAX_CREDIT;

  HedgedReads(Router router) {
    this.router = router;
  }

  void askedOwner(int keys) {
    credit = Math.min(MAX_CREDIT, credit + keys);
  }

  /** The server to ask for {@code key} besides its owner, if that is worth its cost. */
  @Nullable Connection backupFor(Key key, Connection owner) {
    Connection backup =
        credit < KEYS_PER_HEDGE || router.isRecovering() ? null : router.backup(key);
    if (backup == null || backup.equals(owner) || backup.isStalled() || backup.isBehind()) {
      return null;
    }
    credit -= KEYS_PER_HEDGE;
    return backup;
  }
}
