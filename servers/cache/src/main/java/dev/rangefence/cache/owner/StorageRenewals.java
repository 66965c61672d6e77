package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.HeldLease.Moment;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lease valid while no controller renews it, by asking storage whether this server's guards
 * still stand (L10). It asks nothing while renewals come on time. One loop only.
 *
 * <p>An answer speaks for the tenures that served when its question was sent. That is all of them,
 * since none begins to serve outside the controllers' term, and one that begins within it is safe
 * for longer than any earlier question could promise. {@link Fallbacks} are the exception, and have
 * their own questions in each round.
 */
final class StorageRenewals {
  /** Questions begin this long before the term ends, so that the way to storage is open by then. */
  private static final long LEAD_NANOS = Duration.ofMillis(300).toNanos();

  /** Questions overlap, so that one slow answer need not end in a lapse. */
  private static final int MAX_OPEN = 4;

  /** Questions about more than this are slow by their own size, and do not overlap. */
  private static final int MAX_OPEN_INTERVALS = 4096;

  private final Clock clock;
  private final Store store;
  private final Supplier<List<Interval>> served;
  private final Fallbacks fallbacks;
  private int open;
  private int openIntervals;
  private boolean lastFailed;
  private volatile boolean cutOff;

  /** What storage said is not this server's. Only the controllers can mend that. */
  private @Nullable List<Interval> denied;

  StorageRenewals(Clock clock, Store store, Supplier<List<Interval>> served, Fallbacks fallbacks) {
    this.fallbacks = fallbacks;
    this.clock = clock;
    this.store = store;
    this.served = served;
  }

  /** Call it several times in each {@code FENCE_GRACE}. */
  void tick(HeldLease lease, HolderId holder) {
    if (lease.termNanosLeft() > LEAD_NANOS || lease.isEnded()) {
      denied = null;
      lastFailed = false;
      cutOff = false;
      return;
    }
    cutOff = !lease.isValid() && (open == MAX_OPEN || lastFailed);
    if (open == MAX_OPEN || openIntervals > MAX_OPEN_INTERVALS) {
      return;
    }
    List<Interval> fallenBack = fallbacks.intervals();
    List<Interval> intervals =
        fallenBack.isEmpty() ? served.get() : without(served.get(), fallenBack);
    if (intervals.size() + fallenBack.size() > 0 && !intervals.equals(denied)) {
      ask(lease, holder, intervals);
    }
  }

  private static List<Interval> without(List<Interval> all, List<Interval> some) {
    IntervalMap<Boolean> rest = new IntervalMap<>();
    all.forEach(interval -> rest.put(interval, true));
    some.forEach(rest::remove);
    return rest.spans().stream().map(IntervalMap.Span::interval).toList();
  }

  /**
   * Whether the lease has lapsed with neither the controllers nor storage answering. Any thread.
   */
  boolean isCutOff() {
    return cutOff;
  }

  private void ask(HeldLease lease, HolderId holder, List<Interval> intervals) {
    Moment sent = Moment.now(clock);
    open++;
    openIntervals += intervals.size();
    CompletableFuture<Boolean> own =
        intervals.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : store.isGuardedFor(holder, intervals);
    own.thenAcceptBoth(
            fallbacks.ask(lease),
            (stand, serveFallbacks) -> {
              if (stand) {
                lease.guardsStood(sent);
                serveFallbacks.run();
              } else {
                denied = intervals;
              }
            })
        .whenComplete((_, failure) -> {
          open--;
          openIntervals -= intervals.size();
          lastFailed = failure != null;
        });
  }
}
