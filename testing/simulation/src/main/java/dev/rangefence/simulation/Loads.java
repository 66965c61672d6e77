package dev.rangefence.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.owner.Openness;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.controller.Controller;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.SimLinked;
import dev.rangefence.load.Contents;
import dev.rangefence.load.Loader;
import dev.rangefence.load.ReadBack;
import dev.rangefence.load.Versions;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which loaders found a cluster and fill it (I9). An operator keeps starting runs, of
 * two sources, and some runs sleep until applications have deleted keys. Meanwhile ranges move,
 * servers restart or are cut off, and the controllers are lost, or put back to a copy from before
 * the opening. Applications read all the time, also in linked mode, and delete what they find.
 */
public final class Loads {
  private static final Duration STEP = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LIMIT = Duration.ofSeconds(90);
  private static final List<String> CONTROLLER_GROUPS = List.of(Controller.GROUP, "placement");
  private static final List<Long> LOST = List.of(0L, 0L);
  private static final Bytes VALUE = Bytes.utf8("granted");
  private static final int MAX_RUNS = 3;

  /** Half of the runs are shares, which leave one of these out. */
  private static final List<Interval> PIECES = Interval.ALL.divide(2);

  private final SimWorld world;
  private final RandomGenerator random;
  private final SimCluster cluster;
  private final List<List<Key>> sources = List.of(keys("a"), keys("b"));
  private final LoadWitness witness;
  private final AdminClient admin;
  private final StorageAdmin storage;
  private final RangefenceClient loading;
  private final RangefenceClient app;
  private final Map<SimCache, SimLinked> linked = new HashMap<>();
  private final List<CompletableFuture<?>> runs = new ArrayList<>();
  private final CompletableFuture<Void> alarm = new CompletableFuture<>();
  private CompletableFuture<?> call = completedFuture(null);
  private List<Long> closedCopy = LOST;
  private CompletableFuture<?> reconciling = completedFuture(null);
  private boolean recovering;
  private boolean lostBeforeAnyKey;
  private boolean faults = true;
  private int asleep;

