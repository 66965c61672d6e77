package dev.rangefence.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One run that fills a closed cluster (I9). Between {@link #begin} and {@link #finish}, its caller
 * writes each key on condition that it is absent.
 *
 * <p>The first run names its source in the marks, and a run with another source is refused. So all
 * runs write the same values, and any number of them may overlap, stop or wake up late.
 *
 * <p>A run writes the marks again after its last key, reads all keys back, and opens the cluster on
 * condition of the marks' versions. A loss that is accepted in between changes them all. PostgreSQL
 * has one log, so it loses those versions before any key. Rangefence's own storage gives up writes
 * only in a recovery, which writes every mark anew.
 */
public final class Loader {
  /** How 0.3.2 marked a restore, of a backup that it did not name. */
  private static final Bytes UNNAMED = Bytes.utf8("unfinished");

  private static final String ANEW =
      "Start again on empty nodes, or let applications use what it has with 'rangefence restore"
          + " --abandon'";

  /** The run cannot go on, and has not opened the cluster with keys missing. */
  public static final class Stopped extends RuntimeException {
    private Stopped(String message) {
      super(message);
    }
  }

  private final AdminClient admin;
  private final RangefenceClient client;
  private final Bytes source;

  /**
   * Does nothing yet.
   *
   * @param client must have the name {@link Loading#CLIENT_NAME}
   * @param source is the same for two runs only if they have the same keys and values
   */
  public Loader(AdminClient admin, RangefenceClient client, String source) {
    this.admin = admin;
    this.client = client;
    this.source = Bytes.utf8(source);
  }

  /** Reserves the cluster for this source, or finds that an earlier run has. */
  public CompletableFuture<Void> begin() {
    return marks()
        .thenCompose(marks ->
            marks.stream().anyMatch(Versioned::found)
                ? completedFuture(marks)
                : requireEmpty().thenApply(_ -> marks))
        .thenCompose(marks -> mark(marks, false))
        .thenAccept(_ -> {});
  }

  /** Opens the cluster if storage holds exactly {@code written}. */
  public CompletableFuture<Void> finish(Contents written) {
    return marks()
        .thenCompose(marks -> mark(marks, true))
        .thenCompose(versions ->
            requireExactly(written)
                .thenCompose(_ -> marks())
                .thenCompose(marks ->
                    marks.stream().map(Versioned::version).toList().equals(versions)
                        ? markOpened(versions)
                        : overtaken()))
        .thenCompose(_ -> open(admin, client));
  }

  /** Opens the cluster with whatever it holds. */
  public static CompletableFuture<Void> open(AdminClient admin, RangefenceClient client) {
    return all(Loading.MARKS.stream().map(mark -> client.putAsync(mark, Loading.OPENED)).toList())
        .thenAccept(_ -> {})
        // One mark is enough for a leader to open it, and the servers then refuse the others.
        .exceptionallyCompose(failure ->
            admin
                .isClosed()
                .thenCompose(closed -> closed ? failedFuture(failure) : completedFuture(null)))
        .thenCompose(_ -> admin.open());
  }

  private CompletableFuture<List<Versioned>> marks() {
    return client.getAllAsync(Loading.MARKS);
  }

  /** The first mark goes alone, so that it decides between two runs that begin together. */
  private CompletableFuture<List<Version>> mark(List<Versioned> seen, boolean afresh) {
    List<Bytes> values = seen.stream().filter(Versioned::found).map(Versioned::value).toList();
    if (values.stream().anyMatch(Loading::opens)) {
      return open(admin, client)
          .thenCompose(_ -> stop("another run has ended the load, and the cluster is open"));
    }
    for (Bytes other : values) {
      if (!isOwn(other)) {
        return stop(
            "the cluster is being loaded from %s, and this is %s. Run that load again. Or: %s"
                .formatted(other.toUtf8(), source.toUtf8(), ANEW));
      }
    }
    IntFunction<CompletableFuture<Version>> write =
        index -> {
          Versioned mark = seen.get(index);
          if (!mark.found()) {
            return write(index, source, Condition.ifAbsent());
          }
          return afresh || !mark.value().equals(source)
              ? write(index, source, Condition.ifVersion(mark.version()))
              : completedFuture(mark.version());
        };
    CompletableFuture<Version> first = write.apply(0);
    return first.thenCompose(_ ->
        all(
            IntStream.range(0, seen.size())
                .mapToObj(i -> i == 0 ? first : write.apply(i))
                .toList()));
  }

  /** All at once, so that no single group holds the fact. One is enough to settle it. */
  private CompletableFuture<Void> markOpened(List<Version> versions) {
    List<CompletableFuture<Version>> writes =
        IntStream.range(0, versions.size())
            .mapToObj(i -> write(i, Loading.OPENED, Condition.ifVersion(versions.get(i))))
            .toList();
    return all(writes)
        .thenAccept(_ -> {})
        .exceptionallyCompose(failure ->
            writes.stream().allMatch(CompletableFuture::isCompletedExceptionally)
                ? failedFuture(failure)
                : completedFuture(null));
  }

  private boolean isOwn(Bytes mark) {
    return mark.equals(source) || mark.equals(UNNAMED);
  }

  private CompletableFuture<Version> write(int mark, Bytes value, Condition condition) {
    return client
        .write(Loading.MARKS.get(mark), value, condition)
        .thenCompose(outcome ->
            switch (outcome) {
              case WriteOutcome.Committed done -> completedFuture(done.version());
              case WriteOutcome.Conflict _ -> overtaken();
              case WriteOutcome.Refused no -> stop(no.detail());
              case WriteOutcome.Unknown doubt -> stop(doubt.detail());
            });
  }

  /** Keys with no mark are not a loader's, so applications may have deleted others. */
  private CompletableFuture<Void> requireEmpty() {
    return scan(page -> page.items().isEmpty())
        .thenCompose(empty ->
            empty
                ? completedFuture(null)
                : stop("the cluster has keys, and no record of where they came from. " + ANEW));
  }

  private CompletableFuture<Void> requireExactly(Contents written) {
    Contents found = new Contents();
    return scan(
            page -> {
              page.items().forEach(item -> found.add(item.key(), item.value()));
              return true;
            })
        .thenCompose(_ -> {
          if (found.keys() < written.keys()) {
            return stop(
                "storage has lost %d of the keys that were written"
                    .formatted(written.keys() - found.keys()));
          }
          return found.sum().equals(written.sum())
              ? completedFuture(null)
              : stop("the cluster has keys or values from some other source. " + ANEW);
        });
  }

  /** Says whether {@code goesOn} was true of every page. */
  private CompletableFuture<Boolean> scan(Predicate<Page> goesOn) {
    CompletableFuture<Boolean> whole = new CompletableFuture<>();
    scan(client.scan(null), goesOn, whole);
    return whole;
  }

  private void scan(
      CompletableFuture<Page> asked, Predicate<Page> goesOn, CompletableFuture<Boolean> whole) {
    CompletableFuture<?> _ =
        asked
            .thenAccept(page -> {
              Key after = page.resumeAfter();
              CompletableFuture<Page> next = after == null ? null : client.scan(after);
              boolean passed = goesOn.test(page);
              if (passed && next != null) {
                scan(next, goesOn, whole);
              } else {
                whole.complete(passed);
              }
            })
            .exceptionally(failure -> {
              whole.completeExceptionally(failure);
              return null;
            });
  }

  private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> each) {
    return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
        .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  private static <T> CompletableFuture<T> overtaken() {
    return stop("another run has overtaken this one, or storage has lost some of its writes");
  }

  private static <T> CompletableFuture<T> stop(String why) {
    return failedFuture(new Stopped(why));
  }
}
