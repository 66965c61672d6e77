package dev.rangefence.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Compares what storage holds with what a loader has written. */
public final class ReadBack {
  private final RangefenceClient client;
  private final Interval positions;
  private final Executor worker;
  private final Predicate<Page> goesOn;

  /** Says whether {@link #goesOn} was true of every page. */
  private final CompletableFuture<Boolean> whole = new CompletableFuture<>();

  private ReadBack(
      RangefenceClient client, Interval positions, Executor worker, Predicate<Page> goesOn) {
    this.client = client;
    this.positions = positions;
    this.worker = worker;
    this.goesOn = goesOn;
    take(client.scan(positions, null));
  }

  static CompletableFuture<Boolean> isEmpty(RangefenceClient client) {
    return new ReadBack(client, Interval.ALL, Runnable::run, page -> page.items().isEmpty()).whole;
  }

  /** Scans the intervals side by side, and fails unless together they hold {@code written}. */
  public static CompletableFuture<Void> requireExactly(
      RangefenceClient client, List<Interval> intervals, Contents written, Executor hashers) {
    Contents found = new Contents();
    Predicate<Page> note =
        page -> {
          page.items().forEach(item -> found.add(item.key(), item.value()));
          return true;
        };
    return Loader.all(intervals.stream().map(it -> new ReadBack(client, it, hashers, note).whole))
        .thenCompose(_ -> {
          if (found.keys() < written.keys()) {
            return Loader.stop(
                "storage has lost %d of the keys that were written"
                    .formatted(written.keys() - found.keys()));
          }
          return found.sum().equals(written.sum())
              ? completedFuture(null)
              : Loader.stop(
                  "the cluster has keys or values from some other source. " + Loader.ANEW);
        });
  }

  private void take(CompletableFuture<Page> asked) {
    CompletableFuture<?> _ =
        asked
            .thenAcceptAsync(
                page -> {
                  Key after = page.resumeAfter();
                  CompletableFuture<Page> next =
                      after == null ? null : client.scan(positions, after);
                  boolean passed = goesOn.test(page);
                  if (passed && next != null) {
                    take(next);
                  } else {
                    whole.complete(passed);
                  }
                },
                worker)
            .exceptionally(failure -> {
              whole.completeExceptionally(failure);
              return null;
            });
  }
}
