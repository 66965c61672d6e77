package dev.rangefence.cache.owner;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the ranges whose guards are gone although no write has met them (G6). They then get fresh
 * tokens, and until they do, storage is not asked to renew them together with the others (L12).
 *
 * <p>It asks one storage group at a time about many ranges, and after a no about each of those. No
 * answer here lets anything be served. One loop only.
 */
final class GuardAudit {
  private static final int RANGES_PER_PASS = 4096;
  private static final int SINGLE_QUESTIONS_AT_ONCE = 64;

  /** A pass lists the ranges of only as many of these as it needs. */
  private static final List<Interval> PARTS = Interval.ALL.divide(16);

  private final Store store;
  private final Supplier<HolderId> holder;
  private final Holdings holdings;
  private final Clock clock;
  private final SlowLinks links;
  private final Queue<List<Interval>> shares = new ArrayDeque<>();
  private final Queue<HeldRange> suspects = new ArrayDeque<>();
  private final Set<HeldRange> denied = new LinkedHashSet<>();
  private long nextPosition = Long.MIN_VALUE;
  private boolean asking;

  GuardAudit(
      Store store, Supplier<HolderId> holder, Holdings holdings, Clock clock, SlowLinks links) {
    this.clock = clock;
    this.links = links;
    this.store = store;
    this.holder = holder;
    this.holdings = holdings;
  }

  /** The held ranges that storage has denied. */
  List<Interval> denied() {
    denied.removeIf(range -> !holdings.isHeld(range));
    return denied.stream().map(range -> range.deed.interval()).toList();
  }

  /** Asks the next group, unless a question is open. */
  void step() {
    if (asking) {
      return;
    }
    if (shares.isEmpty()) {
      beginPass();
    }
    List<Interval> share =
        Suspensions.without(shares.isEmpty() ? List.of() : shares.remove(), denied());
    if (!share.isEmpty()) {
      asking = true;
      long askedNanos = clock.nanos();
      store
          .isGuardedFor(holder.get(), share)
          .whenComplete((stand, failure) -> {
            links.onRead(clock.nanos() - askedNanos);
            if (failure != null) {
              holdings.unanswered(share.getFirst().first());
            } else if (Boolean.FALSE.equals(stand)) {
              share.stream().flatMap(holdings::guardedIn).distinct().forEach(suspects::add);
            }
            askSuspects();
          });
    }
  }

  private void beginPass() {
    Interval rest = new Interval(nextPosition, Long.MAX_VALUE);
    List<Interval> some =
        PARTS.stream()
            .flatMap(part -> Stream.ofNullable(part.intersection(rest)))
            .flatMap(holdings::guardedIn)
            .distinct()
            .limit(RANGES_PER_PASS)
            .map(range -> range.deed.interval())
            .toList();
    nextPosition = some.size() < RANGES_PER_PASS ? Long.MIN_VALUE : some.getLast().last() + 1;
    shares.addAll(store.byGroup(some));
  }

  private void askSuspects() {
    asking = !suspects.isEmpty();
    if (asking) {
      CompletableFuture.allOf(
              Stream.generate(suspects::remove)
                  .limit(Math.min(suspects.size(), SINGLE_QUESTIONS_AT_ONCE))
                  .map(this::askAbout)
                  .toArray(CompletableFuture[]::new))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              suspects.clear(); // The next pass finds them again.
            }
            askSuspects();
          });
    }
  }

  private CompletableFuture<Void> askAbout(HeldRange range) {
    if (range.refusedUpTo().isAbove(Token.NONE)) {
      denied.add(range); // Storage has told a write as much, which put the range in line.
      return CompletableFuture.completedFuture(null);
    }
    return store
        .isGuardedFor(holder.get(), List.of(range.deed.interval()))
        .thenAccept(stands -> {
          if (!stands && holdings.isHeld(range) && denied.add(range)) {
            holdings.guardDenied(range);
          }
        });
  }
}
