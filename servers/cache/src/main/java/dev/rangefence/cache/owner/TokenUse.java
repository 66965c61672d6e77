package dev.rangefence.cache.owner;

import dev.rangefence.core.Version;
import java.util.concurrent.atomic.AtomicLong;

/** What has been written under one token. The ranges that a split makes share it. */
final class TokenUse {
  /** The rest is kept for a time when no controller can issue another token. */
  private static final long MANY_VERSIONS = Version.MAX_SEQUENCE / 16;

  final AtomicLong sequence = new AtomicLong();

  /** Storage keeps a tombstone until the guard has risen above this token (G5). */
  volatile boolean leftTombstone;

  boolean isWorthReplacing() {
    return leftTombstone || sequence.get() > MANY_VERSIONS;
  }
}
