package dev.rangefence.postgres;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.postgres.Changes.Install;
import dev.rangefence.postgres.Changes.Write;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Together;
import dev.rangefence.store.WriteResult;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Brings the lanes' answers back to one loop, and gives each call a deadline. */
final class PostgresStore implements Store {
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /** How far a call got without an answer. */
  private enum Failure {
    SHED,
    NOT_SENT,
    UNANSWERED
  }

  private final PostgresStorage storage;
  private final Loop loop;
  private final Set<Runnable> giveUps = new LinkedHashSet<>();

  PostgresStore(PostgresStorage storage, Loop loop) {
    this.storage = storage;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return call(storage.reads, key, PostgresStore::unavailable);
  }

  @Override
  public CompletableFuture<List<Version>> versions(List<Key> keys) {
    return call(storage.versions, keys, PostgresStore::unavailable);
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    return call(storage.scans, cursor, PostgresStore::unavailable);
  }

  @Override
  public CompletableFuture<Page> scanKeys(Cursor cursor) {
    return call(storage.keyScans, cursor, PostgresStore::unavailable);
  }

  @Override
  public CompletableFuture<WriteResult> write(dev.rangefence.store.Write write) {
    if (write.changes().size() > 1) {
      throw new UnsupportedOperationException("batches on PostgreSQL");
    }
    return call(
        storage.writes,
        new Write(
            write.changes().getFirst().key(), write.version(), write.changes().getFirst().value()),
        failure ->
            CompletableFuture.completedFuture(
                switch (failure) {
                  case SHED -> new WriteResult.Refused(WriteResult.Reason.OVERLOADED);
                  case NOT_SENT -> new WriteResult.Refused(WriteResult.Reason.UNAVAILABLE);
                  case UNANSWERED -> new WriteResult.Doubtful();
                }));
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    CompletableFuture<InstallResult> result =
        call(
            storage.installs,
            new Install(interval, token),
            _ -> CompletableFuture.completedFuture(new InstallResult.Retry()));
    result.thenAccept(installed -> {
      if (installed instanceof InstallResult.Covered(Interval covered)) {
        storage.sweeps.offer(new Install(covered, token));
      }
    });
    return result;
  }

  @Override
  public CompletableFuture<Together> readTogether(List<Key> keys) {
    throw new UnsupportedOperationException("readTogether on PostgreSQL");
  }

  @Override
  public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
    throw new UnsupportedOperationException("list on PostgreSQL");
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    throw new UnsupportedOperationException("highestToken on PostgreSQL");
  }

  @Override
  public void close() {
    loop.execute(() -> List.copyOf(giveUps).forEach(Runnable::run));
  }

  private <Q, A> CompletableFuture<A> call(
      Lane<Q, A> lane, Q request, Function<Failure, CompletableFuture<A>> otherwise) {
    CompletableFuture<A> result = new CompletableFuture<>();
    Lane.Job<Q, A> job = lane.offer(request);
    if (job == null) {
      loop.execute(() -> copy(otherwise.apply(Failure.SHED), result));
      return result;
    }
    Runnable giveUp =
        () ->
            copy(
                otherwise.apply(lane.withdraw(job) ? Failure.NOT_SENT : Failure.UNANSWERED),
                result);
    Timer deadline = loop.schedule(DEADLINE, giveUp);
    giveUps.add(giveUp);
    result.whenComplete((_, _) -> {
      deadline.cancel();
      giveUps.remove(giveUp);
    });
    job.answer.whenCompleteAsync(
        (answer, failure) -> {
          if (failure == null) {
            result.complete(answer);
          } else {
            giveUp.run();
          }
        },
        loop);
    return result;
  }

  private static <A> void copy(CompletableFuture<A> done, CompletableFuture<A> to) {
    if (done.isCompletedExceptionally()) {
      to.completeExceptionally(done.exceptionNow());
    } else {
      to.complete(done.resultNow());
    }
  }

  private static <A> CompletableFuture<A> unavailable(Failure failure) {
    return CompletableFuture.failedFuture(
        failure == Failure.SHED
            ? StoreUnavailable.overloaded()
            : StoreUnavailable.unreachable("PostgreSQL did not answer"));
  }
}
