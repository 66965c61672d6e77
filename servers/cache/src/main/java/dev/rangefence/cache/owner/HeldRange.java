package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.GuardInstaller.Install;
import dev.rangefence.core.Token;
import org.jspecify.annotations.Nullable;

/** One range under one token. A split, a merge or a fresh token makes a new one. */
final class HeldRange {
  /** The steps of a release (L6). */
  enum Stage {
    HELD,
    RECALLING,
    DRAINING,
    RELEASED,
    /** Released, and served again while the controllers are silent (M6). */
    RESUMED
  }

  final Grant grant;
  final Deed deed;

  /** Shared by all ranges with this token, which splits make. */
  final TokenUse use;

  final long issuedNanos;

  /** The deed's token, or one that was offered for a fallback (M7). */
  volatile Token writeToken;

  /** The controllers have asked for the release in this session, and have had no answer yet. */
  boolean prompted;

  /** When it was last reported released, or its fallback ended. */
  long leftNanos;

  /** The guard went in, and storage has not refused it since. */
  volatile boolean guardIn;

  /** Storage has refused the guard, and takes only a token above this one. Otherwise none. */
  volatile Token refusedUpTo = Token.NONE;

  volatile boolean wantsToken;

  /** The guard went in, whatever has become of it. */
  boolean wasGuarded;

  /** It is a merge or a fresh token of ranges that have served here. */
  boolean continuesService;

  /**
   * It has yet to serve, but no other server can be serving there: it was granted back before the
   * map named another, or its offer was turned down (M7).
   */
  boolean servedByNoOther;

  /**
   * The oldest map by which a fallback takes writes (C8). A range that is granted back keeps the
   * one that it had, since no map shows a grant that the controllers never record.
   */
  long fallbackEpoch;

  /**
   * The grant of the move that brings it here, which may since have been split, until it serves.
   */
  @Nullable Grant arrivesBy;

  volatile Stage stage = Stage.HELD;
  boolean controllerKnowsFenced;
  @Nullable Install install;

  HeldRange(Grant grant, TokenUse use, long issuedNanos) {
    this.issuedNanos = issuedNanos;
    this.deed = grant.deed();
    this.grant = grant;
    this.fallbackEpoch = grant.firstEpoch();
    this.writeToken = deed.token();
    this.use = use;
  }

  /**
   * Whether this server's guard went in, under this token or the last, and the controllers have
   * recorded that.
   */
  boolean hasServed() {
    return (wasGuarded || continuesService) && controllerKnowsFenced;
  }

  /**
   * That the map names this server is not enough. It may have offered the token, and the old owner
   * may be serving under it.
   */
  boolean mayFallBack() {
    return hasServed() || servedByNoOther;
  }

  void cancelInstall() {
    if (install != null) {
      install.cancel();
      install = null;
    }
  }
}
