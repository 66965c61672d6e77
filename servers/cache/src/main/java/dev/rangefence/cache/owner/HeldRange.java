package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.GuardInstaller.Install;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.protocol.map.CacheServer;
import org.jspecify.annotations.Nullable;

/**
 * One range under one token. A split, a merge or a fresh token makes a new one.
 *
 * <p>{@link Step} is the table of what this server may do with it in each stage. What storage and
 * the controllers say of its guard is news, which may come in any stage. One loop changes it, but
 * for {@link #guardRefused}.
 */
final class HeldRange {
  /** The stages of a release (L6). */
  enum Stage {
    HELD,
    RECALLING,
    DRAINING,
    RELEASED,
    /** Released, and served again while the controllers are silent (M6). */
    RESUMED
  }

  /** Each step, the stage that it needs, and the stage that it leaves. Any other is a bug. */
  private enum Step {
    INSTALL(Stage.HELD, Stage.HELD),
    INSTALLED(Stage.HELD, Stage.HELD),
    SERVE(Stage.HELD, Stage.HELD),
    WANT_TOKEN(Stage.HELD, Stage.HELD),
    DISOWN_GUARD(Stage.HELD, Stage.HELD),
    PROMPT(Stage.HELD, Stage.HELD),
    RECALL(Stage.HELD, Stage.RECALLING),
    DRAIN(Stage.RECALLING, Stage.DRAINING),
    RELEASE(Stage.DRAINING, Stage.RELEASED),
    /** For a range that is made only to fall back, so that there is nothing to recall (M7). */
    SKIP_RELEASE(Stage.HELD, Stage.RELEASED),
    TAKE_BACK(Stage.RELEASED, Stage.RELEASED),
    RESUME(Stage.RELEASED, Stage.RESUMED),
    END_FALLBACK(Stage.RESUMED, Stage.RELEASED);

    private final Stage from;
    private final Stage to;
    private final String rule;

    Step(Stage from, Stage to) {
      this.from = from;
      this.to = to;
      this.rule = name() + " needs a range that is " + from;
    }
  }

  final Deed deed;

  /** Shared by all ranges with this token, which splits make. */
  final TokenUse use;

  final long issuedNanos;

  private volatile Stage stage = Stage.HELD;

  /** The deed's token, or one that was offered for a fallback (M7). */
  private volatile Token writeToken;

  /** The guard went in, and storage has not refused it since. */
  private volatile boolean guardIn;

  /** Storage has refused the guard, and takes only a token above this one. Otherwise none. */
  private volatile Token refusedUpTo = Token.NONE;

  private volatile boolean wantsToken;

  /** The guard went in, whatever has become of it. */
  private boolean wasGuarded;

  private boolean controllerKnowsFenced;

  /** The controllers have asked for the release in this session, and have had no answer yet. */
  private boolean prompted;

  /** It is a merge or a fresh token of ranges that have served here. */
  private boolean continuesService;

  /**
   * It has yet to serve, but no other server can be serving there: it was granted back before the
   * map named another, or its offer was turned down (M7).
   */
  private boolean servedByNoOther;

  /**
   * The oldest map by which a fallback takes writes (C8). A range that is granted back keeps the
   * one that it had, since no map shows a grant that the controllers never record.
   */
  private long fallbackEpoch;

  /** When it was last reported released, or its fallback ended. */
  private long leftNanos;

  /**
   * The grant of the move that brings it here, which may since have been split, until it serves.
   */
  private @Nullable Grant arrivesBy;

  private @Nullable Install install;

  private HeldRange(Grant grant, TokenUse use, long issuedNanos) {
    this.deed = grant.deed();
    this.use = use;
    this.issuedNanos = issuedNanos;
    this.writeToken = deed.token();
    this.fallbackEpoch = grant.firstEpoch();
  }

  /** A range under a token that is new here. */
  static HeldRange granted(Grant grant, TokenUse use, long nowNanos) {
    HeldRange range = new HeldRange(grant, use, nowNanos);
    range.controllerKnowsFenced = grant.fenced();
    if (!grant.fenced() && grant.shownOwner() != CacheServer.NOBODY) {
      range.arrivesBy = grant;
    }
    return range;
  }