  private Loads(SimWorld world, Path disk) {
    this.world = world;
    random = world.random();
    cluster = SimCluster.unfounded(world, disk);
    witness = new LoadWitness(cluster, sources);
    SimProcess operator = world.process(Loading.CLIENT_NAME, Role.CLIENT);
    admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    storage = new StorageAdmin(operator, operator.loop(), cluster.controllerAddresses());
    loading = clientOf(operator);
    app = clientOf(world.process("app", Role.CLIENT));
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      Loads loads = new Loads(new SimWorld(seed), disk.getPath("/raft"));
      try {
        loads.play();
      } finally {
        loads.cluster.close();
      }
      return null;
    } catch (IOException | RuntimeException | AssertionError failure) {
      return failure.toString();
    }
  }

  private void play() {
    if (random.nextBoolean()) {
      runUntil("a key is loaded", () -> allKeys().anyMatch(witness::isStored));
    } else {
      run(random.nextInt(8000));
    }
    if (random.nextBoolean()) {
      lostBeforeAnyKey = allKeys().noneMatch(witness::isStored);
      replaceControllers(LOST);
    }
    run(random.nextInt(4000));
    faults = false;
    world.wires().heal();
    runUntil("the cluster opens", witness::isOpenAnywhere);
    lostBeforeAnyKey = false;
    runUntil("a key is deleted", witness::hasSeenADelete);
    run(random.nextInt(1000));
    faults = random.nextBoolean();
    if (random.nextInt(3) > 0) {
      replaceControllers(random.nextInt(4) == 0 ? LOST : closedCopy);
      run(random.nextInt(8000));
    }
    alarm.complete(null);
    run(3000);
    faults = false;
    world.wires().heal();
    runUntil("every server is open", () -> cluster.caches.stream().allMatch(this::isOpen));
  }

  private boolean isOpen(String cache) {
    return cluster.cache(cache).ownership().openness() == Openness.OPEN;
  }

  private void run(int millis) {
    long endNanos = world.nowNanos() + Duration.ofMillis(millis).toNanos();
    runUntil("time passes", () -> world.nowNanos() >= endNanos);
  }

  private void runUntil(String goal, BooleanSupplier done) {
    long endNanos = world.nowNanos() + LIMIT.toNanos();
    while (!done.getAsBoolean()) {
      if (world.nowNanos() > endNanos) {
        throw new Violation(Violation.Check.RECOVERY, "it never happens that " + goal);
      }
      operate();
      use();
      if (faults && random.nextInt(40) == 0) {
        makeTrouble();
      }
      world.runFor(STEP);
      witness.check();
      cluster.checkInvariants();
    }
  }

  private void operate() {
    runs.removeIf(CompletableFuture::isDone);
    if (runs.size() - asleep < MAX_RUNS && !witness.isOpenAnywhere() && random.nextInt(25) == 0) {
      runs.add(load(random.nextInt(sources.size())));
    }
    if (!recovering
        && cluster.controllerTroubles().anyMatch(why -> why.contains("rangefence recover"))) {
      recovering = true;
      admin.recover().whenComplete((_, _) -> recovering = false);
    }
    if (recovering && reconciling.isDone()) {
      // Every storage node is up, so positions that no group has were never given to one.
      reconciling =
          storage
              .reconcile(List.of(), false)
              .thenCompose(state -> storage.reconcile(state.unowned(), lostBeforeAnyKey));
    }
  }

  private CompletableFuture<?> load(int source) {
    Loader loader = new Loader(admin, loading, "source " + source, PIECES.size());
    CompletableFuture<?> run = admin.create(true).thenCompose(_ -> loader.begin());
    int leftOut = random.nextInt(2 * PIECES.size());
    Key sleepsAt = pick(allKeys().toList());
    for (int number = 0; number < PIECES.size(); number++) {
      int piece = number;
      if (piece != leftOut) {
        run =
            run.thenCompose(_ -> loader.begin(piece, ""))
                .thenCompose(needed ->
                    needed
                        ? load(loader, sources.get(source), piece, sleepsAt)
                        : completedFuture(null));
      }
    }
    return run.thenRun(() -> closedCopy = witness.isOpenAnywhere() ? closedCopy : logEnds())
        .thenCompose(_ -> loader.openIfWhole());
  }

  private CompletableFuture<Void> load(Loader loader, List<Key> keys, int piece, Key sleepsAt) {
    Interval positions = PIECES.get(piece);
    Contents written = new Contents();
    Versions versions = new Versions();
    CompletableFuture<?> run = completedFuture(null);
    for (Key key : keys) {
      if (positions.contains(key.position())) {
        written.add(key, VALUE);
        run =
            run.thenCompose(_ -> key.equals(sleepsAt) ? sleep() : dawdle())
                .thenCompose(_ -> put(key, versions));
      }
    }
    return run.thenCompose(_ ->
            loader.seal(
                piece,
                "",
                versions,
                () -> ReadBack.requireExactly(loading, List.of(positions), written, Runnable::run)))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<?> put(Key key, Versions versions) {
    return loading
        .write(key, VALUE, Condition.ifAbsent())
        .thenAccept(outcome -> {
          if (outcome instanceof WriteOutcome.Refused || outcome instanceof WriteOutcome.Unknown) {
            throw new IllegalStateException("the run stops: " + outcome);
          } else if (outcome instanceof WriteOutcome.Committed done) {
            versions.add(done.version());
          }
        });
  }

  private CompletableFuture<Void> sleep() {
    asleep++;
    return alarm.thenCompose(_ -> dawdle());
  }

  private CompletableFuture<Void> dawdle() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    world.after(
        Duration.ofMillis(random.nextInt(1 << random.nextInt(10))), () -> done.complete(null));
    return done;
  }

  private void use() {
    if (!call.isDone()) {
      return;
    }
    Key key = pick(pick(sources));
    if (random.nextInt(4) == 0 && witness.isOpenAnywhere() && witness.isStored(key)) {
      witness.onDeleteSent(key);
      call = app.deleteAsync(key).thenRun(() -> witness.onDeleted(key));
    } else if (random.nextBoolean()) {
      call = app.getAsync(key).thenAccept(answer -> witness.onRead(key, answer));
    } else {
      SimCache server = cluster.cache(pick(cluster.caches));
      server.process().loop().execute(() -> readLinked(server, key));
    }
  }

  private void readLinked(SimCache server, Key key) {
    SimProcess process = server.process();
    linked
        .computeIfAbsent(
            server, _ -> new SimLinked(server.cache(), clientOf(process), process.loop()))
        .getAll(List.of(key))
        .thenAccept(answers -> witness.onRead(key, answers.getFirst()));
  }

  private void makeTrouble() {
    String cache = pick(cluster.caches);
    switch (random.nextInt(6)) {
      case 0 -> cluster.start(cache);
      case 1 -> restart(pick(cluster.controllers));
      case 2 -> holdAWhile("controller-*", cache);
      case 3 -> holdAWhile(Loading.CLIENT_NAME, cache);
      default -> admin.move(pick(pick(sources)).position(), cache);
    }
  }

  private void restart(String controller) {
    cluster.kill(controller);
    cluster.start(controller);
  }

  private void holdAWhile(String from, String to) {
    world.wires().hold(from, to);
    world.after(Duration.ofMillis(random.nextInt(5000)), () -> world.wires().release(from, to));
  }

  /** The servers may restart too, and then know only what these controllers tell them. */
  private void replaceControllers(List<Long> ends) {
    cluster.controllers.forEach(cluster::kill);
    for (int i = 0; i < ends.size(); i++) {
      cluster.raft.group(CONTROLLER_GROUPS.get(i)).rollBack(ends.get(i));
    }
    if (ends.getFirst() == 0) {
      cluster.controllers.forEach(cluster::forgetLabel);
      closedCopy = LOST; // The simulated log cannot go back to a history that it has dropped.
    }
    cluster.controllers.forEach(cluster::start);
    if (random.nextInt(4) > 0) {
      cluster.caches.forEach(cluster::start);
    }
  }

  private List<Long> logEnds() {
    return CONTROLLER_GROUPS.stream().map(name -> cluster.raft.group(name).end().index()).toList();
  }

  private RangefenceClient clientOf(SimProcess process) {
    return RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
        .loop(process.loop())
        .network(process)
        .copies(Copies.NONE)
        .readTimeout(TIMEOUT)
        .writeTimeout(TIMEOUT)
        .build();
  }

  private Stream<Key> allKeys() {
    return sources.stream().flatMap(List::stream);
  }

  private static List<Key> keys(String name) {
    return IntStream.range(0, 8).mapToObj(i -> Key.of(name + i)).toList();
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
