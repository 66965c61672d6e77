package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.postgres.Changes.Install;
import dev.rangefence.postgres.Changes.Run;
import dev.rangefence.postgres.Inspector.Inspection;
import dev.rangefence.postgres.Lookups.Listing;
import dev.rangefence.postgres.Lookups.Unconfirmed;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.WriteResult.Reason;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Sighting;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Brings the lanes' answers back to one loop, and gives each call a deadline. */
final class PostgresStore implements RestorableStore {
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /** A delete that is resent after an install is known for a resend only by its tombstone. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(3);

  private static final String SILENT = "PostgreSQL did not answer";

  private final PostgresStorage storage;
  private final Loop loop;
  private final Set<Runnable> giveUps = new LinkedHashSet<>();

  PostgresStore(PostgresStorage storage, Loop loop) {
    this.storage = storage;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return lookUp(lanes -> lanes.reads, key);
  }

  @Override
  public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
    return lookUp(lanes -> lanes.stamps, keys);
  }

  @Override
  public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
    KeyPage.checkLimit(limit);
    return lookUp(lanes -> lanes.listings, new Listing(prefix, after, limit, false))
        .thenApply(StampedPage::page);
  }

  @Override
  public CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit) {
    KeyPage.checkLimit(limit);
    return lookUp(lanes -> lanes.listings, new Listing(prefix, after, limit, true));
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    return lookUp(lanes -> lanes.scans, cursor);
  }

  @Override
  public CompletableFuture<Page> scanKeys(Cursor cursor) {
    return lookUp(lanes -> lanes.keyScans, cursor);
  }

  @Override
  public CompletableFuture<WriteResult> write(Write write) {
    return writeInTurn(List.of(write), 0);
  }

  @Override
  public CompletableFuture<WriteResult> writeSoon(Write write, long withinNanos) {
    return writeInTurn(List.of(write), withinNanos);
  }

  @Override
  public boolean takesInTurn(int writes, long bytes) {
    return writes <= Lane.MAX_BATCH && bytes <= Lane.BATCH_BYTES;
  }

  /**
   * The database gets each of the writes, since other programs may have added constraints. A caller
   * in a hurry waits for at most half its time, which leaves the other half for its commit.
   */
  @Override
  public CompletableFuture<WriteResult> writeInTurn(List<Write> writes, long withinNanos) {
    Lanes lanes = storage.lanes();
    Run run = new Run(writes);
    if (withinNanos == 0) {
      return resultOf(lanes, call(lanes.writes, run));
    }
    Lane.Job<Run, Unconfirmed<WriteResult>> job = lanes.writes.offerAhead(run);
    CompletableFuture<Unconfirmed<WriteResult>> answer = consume(job, await(lanes.writes, job));
    if (job != null) {
      Timer patience =
          loop.schedule(
              withinNanos / 2,
              () -> {
                if (lanes.writes.withdraw(job)) {
                  answer.completeExceptionally(new NotApplied(Reason.OVERLOADED, ""));
                }
              });
      answer.whenComplete((_, _) -> patience.cancel());
    }
    return resultOf(lanes, answer);
  }

  private CompletableFuture<WriteResult> resultOf(
      Lanes lanes, CompletableFuture<Unconfirmed<WriteResult>> answer) {
    return answer
        .thenCompose(
            done -> afterRecord(lanes, done).exceptionally(_ -> new WriteResult.Doubtful()))
        .exceptionally(failure ->
            Causes.unwrap(failure) instanceof NotApplied refusal
                ? new WriteResult.Refused(refusal.reason(), refusal.why())
                : new WriteResult.Doubtful());
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    Lanes lanes = storage.lanes();
    if (lanes.gate.lacksRecorder()) {
      return CompletableFuture.supplyAsync(InstallResult.Retry::new, loop);
    }
    return call(lanes.installs, new Install(interval, token, holder))
        .thenCompose(done -> afterRecord(lanes, done))
        .handle((result, failure) -> {
          if (result instanceof InstallResult.Covered(Interval covered, _)) {
            loop.schedule(
                SWEEP_DELAY, () -> lanes.sweeps.offer(new Install(covered, token, holder)));
          }
          return failure == null ? result : new InstallResult.Retry();
        });
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    return lookUp(lanes -> lanes.guards, new Lookups.Holding(holder, intervals));
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return orUnavailable(storage.inspector.submit(History::highestToken), loop);
  }

