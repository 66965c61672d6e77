package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.GuardInstaller.Install;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One range under one token. A split, a merge or a fresh token makes a new one. */
final class HeldRange {
  /** The steps of a release (L6). */
  enum Stage {
    HELD,
    RECALLING,
    DRAINING,
    RELEASED
  }

  final Claim claim;

  /** Shared by all ranges with this token, which splits make. */
  final AtomicLong sequence;

  final long issuedNanos;

  /** The guard went in, and storage has not refused it since. */
  volatile boolean guardIn;

  volatile boolean wantsToken;

  /** The guard went in, whatever has become of it. */
  boolean wasGuarded;

  Stage stage = Stage.HELD;
  boolean controllerKnowsFenced;
  @Nullable Install install;

  HeldRange(Claim claim, AtomicLong sequence, long issuedNanos) {
    this.issuedNanos = issuedNanos;
    this.claim = claim;
    this.sequence = sequence;
  }

  void cancelInstall() {
    if (install != null) {
      install.cancel();
      install = null;
    }
  }
}
