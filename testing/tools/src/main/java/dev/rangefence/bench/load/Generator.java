package dev.rangefence.bench.load;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.load.Step.Mode;
import dev.rangefence.bench.workload.Bursts;
import dev.rangefence.bench.workload.Operation;
import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import dev.rangefence.bench.workload.Operation.Read;
import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.IntervalMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The clients of one process. It carries out one step at a time, and watches over it. */
public final class Generator implements AutoCloseable {
  private static final long START_DELAY_NANOS = 2 * Pacer.READY_PAUSE_NANOS;
  private static final long POLL_MILLIS = 50;
  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int REVIEWS_PER_PROGRESS_LINE = 20;

  /** Sixteen queries of 20 KB values. Deeper pipelines fall out of the processor's cache. */
  private static final long BATCH_BYTES_PER_KEY = 330_000;

  /** The most of all clients together. More would only wait, until the servers refused them. */
  private static final int LOADING_WRITES = 512;

  private static final int SWEEP_KEYS = 8;

  private final Driver driver;
  private final Traffic traffic;
  private final Share share;
  private final FreshnessCheck check;
  private final Consumer<String> progress;
  private final List<LoadClient> loadClients = new ArrayList<>();
  private final Clients clients;
  private final int[] numbers;
  private final int maxBatch;
  private double queriesSoFar;
  private long unreportedConnectNanos;

  public Generator(
      Driver driver,
      Traffic traffic,
      Share share,
      Clients clients,
      Path ledger,
      Consumer<String> progress)
      throws IOException {
    this.driver = driver;
    this.traffic = traffic;
    this.share = share;
    this.progress = progress;
    this.clients = clients;
    numbers = clients.numbers();
    check = new FreshnessCheck(traffic, share, ledger);
    long meanBytes = 1 + traffic.totalBytes() / traffic.writableKeys();
    maxBatch = Math.clamp(BATCH_BYTES_PER_KEY / meanBytes, 4, 128);
    long startNanos = System.nanoTime();
    for (int client = 0; client < numbers.length; client++) {
      loadClients.add(driver.connect());
    }
    unreportedConnectNanos = System.nanoTime() - startNanos;
  }

  public Measurement run(Step step) throws InterruptedException {
    return run(step, () -> {});
  }

  /** Calls {@code ready} once its clients are, and begins the step when that returns. */
  public Measurement run(Step step, Runnable ready) throws InterruptedException {
    double offered = step.queriesPerSecond() * clients.share();
    Seconds bySecond = new Seconds(step.fromSecond());
    Predicate<Read> watched = watched(step);
    LoadingWindow loading =
        step.mode() == Mode.LOAD
            ? new LoadingWindow((int) (LOADING_WRITES * clients.share()))
            : null;
    List<Pacer> pacers = new ArrayList<>();
    for (LoadClient loadClient : loadClients) {
      var operations = operations(step, numbers[pacers.size()]);
      var pacer =
          new Pacer(loadClient, check, operations, watched, step, maxBatch, loading, bySecond);
      pacers.add(pacer);
      loadClient.drive(pacer);
    }
    while (!pacers.stream().allMatch(Pacer::ready)) {
      Thread.sleep(1);
    }
    Map<Count, Long> before = totals();
    ready.run();
    long startNanos = System.nanoTime() + START_DELAY_NANOS;
    pacers.forEach(pacer -> pacer.start(startNanos));
    if (step.crashesLinked()) {
      CompletableFuture.delayedExecutor(Step.FAULT_DELAY.toMillis(), TimeUnit.MILLISECONDS)
          .execute(driver::crashServer);
    }
    boolean complete = supervise(step, pacers, startNanos);
    pacers.forEach(Pacer::stop);
    awaitAnswers(pacers);
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    double seconds = complete && step.openLoop() ? step.seconds() : elapsedSeconds;

    Tally tally = sum(pacers, true);
    bySecond.addTo(tally);
    tally.add(Count.CONNECT_NANOS, unreportedConnectNanos);
    unreportedConnectNanos = 0;
    if (complete) {
      double unsentSeconds =
          pacers.stream().mapToLong(Pacer::unsentNanos).average().orElse(0) / 1e9;
      tally.queries.fail((long) Math.ceil(unsentSeconds * offered));
    }
    tally.addRise(before, totals());
    pacers.stream()
        .map(Pacer::firstProblem)
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(progress);
    queriesSoFar += tally.queries.answered() / clients.share();
    return new Measurement(offered, seconds, complete, tally);
  }

