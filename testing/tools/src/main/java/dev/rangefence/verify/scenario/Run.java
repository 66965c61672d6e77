package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Key;
import dev.rangefence.faults.Faults;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.verify.history.Event;
import dev.rangefence.verify.history.Recorder;
import dev.rangefence.verify.load.Audit;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.load.Traffic;
import dev.rangefence.verify.report.Finding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a scenario plays with: a running cluster, its load, and the record. For one thread. */
public final class Run implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final LocalCluster cluster;
  private final @Nullable OwnDatabase database;
  private final Settings settings;
  private final Consumer<String> progress;
  private final Recorder recorder = new Recorder(SystemClock.INSTANCE, 0);
  private final List<Finding> checks = new ArrayList<>();
  private final Map<String, Number> figures = new LinkedHashMap<>();
  private final Random random;
  private final Load load;
  private final List<AutoCloseable> kept = new ArrayList<>();
  private int keysMade;
  private String claimPrefix = "";

  Run(
      LocalCluster cluster,
      @Nullable OwnDatabase database,
      Settings settings,
      Traffic traffic,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.database = database;
    this.settings = settings;
    this.progress = progress;
    random = new Random(settings.seed());
    load =
        new Load(
            "client",
            keyPrefix(cluster),
            traffic,
            settings.seed(),
            cluster::clientBuilder,
            recorder);
  }

  static String keyPrefix(LocalCluster cluster) {
    return cluster.name() + ":";
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public Faults faults() {
    return cluster.faults();
  }

  public AdminClient admin() {
    return cluster.admin();
  }

  /** Only for a cluster that {@link #hasStorageNodes}. */
  public StorageAdmin storage() {
    return cluster.access().storage();
  }

  /** Only for a scenario that {@link Scenario#hasOwnDatabase}. */
  public OwnDatabase database() {
    return Objects.requireNonNull(database);
  }

  public boolean hasStorageNodes() {
    return settings.storeUrl() == null;
  }

  BackingStore backing() {
    return BackingStore.of(cluster, storage());
  }

  public Settings settings() {
    return settings;
  }

  public Load load() {
    return load;
  }

  public Recorder recorder() {
    return recorder;
  }

  /** The source of every choice of faults. */
  public Random random() {
    return random;
  }

  public <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Keys that the load never touches, each new, and named after their {@code purpose}. */
  public Stream<Key> newKeys(String purpose) {
    return Stream.generate(() -> Key.of(keyPrefix(cluster) + purpose + "-" + keysMade++ + ";"));
  }

  /** Plays a named part of the scenario. What it expects, or fails at, goes by that name. */
  public void episode(String name, Runnable part) {
    claimPrefix = name + ": ";
    step("episode " + name, part);
    claimPrefix = "";
  }

  /** Puts a fault on the timeline, and causes it. Returns the time just before. */
  public long fault(String text, Runnable action) {
    return perform(recorder.note(Event.Kind.FAULT, text), action);
  }

  /** Puts a harmless step on the timeline and takes it. */
  public long step(String text, Runnable action) {
    return perform(recorder.note(Event.Kind.STEP, text), action);
  }

  /** Ends a time in which service was impossible, such as without a majority. */
  public long repair(String text, Runnable action) {
    return perform(recorder.note(Event.Kind.REPAIR, text), action);
  }

  /** Destroys all data. The load rests meanwhile, and storage is read back first. */
  public void destroyData(String text, Runnable action) {
    load.rest(() -> {
      Audit.by(load.clients().getFirst());
      perform(recorder.note(Event.Kind.DATA_DESTROYED, text), action);
    });
  }

  private long perform(Event event, Runnable action) {
    progress.accept("%7.1f s  %s".formatted(event.atNanos() / 1e9, event.text()));
    action.run();
    return event.atNanos();
  }

  /** Starts a node that is down, and waits until it is ready. */
  public void restart(LocalNode node) {
    step("start " + node, node::start);
    node.awaitReady();
  }

  /** Closes {@code resource} when the run is over, which is after storage has been read back. */
  public <T extends AutoCloseable> T keep(T resource) {
    kept.add(resource);
    return resource;
  }

  /** Moves ranges until the result is closed. */
  public Churner churn(int movesPerMinute) {
    return Churner.start(cluster.access(), movesPerMinute, settings.seed(), _ -> {});
  }

  /** Ends the scenario unless {@code condition} comes true. It may fail until then. */
  public void await(String what, BooleanSupplier condition) {
    boolean came =
        Waiting.until(
            PATIENCE,
            () -> {
              try {
                return condition.getAsBoolean();
              } catch (CompletionException notYet) {
                return false;
              }
            });
    if (!came) {
      throw new ClusterException("waited " + PATIENCE.toSeconds() + " s in vain until " + what);
    }
  }

  /** Adds a line to the verdict. The scenario goes on, whether it holds or not. */
  public void expect(String claim, boolean holds, String evidence) {
    checks.add(Finding.of(claimPrefix + claim, holds, evidence));
  }

  public void expectWithin(String claim, Duration limit, long nanos) {
    expect(
        claim,
        nanos <= limit.toNanos(),
        nanos > Long.MAX_VALUE / 2 ? "never" : "%,.1f ms".formatted(nanos / 1e6));
  }

  public void expectNoFailedRead() {
    long failed = RecentOperations.since(recorder, 0).reads().failures();
    expect(
        "no read fails",
        failed == 0,
        failed + " keys failed" + (failed == 0 ? "" : ": " + load.readFailures()));
  }

  /** Adds a measurement to the report. Its name is in snake case, with its unit. */
  public void figure(String name, long value) {
    figures.put(name, value);
  }

  public void figure(String name, double value) {
    figures.put(name, Math.round(value * 1000) / 1000.0);
  }

  List<Finding> checks() {
    return checks;
  }

  Map<String, Number> figures() {
    return figures;
  }

  @Override
  public void close() {
    load.close();
    for (AutoCloseable resource : kept.reversed()) {
      try {
        resource.close();
      } catch (Exception e) {
        progress.accept("could not close " + resource + ": " + e);
      }
    }
  }
}
