package dev.rangefence.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.store.load.Digest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Compares what storage holds with what a loader has written. */
public final class ReadBack {
  private static final String FOREIGN =
      "the cluster has keys or values from some other source. " + Loader.ANEW;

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
  public static CompletableFuture<Versions> requireExactly(
      RangefenceClient client, List<Interval> intervals, Contents written, Executor hashers) {
    Contents found = new Contents();
    Versions versions = new Versions();
    Predicate<Page> note =
        page -> {
          for (Page.Item item : page.items()) {
            found.add(item.key(), item.value());
            versions.add(item.version());
          }
          return true;
        };
    return Loader.all(intervals.stream().map(it -> new ReadBack(client, it, hashers, note).whole))
        .thenCompose(_ -> requireSame(found.digest(), written.digest()))
        .thenApply(_ -> versions);
  }

  public static CompletableFuture<Void> requireSame(Digest found, Digest written) {
    if (found.keys() < written.keys()) {
      return Loader.stop(
          "storage has lost %d of the keys that were written"
              .formatted(written.keys() - found.keys()));
    }
    return found.equals(written) ? completedFuture(null) : Loader.stopForGood(FOREIGN);
  }

  /** Scans the intervals side by side, and fails if they hold a key that the source lacks. */
  public static CompletableFuture<Void> requireOnly(
      RangefenceClient client, List<Interval> intervals, KeyCensus source, Executor hashers) {
    Predicate<Page> note =
        page -> {
          page.items().forEach(item -> source.addStored(item.key()));
          return true;
        };
    return Loader.all(intervals.stream().map(it -> new ReadBack(client, it, hashers, note).whole))
        .thenCompose(_ -> {
          try {
            return source.hasStranger() ? Loader.stopForGood(FOREIGN) : completedFuture(null);
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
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