  @Override
  public Gate gate() {
    return storage.lanes().gate;
  }

  @Override
  public CompletableFuture<Sighting> look() {
    return storage.look().thenApplyAsync(Function.identity(), loop);
  }

  @Override
  public Optional<String> standbyWith(CommitLevel level) {
    return storage.standbyWith(level);
  }

  @Override
  public CompletableFuture<Choice> lookAtLatest() {
    return storage.lookAtLatest().thenApplyAsync(seen -> seen, loop);
  }

  @Override
  public CompletableFuture<Sighting> compare(Sighting seen, CommitLevel wanted) {
    return storage.compare(seen, wanted).thenApplyAsync(Function.identity(), loop);
  }

  @Override
  public CompletableFuture<Boolean> accountsFor(long instance, CommitLevel level) {
    return orUnavailable(
        storage.inspector.submit(connection -> Accounts.cover(connection, instance, level)), loop);
  }

  @Override
  public CompletableFuture<?> giveUp(long instance, CommitLevel level) {
    return orUnavailable(
        storage.inspector.submit(connection -> Accounts.add(connection, instance, level)), loop);
  }

  @Override
  public CompletableFuture<Sighting> admit(long instance, long life, Token fresh) {
    return afterProofOfWait(
        instance, connection -> History.admit(connection, instance, life, fresh));
  }

  @Override
  public CompletableFuture<Sighting> admitBefore(long instance, long life, Token fence) {
    return afterProofOfWait(
        instance,
        connection -> {
          History.raiseHighestToken(connection, instance, new Token(fence.value() - 1));
          return History.admit(connection, instance, life, fence);
        });
  }

  @Override
  public CompletableFuture<Sighting> beginLife(long instance, long life, Token floor) {
    return afterProofOfWait(
        instance, connection -> History.beginLife(connection, instance, life, floor));
  }

  private CompletableFuture<Sighting> afterProofOfWait(long instance, Inspection<Sighting> commit) {
    return storage
        .inspector
        .submit(connection -> {
          storage.noteInUse(connection, instance);
          storage.standbys.proveWait(connection, instance);
          return commit.run(connection);
        })
        .handleAsync(
            (done, failure) -> {
              if (failure == null) {
                return done;
              }
              storage.surveyHosts();
              return new Sighting.Unreachable(why(failure) + storage.adviceOnRivals());
            },
            loop);
  }

  @Override
  public CompletableFuture<Sighting> adopt(String host, CommitLevel wanted) {
    return storage.adopt(host, wanted).thenApplyAsync(Function.identity(), loop);
  }

  @Override
  public CompletableFuture<Boolean> isStillNamed(long instance) {
    return storage.name.confirm(instance).thenApplyAsync(Function.identity(), loop);
  }

  @Override
  public boolean hasNameLeft(long instance) {
    return storage.name.hasLeft(instance);
  }

  @Override
  public void review(long instance) {
    storage.inspector.submit(connection -> {
      if (History.isAt(connection, instance)) {
        storage.reviewCommits(connection, instance);
        storage.noteInUse(connection, instance);
      }
      return History.reviewStandbys(connection, instance);
    });
  }

  @Override
  public void close() {
    loop.execute(() -> List.copyOf(giveUps).forEach(Runnable::run));
  }

  /** As for a lookup, but of an answer that was read outside the lanes. */
  <A> CompletableFuture<A> whenShowable(Unconfirmed<A> seen) {
    Lanes lanes = storage.lanes();
    return confirm(lanes, seen).thenCompose(_ -> afterRecord(lanes, seen));
  }