  private Iterator<Operation> operations(Step step, int client) {
    if (step.mode() == Mode.LOAD) {
      return IntStream.range(0, traffic.writableKeys())
          .filter(key -> share.writes(key) && key / share.generators() % clients.total() == client)
          .filter(key -> traffic.loadedBytes(key) > 0 && check.floor(key) == 0)
          .<Operation>mapToObj(key -> new Change(0, Kind.PUT, key, traffic.loadedBytes(key)))
          .iterator();
    } else if (step.mode() == Mode.SWEEP) {
      return IntStream.iterate(
              traffic.writableKeys() + client * SWEEP_KEYS,
              key -> key < traffic.keys(),
              key -> key + clients.total() * SWEEP_KEYS)
          .<Operation>mapToObj(key ->
              new Read(
                  0,
                  IntStream.range(key, Math.min(traffic.keys(), key + SWEEP_KEYS)).toArray(),
                  false))
          .iterator();
    } else if (step.mode() == Mode.SPELL) {
      return traffic.inSpell(client, step.queriesPerSecond());
    }
    Iterator<Operation> steady =
        traffic.operations(client, step.queriesPerSecond(), queriesSoFar, step.fromSecond());
    Bursts bursts = step.bursts();
    return bursts == null ? steady : bursts.hurry(steady, step.fromSecond());
  }

  private Predicate<Read> watched(Step step) {
    if (step.victim().isEmpty()) {
      return Read::hotKey;
    }
    var victim = new IntervalMap<Boolean>();
    step.victim().forEach(interval -> victim.put(interval, true));
    var doomed = new BitSet();
    for (int key = 0; key < traffic.keys(); key++) {
      doomed.set(key, victim.get(Key.wrap(traffic.name(key)).position()) != null);
    }
    return read -> Arrays.stream(read.keys()).noneMatch(doomed::get);
  }

  /** Waits for the step's end. Returns false if it was given up before that. */
  private boolean supervise(Step step, List<Pacer> pacers, long startNanos)
      throws InterruptedException {
    long graceNanos = step.floods() ? 0 : Pacer.TIMEOUT_NANOS;
    long limitNanos = (long) (step.seconds() * 1e9) + graceNanos;
    int reviews = 0;
    boolean aged = step.mode() != Mode.WARM_UP;
    while (!pacers.stream().allMatch(Pacer::finished)) {
      Thread.sleep(POLL_MILLIS);
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos >= limitNanos) {
        break;
      }
      if (!aged && elapsedNanos >= limitNanos / 4 * 3) {
        aged = true;
        ageTheHeap();
      }
      if (elapsedNanos / REVIEW_NANOS > reviews) {
        reviews++;
        if (step.mode() == Mode.TRIAL && hopeless(step, sum(pacers, false))) {
          return false;
        }
        if (clients.process() == 0 && reviews % REVIEWS_PER_PROGRESS_LINE == 0) {
          progress.accept(describe(step, elapsedNanos / 1e9, sum(pacers, false)));
        }
      }
    }
    return true;
  }

  /**
   * As in an application that has run for a while. Otherwise each of the next 15 young collections
   * would move the tables of hundreds of new clients, whichever system they belong to.
   */
  @SuppressWarnings("PMD.DoNotCallGarbageCollectionExplicitly")
  private static void ageTheHeap() {
    System.gc();
  }

  private boolean hopeless(Step step, Tally tally) {
    return tally.queries.failed() + tally.writes.failed() > 0
        || tally.queries.slowerThan(Measurement.QUERY_P99_LIMIT_MILLIS)
            > step.queriesPerSecond() * clients.share() * step.seconds() / 100;
  }

  private static String describe(Step step, double seconds, Tally tally) {
    if (step.mode() == Mode.SWEEP) {
      return "%s: %,d keys after %.0f s".formatted(step.label(), tally.get(Count.READS), seconds);
    } else if (step.mode() == Mode.LOAD) {
      return "%s: %,d keys after %.0f s".formatted(step.label(), tally.writes.answered(), seconds);
    }
    return "%s: %.0f of %.0f s, %,d queries, %d stale, %d errors"
        .formatted(
            step.label(),
            seconds,
            step.seconds(),
            tally.queries.answered(),
            tally.get(Count.STALE_READS),
            tally.errors());
  }

  private static void awaitAnswers(List<Pacer> pacers) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Pacer.TIMEOUT_NANOS;
    while (!pacers.stream().allMatch(Pacer::finished) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(1);
    }
  }

  private static Tally sum(List<Pacer> pacers, boolean timeOut) {
    var total = new Tally();
    pacers.forEach(pacer -> pacer.addTo(total, timeOut));
    return total;
  }

  private Map<Count, Long> totals() {
    Map<Count, Long> totals = new EnumMap<>(Count.class);
    totals.putAll(driver.totals());
    totals.putAll(OwnUsage.totals());
    return totals;
  }

  @Override
  public void close() {
    loadClients.forEach(LoadClient::close);
    driver.close();
  }
}