  /** A range that this server has offered, and no longer holds (M7). */
  static HeldRange offered(Grant grant, long nowNanos) {
    HeldRange range = new HeldRange(grant, new TokenUse(), nowNanos);
    range.take(Step.SKIP_RELEASE);
    return range;
  }

  /** The range that a split leaves under this one's token and guard. */
  HeldRange split(Grant part) {
    HeldRange range = new HeldRange(part, use, issuedNanos);
    range.controllerKnowsFenced = part.fenced();
    range.guardIn = guardIn;
    range.wasGuarded = wasGuarded;
    range.arrivesBy = arrivesBy;
    return range;
  }

  /** For a new range that was granted back before the map named another owner of {@code old}. */
  void returnsFrom(HeldRange old) {
    servedByNoOther = true;
    fallbackEpoch = old.fallbackEpoch;
  }

  /** For a new range, all of which has served here under other deeds. */
  void continueService() {
    continuesService = true;
  }

  private void take(Step step) {
    Invariant.check(stage == step.from, step.rule);
    stage = step.to;
  }

  void install(Install begun) {
    take(Step.INSTALL);
    install = begun;
  }

  void installed() {
    take(Step.INSTALLED);
    install = null;
    guardIn = true;
    wasGuarded = true;
  }

  void serve() {
    take(Step.SERVE);
    arrivesBy = null;
  }

  void wantToken() {
    take(Step.WANT_TOKEN);
    wantsToken = true;
  }

  /** Another server may write under this guard, so this one must not vouch for it (M1). */
  void disownGuard() {
    take(Step.DISOWN_GUARD);
    wasGuarded = false;
  }

  void prompt() {
    take(Step.PROMPT);
    prompted = true;
  }

  void recall() {
    take(Step.RECALL);
    cancelInstall();
  }

  void drain() {
    take(Step.DRAIN);
  }

  void release() {
    take(Step.RELEASE);
  }

  /** Its offer was turned down for good (M7). */
  void takeBack() {
    take(Step.TAKE_BACK);
    servedByNoOther = true;
  }

  /** Storage has said that the guard with {@code token} stands. */
  void resume(Token token) {
    take(Step.RESUME);
    writeToken = token;
    guardIn = true;
  }

  void endFallback() {
    take(Step.END_FALLBACK);
  }

  /** Takes the controllers' word on the fence, and returns whether it is recorded only now. */
  boolean hearFenced(boolean fenced) {
    boolean news = fenced && !controllerKnowsFenced;
    controllerKnowsFenced = fenced;
    return news;
  }

  /**
   * Storage refuses every token up to {@code highest}. Returns whether that is news of this range's
   * guard. A fallback's guard has its own questions. For any thread.
   */
  boolean guardRefused(Token highest) {
    boolean news = guardIn && stage != Stage.RESUMED && !deed.token().isAbove(highest);
    if (news) {
      refusedUpTo = highest;
      guardIn = false;
    }
    return news;
  }

  /** Returns whether a request for the release was open. It is answered now, or void. */
  boolean endPrompt() {
    boolean wasPrompted = prompted;
    prompted = false;
    return wasPrompted;
  }

  void noteLeft(long nowNanos) {
    leftNanos = nowNanos;
  }

  void cancelInstall() {
    if (install != null) {
      install.cancel();
      install = null;
    }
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

  Stage stage() {
    return stage;
  }

  Token writeToken() {
    return writeToken;
  }

  boolean guardIn() {
    return guardIn;
  }

  Token refusedUpTo() {
    return refusedUpTo;
  }

  boolean wantsToken() {
    return wantsToken;
  }

  boolean wasGuarded() {
    return wasGuarded;
  }

  boolean controllerKnowsFenced() {
    return controllerKnowsFenced;
  }

  long fallbackEpoch() {
    return fallbackEpoch;
  }

  long leftNanos() {
    return leftNanos;
  }

  @Nullable Grant arrivesBy() {
    return arrivesBy;
  }
}
