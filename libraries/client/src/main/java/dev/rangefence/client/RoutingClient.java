package dev.rangefence.client;

import dev.rangefence.client.copies.CopyTable;
import dev.rangefence.client.copies.Lookups;
import dev.rangefence.client.copies.Room;
import dev.rangefence.client.copies.Sublessor;
import dev.rangefence.client.operations.Counters;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.OpenOperations;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.client.reads.PageAsks;
import dev.rangefence.client.reads.PendingScan;
import dev.rangefence.client.reads.Query;
import dev.rangefence.client.reads.ReadSet;
import dev.rangefence.client.reads.Reads;
import dev.rangefence.client.routing.Detours;
import dev.rangefence.client.routing.Router;
import dev.rangefence.client.writes.AbandonedWrites;
import dev.rangefence.client.writes.Closing;
import dev.rangefence.client.writes.PendingWrite;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.LoopFuture;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The client's front door. On the caller's thread it checks limits and answers from leased copies.
 * All else becomes an {@link Operation} on the loop, which owns every other piece of state.
 */
final class RoutingClient implements RangefenceClient, Sublessor.Holder {
  private static final long REPORT_PAUSE_NANOS = 250_000_000;

  private final ClientSettings settings;
  private final Loop loop;
  private final Clock clock;
  private final Runnable afterClose;
  private final Closing closing;
  private final Counters counters = new Counters();
  private final CopyTable copies;
  private final List<CopyTable> sharing;
  final OpenOperations operations;
  final SnapshotMemory snapshotMemory;
  private final Retries retries;
  private final Router router;
  private final Detours detours;
  private final Reads reads;
  private final PendingWrite.Context writes;

  /** The loop's own. Null while in use, as a reader may start another read. */
  private @Nullable Lookups spareLookups;

  private long nextReportNanos;

  /** Takes what to do once the links are closed, which may be done more than once. */
  RoutingClient(ClientSettings settings, Network network, Loop loop, Runnable afterClose) {
    this(settings, network, loop, afterClose, List.of(loop), List.of());
  }

  /** One client for each loop, all of which read each other's leased copies. */
  static List<RangefenceClient> sharingCopies(
      ClientSettings each, Network network, List<Loop> loops) {
    List<CopyTable> sharing = new CopyOnWriteArrayList<>();
    List<RangefenceClient> clients = new ArrayList<>();
    for (Loop loop : loops) {
      RoutingClient client = new RoutingClient(each, network, loop, () -> {}, loops, sharing);
      sharing.add(client.copies);
      clients.add(client);
    }
    return List.copyOf(clients);
  }

