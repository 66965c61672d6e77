package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.HeldRange.Stage;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.PositionTable;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes back the ranges that this server has released, if the controllers fall silent before they
 * have finished the move (M6). The map still names this server, so clients need hear nothing. If
 * the map names the move's target, which never heard of the commit, the same steps let that one
 * serve (M7).
 *
 * <pre>
 * waiting --the promise and the term are over--> settling --no write is out--> asking
 * asking --the guard stands--> serving
 * asking, serving --it does not--> over --the target offers its own (M7)--> waiting
 * serving --a leader has staked a position (I4)--> waiting
 * any --word from the controllers--> waiting
 * </pre>
 *
 * <p>Such a tenure rests on storage's word alone. It ends before the controllers can extend the
 * lease, and from its first question on, {@link StorageRenewals} asks about its guard each time. So
 * it is over within {@link LeaseMessage#FENCE_GRACE} of the next fence, which the controllers wait
 * out unless that fence was in before the promise ended. One loop only.
 */
final class Fallbacks {
  private static final Logger LOG = Log.named(Fallbacks.class.getName());

  private enum Step {
    WAITING,
    SETTLING,
    ASKING,
    SERVING,
    OVER
  }

  /** One attempt at one range. What was asked for an earlier attempt counts for nothing. */
  private static final class Attempt {
    final HeldRange range;
    final Guard guard;
    Step step = Step.WAITING;
    Runnable voidLookups = () -> {};

    /** What it serves: the range, less the positions that a leader has staked. */
    List<Interval> parts;

    Attempt(HeldRange range, Guard guard) {
      this.range = range;
      this.guard = guard;
      this.parts = List.of(range.deed.interval());
    }

    Interval interval() {
      return range.deed.interval();
    }
  }

  private final Loop loop;
  private final Store store;
  private final Tenures tenures;
  private final Supplier<DataPath> dataPath;

  /** An attempt outlasts the revocation of its range, for as long as the map names this server. */
  private volatile PositionTable<Attempt> attempts = PositionTable.empty();

  private boolean anyUnderWay;

  /** Where this server has fallen back or offered its guard, and under which token. */
  private final IntervalMap<Token> improvised = new IntervalMap<>();

  private final IntervalMap<Token> taken = new IntervalMap<>();

  Fallbacks(Loop loop, Store store, Tenures tenures, Supplier<DataPath> dataPath) {
    this.loop = loop;
    this.store = store;
    this.tenures = tenures;
    this.dataPath = dataPath;
  }

  /** The controllers are being told of the release of {@code range}. */
  void onReleased(HeldRange range, HolderId self) {
    stayOut(range);
    if (range.mayFallBack() && attemptAt(range) == null) {
      begin(range, new Guard(range.deed.token(), self));
    }
  }

  /**
   * The move's target gives up {@code offered}, which may or may not have gone in. A token is taken
   * only once, or its versions could repeat (G5).
   */
  boolean take(HeldRange range, Guard offered) {
    Attempt attempt = attemptAt(range);
    if (attempt != null && !offered.token().isAbove(attempt.guard.token())) {
      return true;
    }
    boolean fresh = isFresh(new Deed(range.deed.interval(), offered.token()));
    if (fresh) {
      taken.put(range.deed.interval(), offered.token());
      begin(range, offered);
    }
    return fresh;
  }

  /** Whether this server has ever taken that token, or a later one, from an offer. */
  boolean hasTaken(Deed offered) {
    return taken.spans(offered.interval()).stream()
        .anyMatch(span -> !offered.token().isAbove(span.value()));
  }

  /** The old owner has turned down this server's offer for good, since the map names this one. */
  void takeBack(HeldRange range, HolderId self) {
    stayOut(range);
    range.takeBack();
    begin(range, new Guard(range.deed.token(), self));
  }

  private void begin(HeldRange range, Guard guard) {
    replace(range.deed.interval(), new Attempt(range, guard));
  }

  /**
   * Publishes the table once. A write's resend that found a gap here would give the write up, while
   * it could still land under the next attempt's guard (C6).
   */
  private void replace(Interval interval, @Nullable Attempt next) {
    List<Attempt> replaced = attempts.values(interval);
    if (next != null || !replaced.isEmpty()) {
      replaced.forEach(this::stop);
      PositionTable.Editor<Attempt> editor = attempts.edit();
      replaced.forEach(attempt -> editor.put(attempt.interval(), null));
      editor.put(interval, next);
      attempts = editor.finish();
    }
  }

  private @Nullable Attempt attemptAt(HeldRange range) {
    return attempts.get(range.deed.interval().first());
  }

  /** The released range at {@code position}, if it could be taken back. For any thread. */
  @Nullable HeldRange rangeAt(long position) {
    Attempt attempt = attempts.get(position);
    return attempt == null ? null : attempt.range;
  }

  /** This server gives up the guard of {@code deed}, under which it has never served (M7). */
  void onOffering(Deed deed) {
    improvised.put(deed.interval(), deed.token());
  }

  /**
   * Whether this server may use {@code grant}. If not, it must release it unprompted: the
   * controllers have recorded a fence that a fallback, here or under an offered guard, may outlast.
   */
  boolean admit(Grant grant) {
    Deed deed = grant.deed();
    if (grant.fenced()) {
      return improvised.spans(deed.interval()).isEmpty();
    }
    boolean fresh = isFresh(deed);
    if (fresh) {
      improvised.remove(deed.interval()); // The controllers judge when this fence has done.
    }
    return fresh;
  }

  private boolean isFresh(Deed deed) {
    return improvised.spans(deed.interval()).stream()
        .allMatch(span -> deed.token().isAbove(span.value()));
  }

  /** Gives up every range that reaches into {@code interval}. */
  void forget(Interval interval) {
    replace(interval, null);
  }

  /** Gives up the ranges whose moves the map shows as done. */
  void retain(LongPredicate isShownHere) {
    for (Attempt attempt : attempts.values(Interval.ALL)) {
      if (!isShownHere.test(attempt.interval().first())) {
        forget(attempt.interval());
      }
    }
  }

  void onLeaseEnded() {
    forget(Interval.ALL);
    improvised.clear();
    taken.clear();
  }

  /** Ends every fallback. Call it before acting on any word from the controllers. */
  void withdraw() {
    if (anyUnderWay) {
      anyUnderWay = false;
      attempts.values(Interval.ALL).forEach(attempt -> begin(attempt.range, attempt.guard));
    }
  }

  /** Starts what is due. Call it only once the controllers' term is over. */
  void tick() {
    for (Attempt attempt : attempts.values(Interval.ALL)) {
      HeldRange range = attempt.range;
      if (attempt.step == Step.WAITING && range.stage() == Stage.RELEASED && isPromiseOver(range)) {
        anyUnderWay = true;
        attempt.step = Step.SETTLING;
        dataPath.get().returning(range.deed, () -> loop.execute(() -> onSettled(attempt)));
      }
    }
  }

  private boolean isPromiseOver(HeldRange range) {
    return loop.clock().nanos() - range.leftNanos() >= LeaseMessage.RELEASE_PROMISE.toNanos();
  }

  /** The guard would not fence a write that an earlier tenure sent under the same token (C4). */
  private static void onSettled(Attempt attempt) {
    if (attempt.step == Step.SETTLING) {
      attempt.step = Step.ASKING;
    }
  }

  /** What each round must ask. A no ends the fallback, and a yes lets it serve. */
  List<StorageRenewals.Question> questions(HeldLease lease) {
    return attempts.values(Interval.ALL).stream()
        .filter(attempt -> attempt.step == Step.ASKING || attempt.step == Step.SERVING)
        .map(attempt ->
            new StorageRenewals.Question(
                List.of(attempt.interval()), () -> ask(attempt), () -> serve(attempt, lease)))
        .toList();
  }

  /**
   * It asks by an install, since an offered guard may not be in yet, and names the target, which
   * may install another.
   */
  private CompletableFuture<Boolean> ask(Attempt attempt) {
    Deed deed = new Deed(attempt.interval(), attempt.guard.token());
    return GuardInstaller.standing(store, deed, attempt.guard.holder())
        .thenApply(standing -> onAnswer(attempt, standing));
  }

  /** Returns whether the guard stands wherever the attempt serves, or is about to. */
  private boolean onAnswer(Attempt attempt, List<Interval> standing) {
    List<Interval> fallen = Suspensions.without(attempt.parts, standing);
    if (standing.isEmpty()) {
      stop(attempt);
    } else if (attempt.step == Step.ASKING) {
      attempt.parts = Suspensions.without(attempt.parts, fallen);
      return true;
    } else if (attempt.step == Step.SERVING && !fallen.isEmpty()) {
      begin(attempt.range, attempt.guard);
    }
    return fallen.isEmpty();
  }

  private void serve(Attempt attempt, HeldLease lease) {
    HeldRange range = attempt.range;
    if (attempt.step == Step.ASKING) {
      LOG.log(
          Level.INFO,
          "serving " + attempt.interval() + " again, as no controller finishes its move");
      attempt.step = Step.SERVING;
      improvised.put(attempt.interval(), attempt.guard.token());
      range.resume(attempt.guard.token());
      RevocableLease own = new RevocableLease(lease);
      attempt.voidLookups =
          () -> {
            own.revoke();
            lease.replaceView();
          };
      for (Interval part : attempt.parts) {
        tenures.begin(part, range.fallbackEpoch(), own);
        tenures.guarded(part, loop.clock().nanos());
        dataPath.get().writable(part);
      }
    }
  }

  private void stop(Attempt attempt) {
    boolean wasServing = attempt.step == Step.SERVING;
    attempt.step = Step.OVER;
    if (wasServing) {
      attempt.range.endFallback();
      // Nobody waits for this recall (R4), so the next tenure must outwait the read leases.
      stayOut(attempt.range);
      tenures.end(attempt.interval());
      attempt.voidLookups.run();
      dataPath.get().ended(attempt.interval());
    }
  }

  private void stayOut(HeldRange range) {
    range.noteLeft(loop.clock().nanos());
  }
}