  /** Holds an answer back until the synchronous standby has what it rests on (H5, H7, H8). */
  private <Q, A> CompletableFuture<A> lookUp(
      Function<Lanes, Lane<Q, Unconfirmed<A>>> lane, Q request) {
    Lanes lanes = storage.lanes();
    Lane<Q, Unconfirmed<A>> chosen = lane.apply(lanes);
    Lane.Job<Q, Unconfirmed<A>> job = chosen.offer(request);
    CompletableFuture<A> confirmed =
        await(chosen, job)
            .thenCompose(seen -> confirm(lanes, seen).thenCompose(_ -> afterRecord(lanes, seen)));
    return orUnavailable(consume(job, confirmed), Runnable::run);
  }

  private CompletableFuture<?> confirm(Lanes lanes, Unconfirmed<?> seen) {
    CommitLevel restsOn = seen.restsOn();
    if (restsOn != null && lanes.gate.mayShow(seen.instance(), restsOn)) {
      return completedFuture(null);
    }
    return call(lanes.confirmations, seen.instance())
        .thenCompose(confirmed ->
            confirmed
                ? completedFuture(null)
                : failedFuture(new SQLException("the database changed during a read")));
  }

  /** Fails unless the controllers record what the answer rests on (H8). */
  private <A> CompletableFuture<A> afterRecord(Lanes lanes, Unconfirmed<A> seen) {
    CommitLevel restsOn = seen.restsOn() == null ? lanes.gate.level() : seen.restsOn();
    CompletableFuture<Boolean> recorded = lanes.gate.whenRecorded(seen.instance(), restsOn);
    if (recorded.getNow(false)) {
      return completedFuture(seen.answer());
    }
    return recorded.thenComposeAsync(
        kept -> kept ? completedFuture(seen.answer()) : failedFuture(Gate.unrecorded()), loop);
  }

  /** The future fails with {@link NotApplied} if that is certain, and otherwise if in doubt. */
  private <Q, A> CompletableFuture<A> call(Lane<Q, A> lane, Q request) {
    Lane.Job<Q, A> job = lane.offer(request);
    return consume(job, await(lane, job));
  }

  private static <A> CompletableFuture<A> consume(
      Lane.@Nullable Job<?, ?> job, CompletableFuture<A> result) {
    if (job != null) {
      result.whenComplete((_, _) -> job.consumed.complete(null));
    }
    return result;
  }

  private <Q, A> CompletableFuture<A> await(Lane<Q, A> lane, Lane.@Nullable Job<Q, A> job) {
    CompletableFuture<A> result = new CompletableFuture<>();
    if (job == null) {
      loop.execute(() -> result.completeExceptionally(new NotApplied(Reason.OVERLOADED, "")));
      return result;
    }
    Runnable giveUp =
        () ->
            result.completeExceptionally(
                lane.withdraw(job)
                    ? new NotApplied(Reason.UNAVAILABLE, SILENT)
                    : new TimeoutException());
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
            result.completeExceptionally(failure);
          }
        },
        loop);
    return result;
  }

  /** Completes on {@code executor}, and fails only with {@link StoreUnavailable}. */
  static <A> CompletableFuture<A> orUnavailable(CompletableFuture<A> read, Executor executor) {
    CompletableFuture<A> result = new CompletableFuture<>();
    read.whenCompleteAsync(
        (answer, failure) -> {
          if (failure == null) {
            result.complete(answer);
          } else {
            result.completeExceptionally(unavailable(Causes.unwrap(failure)));
          }
        },
        executor);
    return result;
  }

  private static StoreUnavailable unavailable(Throwable failure) {
    if (failure instanceof StoreUnavailable known) {
      return known;
    }
    Throwable cause = failure instanceof SQLException error ? NotApplied.by(error) : failure;
    return switch (cause instanceof NotApplied refusal ? refusal.reason() : Reason.UNAVAILABLE) {
      case OVERLOADED -> StoreUnavailable.overloaded();
      case REJECTED, DISK_FULL -> StoreUnavailable.rejected(why(cause));
      case UNAVAILABLE, NOT_INSTALLED -> StoreUnavailable.unreachable(why(cause));
    };
  }

  static String why(Throwable failure) {
    return switch (Causes.unwrap(failure)) {
      case SQLException error -> NotApplied.describe(error);
      case TimeoutException _ -> SILENT;
      case Throwable other -> String.valueOf(other.getMessage());
    };
  }
}