  private RoutingClient(
      ClientSettings settings,
      Network network,
      Loop loop,
      Runnable afterClose,
      List<Loop> family,
      List<CopyTable> sharing) {
    Ticker ticker = new Ticker(loop, this::tick);
    this.settings = settings;
    this.loop = loop;
    this.clock = loop.clock();
    this.afterClose = afterClose;
    this.sharing = sharing;
    this.closing = new Closing(loop, family, settings.writeTimeout());
    this.copies =
        new CopyTable(settings.copies(), new Room(settings.heap(), settings.copyMemoryBytes()));
    this.operations = new OpenOperations(loop, ticker, settings.maxGatheredBytes());
    this.snapshotMemory = new SnapshotMemory(settings.maxGatheredBytes());
    this.retries = new Retries(loop);
    this.router =
        new Router(
            settings.seeds(), network, loop, ticker, retries, this::recall, copies.leaseAccount());
    operations.explainOverloadBy(router::displacement);
    this.detours = new Detours(network, loop, router, retries, ticker);
    this.reads =
        new Reads(loop, router, retries, copies, counters, new PageAsks(settings.pageSecret()));
    this.writes =
        new PendingWrite.Context(
            loop,
            router,
            detours,
            retries,
            new AbandonedWrites(),
            closing,
            counters,
            this::reportOwnerOut);
    this.nextReportNanos = clock.nanos();
    loop.execute(() -> router.start(loop.random().nextInt()));
  }

  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys, Duration timeout) {
    return read(keys, null, ReadSet::allVersioned, timeout);
  }

  @Override
  public CompletableFuture<Integer> readInPlace(
      List<Key> keys, ValueReader reader, Duration timeout) {
    return read(keys, reader, set -> set.lendTo(reader), timeout);
  }

  private static @Nullable ProvisionalReader provisional(@Nullable ValueReader reader) {
    return reader instanceof ProvisionalReader willing ? willing : null;
  }

  private static Key[] toArray(List<Key> keyList) {
    Key[] keys = keyList.toArray(new Key[0]);
    for (Key key : keys) {
      Objects.requireNonNull(key, "a key is null");
    }
    return keys;
  }

  private <T> CompletableFuture<T> read(
      List<Key> keyList,
      @Nullable ValueReader reader,
      Function<ReadSet, T> result,
      Duration timeout) {
    Key[] keys = toArray(keyList);
    Failure tooMany = Failure.ifTooManyKeys(keys.length, Limits.MAX_KEYS_PER_READ);
    if (tooMany != null) {
      return CompletableFuture.failedFuture(tooMany.toReadException());
    }
    long nowMillis = clock.wallMillis();
    long nowNanos = clock.nanos();
    ReadSet set = new ReadSet(keys, provisional(reader), nowNanos, nowMillis);
    Query<T> query = new Query<>(reads, set, result, null, after(nowNanos, timeout));
    query.readsInPlace = reader != null;
    if (reader != null && !loop.inLoop()) {
      query.endOnlyBetweenCallsOfItsReader();
    }
    return read(query, keys, nowNanos, nowMillis);
  }

  /**
   * Begins a query that stands alone, or is a step. Leased copies answer it if they are enough, and
   * otherwise the loop does.
   */
  <T> CompletableFuture<T> read(Query<T> query, Key[] newKeys, long nowNanos, long nowMillis) {
    if (operations.closed()) {
      query.fail(Failure.CLOSED);
      return query.future;
    }
    boolean onLoop = loop.inLoop();
    Lookups lookups =
        onLoop && spareLookups != null ? spareLookups : new Lookups(copies, sharing, onLoop);
    if (onLoop) {
      spareLookups = null;
    }
    lookups.prepare(newKeys, router.map());
    query.tryLocally(newKeys, lookups, settings.maxGatheredBytes(), nowNanos, nowMillis);
    if (onLoop) {
      spareLookups = lookups;
    }
    if (!query.done()) {
      operations.submit(query);
    }
    return query.future;
  }

  @Override
  public <T extends @Nullable Object> T snapshot(Function<Snapshot, T> reader) {
    requireMayBlock();
    return new SteppedRead<T>(this, reads, after(clock.nanos(), readTimeout())).run(reader);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> snapshotAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Duration timeout) {
    return new SteppedRead<T>(this, reads, after(clock.nanos(), timeout)).runAsync(reader);
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      Key key, @Nullable Bytes value, Condition condition, Duration timeout) {
    Batch batch = new Batch().check(key, condition).change(key, value);
    return write(batch, false, RoutingClient::ofOneKey, timeout);
  }

  @Override
  public CompletableFuture<BatchOutcome> write(Batch batch, Duration timeout) {
    return write(batch, true, outcome -> outcome, timeout);
  }

  private <T> CompletableFuture<T> write(
      Batch batch, boolean reportsRemovals, Function<BatchOutcome, T> toResult, Duration timeout) {
    String excess = batch.excess();
    if (excess != null || batch.isEmpty()) {
      return CompletableFuture.completedFuture(
          toResult.apply(
              excess == null
                  ? new BatchOutcome.Committed(Version.ABSENT, List.of())
                  : new BatchOutcome.Refused(Reason.TOO_LARGE, excess)));
    }
    return submit(
        new PendingWrite<>(
            writes,
            inFormToSend(batch.toTransaction(reportsRemovals)),
            toResult,
            after(clock.nanos(), timeout)));
  }

  private Transaction inFormToSend(Transaction given) {
    return settings.compression() ? given.withValues(Compression::compress) : given;
  }

  private static WriteOutcome ofOneKey(BatchOutcome outcome) {
    if (outcome instanceof BatchOutcome.Committed committed) {
      return new WriteOutcome.Committed(committed.version());
    } else if (outcome instanceof BatchOutcome.Conflict conflict) {
      return new WriteOutcome.Conflict(conflict.current());
    } else if (outcome instanceof BatchOutcome.Refused refused) {
      return new WriteOutcome.Refused(refused.reason(), refused.detail());
    }
    BatchOutcome.Unknown unknown = (BatchOutcome.Unknown) outcome;
    return new WriteOutcome.Unknown(unknown.reason(), unknown.detail());
  }

  @Override
  public CompletableFuture<Listing> listPageAsync(ListCursor cursor, Duration timeout) {
    Objects.requireNonNull(cursor, "the cursor is null");
    return cursor.bringsValues()
        ? snapshotAsync(view -> view.listPageAsync(cursor), timeout)
        : read(
            List.of(cursor.name()), null, set -> new Listing(cursor, set.keep(0), null), timeout);
  }

  @Override
  public CompletableFuture<Page> scan(Interval positions, @Nullable Key after) {
    if (after != null && !positions.contains(after.position())) {
      throw new IllegalArgumentException("the key to go on from is not at those positions");
    }
    return submit(
        new PendingScan(router, retries, positions, after, after(clock.nanos(), readTimeout())));
  }

  @Override
  public CompletableFuture<Void> ready() {
    Operation<Boolean> mapKnown =
        new Operation<>(after(clock.nanos(), readTimeout()), Operation.BASE_WEIGHT_BYTES) {
          @Override
          public void start() {
            if (router.knowsServers()) {
              finish(true);
            } else if (!done()) {
              router.awaitRoute(this, null, this::start);
            }
          }
        };
    return submit(mapKnown).thenCompose(known -> warmUp()).thenAccept(warm -> {});
  }

  private CompletableFuture<Boolean> warmUp() {
    WarmUp.Plan plan = settings.warmUp();
    long endNanos = after(clock.nanos(), plan.limit());
    return plan.limit().isZero()
        ? CompletableFuture.completedFuture(true)
        : submit(new WarmUp(plan, loop, router, endNanos, after(endNanos, readTimeout())));
  }

  @Override
  public Optional<Location> locate(Key key) {
    return Optional.ofNullable(router.locate(key))
        .map(owner -> new Location(owner.name(), owner.address()));
  }

  <T extends @Nullable Object> CompletableFuture<T> submit(Operation<T> operation) {
    operations.submit(operation);
    return operation.future;
  }

  /** Caps the wait at some decades, so that "for ever" does not overflow. */
  private static long after(long nowNanos, Duration timeout) {
    return nowNanos + Math.max(0, Math.min(TimeUnit.NANOSECONDS.convert(timeout), 1L << 60));
  }

  private boolean tick() {
    boolean waiting = operations.expire();
    if (closing.hasEnded()) {
      return false;
    }
    boolean relaying = detours.tick();
    return router.tick() || relaying || waiting;
  }

  private void recall(int[] keyHashes) {
    counters.recalls.add(copies.recall(keyHashes));
  }

  /**
   * Reads a key whose write is stuck. The read goes to the key's deputy, and that is how the
   * cluster learns of an owner that renews its lease but is cut off from its clients (L8).
   */
  private void reportOwnerOut(Key key) {
    long nowNanos = clock.nanos();
    if (nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + REPORT_PAUSE_NANOS;
      Key[] keys = {key};
      ReadSet set = new ReadSet(keys, nowNanos, clock.wallMillis());
      Query<Integer> query = new Query<>(reads, set, ReadSet::size, null, nextReportNanos);
      query.skipCopies(nowNanos);
      submit(query);
    }
  }

  @Override
  public CopyTable copies() {
    return copies;
  }

  @Override
  public Duration readTimeout() {
    return settings.readTimeout();
  }

  @Override
  public Duration writeTimeout() {
    return settings.writeTimeout();
  }

  @Override
  public ClientStats stats() {
    return counters.toStats(copies);
  }

  @Override
  public void requireMayBlock() {
    LoopFuture.requireMayBlock(loop);
  }

  @Override
  public void close() {
    operations.close();
    closing.begin(
        () -> operations.failUnsent(Failure.CLOSED) && writes.abandoned().haveAllSettled(),
        () -> {
          operations.failAll(Failure.CLOSED);
          detours.close();
          router.close();
          copies.dropAll();
        });
    closing.then(afterClose);
  }
}
