package dev.rangefence.store.replicated;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Gatherers.windowFixed;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.replicated.StorageMessage.Elsewhere;
import dev.rangefence.store.replicated.StorageMessage.Guarded;
import dev.rangefence.store.replicated.StorageMessage.ReadGuards;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks all the groups under some intervals, at once, whose the guards there are (L10). */
final class GuardQuestions {
  /** How often intervals are sorted into groups again, because tablets moved under one call. */
  private static final int MAX_REGROUPINGS = 4;

  private final GroupRouter router;
  private final HolderId holder;

  private GuardQuestions(GroupRouter router, HolderId holder) {
    this.router = router;
    this.holder = holder;
  }

  static CompletableFuture<Boolean> ask(
      Loop loop, GroupRouter router, HolderId holder, List<Interval> intervals) {
    return new GuardQuestions(router, holder)
        .askGroups(intervals, MAX_REGROUPINGS)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private CompletableFuture<Boolean> askGroups(List<Interval> intervals, int regroupings) {
    return router.routes.directory.byGroup(intervals).stream()
        .flatMap(parts -> parts.stream().gather(windowFixed(Limits.MAX_KEYS_PER_READ)))
        .map(parts -> askGroup(parts, regroupings))
        .reduce(completedFuture(true), (all, next) -> all.thenCombine(next, Boolean::logicalAnd));
  }

  private CompletableFuture<Boolean> askGroup(List<Interval> parts, int regroupings) {
    return router
        .send(parts.getFirst().first(), new ReadGuards(holder, parts))
        .thenCompose(reply ->
            reply instanceof Elsewhere && regroupings > 0
                ? askGroups(parts, regroupings - 1)
                : completedFuture(ReplicatedStore.expect(Guarded.class, reply).all()));
  }
}
