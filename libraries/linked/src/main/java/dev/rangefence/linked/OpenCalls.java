package dev.rangefence.linked;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the calls that have to wait, so that closing can let them end. From any thread. */
final class OpenCalls {
  /** The calls that began before one {@link #ended}, which itself counts as one until it comes. */
  static final class Cohort {
    private final AtomicInteger open = new AtomicInteger(1);
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    void leave() {
      if (open.decrementAndGet() == 0) {
        ended.complete(true);
      }
    }
  }

  private volatile Cohort current = new Cohort();

  /** The caller must {@link Cohort#leave}. */
  Cohort enter() {
    Cohort cohort = current;
    cohort.open.incrementAndGet();
    return cohort;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the call's own future.
  <T> CompletableFuture<T> track(CompletableFuture<T> call) {
    if (!call.isDone()) {
      Cohort cohort = enter();
      call.whenComplete((_, _) -> cohort.leave());
    }
    return call;
  }

  /** Completes once the calls that are open now have ended. */
  synchronized CompletableFuture<Boolean> ended() {
    Cohort earlier = current;
    current = new Cohort();
    earlier.leave();
    return earlier.ended;
  }
}
