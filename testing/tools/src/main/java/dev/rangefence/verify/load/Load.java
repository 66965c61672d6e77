package dev.rangefence.verify.load;

import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.net.Loops;
import dev.rangefence.verify.check.OutagesEnd;
import dev.rangefence.verify.history.RecordedBatch;
import dev.rangefence.verify.history.RecordedSnapshot;
import dev.rangefence.verify.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Open-loop traffic that tries to catch the system out. Its clients take turns at each way of
 * keeping copies. Each committed write is read back at once through another client, which is when a
 * stale copy is likeliest. A key that fails is retried until it works, which times the outage.
 *
 * <p>Decisions are made on one loop, from one seed. Any thread may call the public methods.
 */
public final class Load implements AutoCloseable {
  private static final List<Copies> COPIES =
      List.of(Copies.BOTH, Copies.NONE, Copies.LEASE, Copies.REVALIDATE);
  private static final int MAX_OPEN = 50_000;
  private static final int MAX_QUERY_KEYS = 8;
  private static final int SMALL_BYTES = 100;
  private static final Duration TICK = Duration.ofMillis(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(35);

  private record Retry(Key key, boolean write) {}

  private final Loops loops = new Loops("load", 1);
  private final Loop loop = loops.next();
  private final List<RecordedClient> clients = new CopyOnWriteArrayList<>();
  private final List<Timer> streams = new CopyOnWriteArrayList<>();

  /** What is being retried, each with the time of its latest failure. */
  private final Map<Retry, Long> failing = new ConcurrentHashMap<>();

  private final Map<Reason, String> readFailures = new ConcurrentSkipListMap<>();
  private final AtomicInteger open = new AtomicInteger();
  private final Recorder recorder;
  private final Traffic traffic;
  private final KeySpace keys;
  private final Catalog catalog;
  private final SplittableRandom random;
  private final IntFunction<RecordedClient> connect;
  private volatile boolean resting;

  /**
   * Connects, and sends nothing yet.
   *
   * @param name what its clients' names start with
   * @param prefix what its keys start with; they must not exist yet
   */
  public Load(
      String name,
      String prefix,
      Traffic traffic,
      long seed,
      Supplier<ClientBuilder> builder,
      Recorder recorder) {
    this.recorder = recorder;
    this.traffic = traffic;
    this.keys = new KeySpace(prefix, traffic.keys());
    this.random = new SplittableRandom(seed);
    this.catalog = new Catalog(this, prefix, new SplittableRandom(~seed));
    this.connect =
        i -> {
          String client = name + "-" + (i + 1);
          ClientBuilder options = builder.get().name(client).compression(true);
          return new RecordedClient(
              client, options.copies(COPIES.get(i % COPIES.size())).build(), recorder);
        };
    IntStream.range(0, traffic.clients()).mapToObj(connect).forEach(clients::add);
  }

  /** Replaces its own clients by new ones, as a restart of the applications would. */
  public void restartClients() {
    List<RecordedClient> former =
        IntStream.range(0, traffic.clients())
            .mapToObj(i -> clients.set(i, connect.apply(i)))
            .toList();
    former.parallelStream().forEach(old -> old.client().close()); // Each waits for its writes.
  }

  /** Gives {@code client} its share of the traffic from now on, and closes it in the end. */
  public void add(String name, RangefenceClient client) {
    clients.add(new RecordedClient(name, client, recorder));
  }

  public List<RecordedClient> clients() {
    return List.copyOf(clients);
  }

  public List<Key> keys() {
    return keys.all();
  }

  /** Starts the queries and writes of its {@link Traffic}. */
  public void start() {
    clients.forEach(sender -> sender.client().ready().join());
    stream(traffic.queriesPerSecond(), this::query);
    stream(traffic.writesPerSecond(), this::mutate);
    stream(traffic.writesPerSecond() / 20.0, this::create);
    stream(traffic.writesPerSecond() / 2.0, sender -> read(sender, keys.aroundCreation(random)));
    stream(traffic.queriesPerSecond() / 100.0, this::abandonARead);
    stream(traffic.queriesPerSecond() / 10.0, catalog::browse);
    stream(
        traffic.queriesPerSecond() / 20.0, sender -> catalog.follow(sender, keys.toRead(random)));
    stream(traffic.writesPerSecond() / 5.0, catalog::change);
  }

  /** Runs {@code action} at a steady rate, on the load's loop, until it is cancelled or stopped. */
  public Timer stream(double perSecond, Consumer<RecordedClient> action) {
    long startNanos = recorder.nanos();
    long[] sent = {0};
    Timer timer =
        loop.every(
            TICK,
            () -> {
              for (double due = (recorder.nanos() - startNanos) * perSecond / 1e9;
                  sent[0] < due;
                  sent[0]++) {
                if (open.get() < MAX_OPEN && !resting) {
                  action.accept(anyClient());
                }
              }
            });
    streams.add(timer);
    return timer;
  }

  /** A {@link #stream(double, Consumer) stream} that takes {@code targets} in turn. */
  public Timer stream(double perSecond, List<Key> targets, BiConsumer<RecordedClient, Key> action) {
    AtomicInteger turn = new AtomicInteger();
    return stream(
        perSecond,
        sender -> action.accept(sender, targets.get(turn.getAndIncrement() % targets.size())));
  }

  public void cancel(Timer stream) {
    CompletableFuture.runAsync(stream::cancel, loop).join();
  }

  /** Reads, and retries the keys if that fails. */
  public CompletableFuture<List<Versioned>> read(RecordedClient sender, List<Key> wanted) {
    return watchRead(wanted, () -> sender.read(wanted));
  }

  public void readInPlace(RecordedClient sender, List<Key> wanted) {
    watchRead(wanted, () -> sender.readInPlace(wanted));
  }

  /** Reads in several steps, and retries {@code wanted} if that fails. */
  public <T> CompletableFuture<T> readInSteps(
      RecordedClient sender,
      List<Key> wanted,
      Function<RecordedSnapshot, CompletableFuture<T>> steps) {
    return watchRead(
        wanted, () -> recorder.readInSteps(sender.name(), sender.client(), wanted, steps));
  }

  /** Sends any kind of read, and retries {@code wanted} if that fails. */
  <T> CompletableFuture<T> watchRead(List<Key> wanted, Supplier<CompletableFuture<T>> send) {
    long startNanos = begin();
    CompletableFuture<T> read = send.get();
    read.whenComplete((_, failure) -> {
      if (failure != null && failure.getCause() instanceof ReadException why) {
        readFailures.putIfAbsent(
            why.reason(), "from %.1f s: %s".formatted(startNanos / 1e9, why.getMessage()));
      }
      end(wanted, false, failure == null, startNanos);
    });
    return read;
  }

  /** Sends a batch, and retries each key that it writes if that fails. */
  CompletableFuture<BatchOutcome> commit(RecordedClient sender, RecordedBatch batch) {
    long startNanos = begin();
    CompletableFuture<BatchOutcome> write = batch.send(sender.client()::write);
    write.thenAccept(outcome -> {
      boolean answered =
          outcome instanceof BatchOutcome.Committed || outcome instanceof BatchOutcome.Conflict;
      end(batch.written(), true, answered, startNanos);
    });
    return write;
  }

  /** Puts a small value, and retries the key if that fails. */
  public CompletableFuture<WriteOutcome> put(RecordedClient sender, Key key) {
    return write(key, () -> sender.put(key, SMALL_BYTES, Condition.always()));
  }

  /** Waits until every key that failed has worked again. Returns false if some never did. */
  public boolean awaitRecovery() {
    return Waiting.until(PATIENCE, failing::isEmpty);
  }

  /** Runs {@code meanwhile} with no operation open. The clients stay connected. */
  public void rest(Runnable meanwhile) {
    resting = true;
    try {
      awaitQuiet();
      meanwhile.run();
    } finally {
      resting = false;
    }
  }

  /** Sends nothing new, and waits for what is open. */
  public void stop() {
    streams.forEach(this::cancel);
    awaitQuiet();
  }

  private void awaitQuiet() {
    awaitRecovery();
    Waiting.until(PATIENCE, () -> open.get() == 0);
  }

  /** The first failed read for each reason. */
  public Map<Reason, String> readFailures() {
    return Map.copyOf(readFailures);
  }

  public long total(ToLongFunction<ClientStats> count) {
    return clients.stream().map(sender -> sender.client().stats()).mapToLong(count).sum();
  }

  private void query(RecordedClient sender) {
    int count = 1 + random.nextInt(MAX_QUERY_KEYS);
    List<Key> wanted = Stream.generate(() -> keys.toRead(random)).limit(count).toList();
    if (count % 3 == 1) {
      readInPlace(sender, wanted);
    } else {
      read(sender, wanted);
    }
  }

  /** Should its reply go to another caller, that one finds another key's bytes. */
  private void abandonARead(RecordedClient sender) {
    List<Key> key = List.of(keys.toRead(random));
    sender.client().getAllAsync(key).cancel(true);
    sender.client().getAllAsync(key, Duration.ofNanos(1 + random.nextInt(500_000)));
  }

  private void create(RecordedClient sender) {
    Key key = keys.toCreate();
    readBack(key, put(sender, key), anyClient());
  }

  private void readBack(Key key, CompletableFuture<WriteOutcome> write, RecordedClient witness) {
    write.thenAccept(outcome -> {
      if (outcome instanceof WriteOutcome.Committed) {
        read(witness, List.of(key));
      }
    });
  }

  private void mutate(RecordedClient sender) {
    Key key = keys.toWrite(random);

    int bytes = random.nextInt(10) == 0 ? traffic.valueBytes() : random.nextInt(2 * SMALL_BYTES);
    boolean delete = random.nextInt(6) == 0;
    RecordedClient witness = anyClient();
    Consumer<Condition> send =
        condition ->
            readBack(
                key,
                write(
                    key,
                    () ->
                        delete ? sender.delete(key, condition) : sender.put(key, bytes, condition)),
                witness);
    switch (random.nextInt(10)) {
      case 0 -> send.accept(Condition.ifAbsent());
      case 1 -> send.accept(Condition.ifPresent());
      case 2, 3, 4 ->
          read(sender, List.of(key))
              .thenAccept(found -> send.accept(Recorder.conditionOn(found.getFirst())));
      default -> send.accept(Condition.always());
    }
  }

  private CompletableFuture<WriteOutcome> write(
      Key key, Supplier<CompletableFuture<WriteOutcome>> send) {
    long startNanos = begin();
    CompletableFuture<WriteOutcome> write = send.get();
    write.thenAccept(outcome -> end(List.of(key), true, wasAnswered(outcome), startNanos));
    return write;
  }

  private static boolean wasAnswered(WriteOutcome outcome) {
    return outcome instanceof WriteOutcome.Committed || outcome instanceof WriteOutcome.Conflict;
  }

  private long begin() {
    open.incrementAndGet();
    return recorder.nanos();
  }

  private void end(List<Key> touched, boolean write, boolean answered, long startNanos) {
    if (!isPrompt(answered, startNanos)) {
      touched.forEach(key ->
          failing.compute(
              new Retry(key, write),
              (retry, latest) -> {
                if (latest == null) {
                  retryLater(retry);
                }
                return recorder.nanos();
              }));
    }
    open.decrementAndGet();
  }

  private boolean isPrompt(boolean answered, long startNanos) {
    return answered && recorder.nanos() - startNanos <= OutagesEnd.SLOW_NANOS;
  }

  private void retryLater(Retry retry) {
    loop.schedule(
        RETRY_PAUSE,
        () -> {
          long startNanos = recorder.nanos();
          CompletableFuture<Boolean> answered =
              retry.write
                  ? put(anyClient(), retry.key).thenApply(Load::wasAnswered)
                  : read(anyClient(), List.of(retry.key)).handle((_, failure) -> failure == null);
          answered.thenAccept(ok -> {
            // An outage ends only with an operation that began after its last failure.
            boolean prompt = isPrompt(ok, startNanos);
            if (failing.computeIfPresent(retry, (_, at) -> prompt && at < startNanos ? null : at)
                != null) {
              retryLater(retry);
            }
          });
        });
  }

  RecordedClient anyClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  @Override
  public void close() {
    loops.close();
    clients.forEach(sender -> sender.client().close());
  }
}
