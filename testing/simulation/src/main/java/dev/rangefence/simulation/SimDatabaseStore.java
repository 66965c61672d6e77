package dev.rangefence.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.simulation.DatabaseCopy.Committed;
import dev.rangefence.simulation.SimDatabase.Host;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's way to a {@link SimDatabase}, through its process's real gate. The request and the
 * answer each take a while, and the database may change in between.
 */
record SimDatabaseStore(SimDatabase database, String process, Gate gate, Loop loop)
    implements RestorableStore {
  private static final int WRITE_SLOTS = 2;
  private static final Optional<WriteResult.Reason> FORBIDDEN =
      Optional.of(WriteResult.Reason.REJECTED);
  private static final Sighting UNREACHABLE = new Sighting.Unreachable("it does not answer");

  /**
   * @param durable what the gate learns from it
   */
  private record Answer<R>(R result, long instance, CommitLevel restsOn, CommitLevel durable) {}

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return query(tables -> tables.read(key), copy -> copy.levelOf(key));
  }

  @Override
  public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
    return query(
        tables -> tables.stamps(keys),
        copy -> keys.stream().map(copy::levelOf).reduce(CommitLevel.NONE, CommitLevel::max));
  }

  @Override
  public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
    return query(tables -> tables.list(prefix, after, limit), DatabaseCopy::level);
  }

  @Override
  public CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit) {
    return query(tables -> tables.listStamped(prefix, after, limit), DatabaseCopy::level);
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    return query(tables -> tables.scan(cursor), DatabaseCopy::level);
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    return query(tables -> tables.isGuardedFor(holder, intervals), _ -> CommitLevel.NONE);
  }

  @Override
  public CompletableFuture<WriteResult> write(Write write) {
    return commit(
        copy -> copy.write(write, anySlot()),
        new WriteResult.Refused(WriteResult.Reason.UNAVAILABLE),
        new WriteResult.Doubtful());
  }

  /** Constraints see every write. Only the one that is kept needs room, as on a storage node. */
  @Override
  public CompletableFuture<WriteResult> writeInTurn(List<Write> writes, long withinNanos) {
    Optional<WriteResult.Reason> objection =
        forbidsAny(writes) ? FORBIDDEN : database.objection.apply(writes.getLast());
    return objection.isPresent()
        ? roundTrip(() -> new WriteResult.Refused(objection.get()))
        : write(writes.getLast());
  }

  private boolean forbidsAny(List<Write> writes) {
    return writes.stream().map(database.objection).anyMatch(FORBIDDEN::equals);
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    InstallResult retry = new InstallResult.Retry();
    return gate.lacksRecorder()
        ? roundTrip(() -> retry)
        : commit(copy -> copy.install(interval, token, holder, anySlot()), retry, retry);
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return roundTrip(() ->
            isReachable()
                ? host().copy().tables.highestToken()
                : SimDatabaseStore.<Token>unavailable())
        .thenCompose(Function.identity());
  }

  /** It has new commits confirmed, so that this process's level keeps up with the others'. */
  @Override
  public CompletableFuture<Sighting> look() {
    Ruling ruling = gate.ruling();
    return roundTrip(() -> isReachable() ? host().now() : UNREACHABLE)
        .thenApply(seen -> {
          gate.note(seen);
          if (seen instanceof Instance found && admits(ruling, found)) {
            gate.confirm(found.id(), found.level());
          }
          return seen;
        });
  }

  @Override
  public CompletableFuture<Choice> lookAtLatest() {
    return look().thenApply(this::compareWithFormer);
  }

  private Choice compareWithFormer(Sighting seen) {
    Host former = database.former().orElse(null);
    if (former == null || !(seen instanceof Instance found)) {
      return Choice.undisputed(seen);
    }
    boolean ahead = database.formerAnswers && !found.level().covers(former.now().level());
    return new Choice(
        seen,
        "the promoted host",
        ahead ? List.of("the former host") : List.of(),
        database.formerAnswers ? Map.of() : Map.of("the former host", "it is down"),
        false);
  }

  @Override
  public CompletableFuture<Sighting> compare(Sighting seen, CommitLevel wanted) {
    if (!(seen instanceof Instance found) || !found.level().isPastAdmissionOf(wanted)) {
      return completedFuture(seen);
    }
    return roundTrip(() ->
        isRunning(found.id())
            ? new Instance(
                found.id(),
                found.lineage(),
                found
                    .level()
                    .withLastAdmission(database.copy().admissionUpTo(wanted.lastAdmission())))
            : UNREACHABLE);
  }

  @Override
  public CompletableFuture<Boolean> accountsFor(long instance, CommitLevel level) {
    return ask(instance, copy -> copy.accountsFor(level));
  }

  @Override
  public CompletableFuture<?> giveUp(long instance, CommitLevel level) {
    return ask(
        instance,
        copy -> {
          copy.giveUp(level);
          return true;
        });
  }

  private <R> CompletableFuture<R> ask(long instance, Function<DatabaseCopy, R> question) {
    return this.<CompletableFuture<R>>roundTrip(() ->
            isRunning(instance) ? completedFuture(question.apply(database.copy())) : unavailable())
        .thenCompose(answer -> answer);
  }

  @Override
  public CompletableFuture<Sighting> admit(long instance, long life, Token fresh) {
    return onInstance(instance, copy -> copy.admit(fresh));
  }

  @Override
  public CompletableFuture<Sighting> beginLife(long instance, long life, Token floor) {
    return onInstance(
        instance,
        copy -> {
          copy.beginLife(life, floor);
          database.restart(); // The life is part of an instance's id.
        });
  }

  /** The address has one host, which needs no word. */
  @Override
  public CompletableFuture<Sighting> adopt(String host, CommitLevel wanted) {
    return look().thenCompose(seen -> compare(seen, wanted));
  }

  @Override
  public CompletableFuture<Boolean> isStillNamed(long instance) {
    return database.nameHasMoved ? roundTrip(() -> false) : completedFuture(true);
  }

  @Override
  public boolean hasNameLeft(long instance) {
    return instance == database.left;
  }

  @Override
  public void review(long instance) {
    // No standby comes or goes.
  }

  @Override
  public void close() {
    // It holds nothing.
  }

  private CompletableFuture<Sighting> onInstance(long instance, Consumer<DatabaseCopy> commit) {
    return roundTrip(() -> {
      if (!isRunning(instance)) {
        return UNREACHABLE;
      }
      commit.accept(database.copy());
      return database.now();
    });
  }

  private <R> CompletableFuture<R> query(
      Function<Store, CompletableFuture<R>> query, Function<DatabaseCopy, CommitLevel> restsOn) {
    return throughGate(
        copy ->
            new Answer<>(
                query.apply(copy.tables).join(),
                host().now().id(),
                restsOn.apply(copy),
                copy.level()),
        SimDatabaseStore::unavailable);
  }

  private <R> CompletableFuture<R> commit(
      Function<DatabaseCopy, Committed<R>> commit, R refused, R doubtful) {
    return this.<R>throughGate(
            copy -> {
              if (isStranded()) {
                return new Answer<>(
                    doubtful, host().now().id(), CommitLevel.NONE, CommitLevel.NONE);
              }
              Committed<R> done = commit.apply(copy);
              return new Answer<>(done.result(), database.now().id(), done.level(), done.level());
            },
            () -> completedFuture(refused))
        .exceptionally(_ -> doubtful);
  }

  /** Fails if the call was made, but its answer may not be shown (H2, H7, H8). */
  private <R> CompletableFuture<R> throughGate(
      Function<DatabaseCopy, Answer<R>> call, Supplier<CompletableFuture<R>> ifNotMade) {
    Ruling ruling = gate.ruling();
    Supplier<Supplier<CompletableFuture<R>>> atDatabase =
        () -> {
          if (!isReachable() || !admits(ruling, host().now())) {
            return ifNotMade;
          }
          if (!isStranded()) {
            database.onUse();
          }
          Answer<R> answer = call.apply(host().copy());
          return () -> show(answer);
        };
    return roundTrip(atDatabase).thenCompose(Supplier::get);
  }

  private <R> CompletableFuture<R> show(Answer<R> answer) {
    if (!gate.confirm(answer.instance(), answer.durable())) {
      return unavailable();
    }
    return gate.whenRecorded(answer.instance(), answer.restsOn())
        .thenComposeAsync(
            kept -> kept ? completedFuture(answer.result()) : failedFuture(Gate.unrecorded()),
            loop);
  }

  private static boolean admits(Ruling ruling, Instance found) {
    return ruling instanceof Ruling.Open(long admitted, CommitLevel known)
        && admitted == found.id()
        && found.level().covers(known);
  }

  private static <R> CompletableFuture<R> unavailable() {
    return failedFuture(StoreUnavailable.unreachable("the database may not be used just now"));
  }

  private Host host() {
    return database.hostOf(process);
  }

  private boolean isStranded() {
    return database.stranded.contains(process);
  }

  private boolean isReachable() {
    return !database.cutOff.contains(process);
  }

  private boolean isRunning(long instance) {
    return isReachable() && database.now().id() == instance;
  }

  private int anySlot() {
    return 1 + loop.random().nextInt(WRITE_SLOTS);
  }

  private <T> CompletableFuture<T> roundTrip(Supplier<T> atDatabase) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.schedule(
        latencyNanos(),
        () -> {
          T answer = atDatabase.get();
          loop.schedule(latencyNanos(), () -> result.complete(answer));
        });
    return result;
  }

  /** From 0.1 to 30 ms, and mostly short. */
  private long latencyNanos() {
    return database.extraNanos
        + 100_000L
        + (loop.random().nextLong(30_000_000) >> loop.random().nextInt(8));
  }
}
