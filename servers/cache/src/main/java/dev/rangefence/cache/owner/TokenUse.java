package dev.rangefence.cache.owner;

import java.util.concurrent.atomic.AtomicLong;

/** What has been written under one token. The ranges that a split makes share it. */
final class TokenUse {
  final long issuedNanos;
  final AtomicLong sequence = new AtomicLong();

  /** Storage keeps a tombstone until the guard has risen above this token (G5). */
  volatile boolean leftTombstone;

  TokenUse(long issuedNanos) {
    this.issuedNanos = issuedNanos;
  }
}
