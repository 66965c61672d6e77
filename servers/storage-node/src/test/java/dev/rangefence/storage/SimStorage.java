package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.placement.Placement;
import dev.rangefence.placement.PlacementGate;
import dev.rangefence.placement.PlacementSettings;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.fake.FakeRaft;
import dev.rangefence.storage.engine.MemoryEngine;
import dev.rangefence.storage.group.Group;
import dev.rangefence.storage.group.GroupContext;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The shipped storage nodes and placement in a simulated world, with tokens issued by the test. */
final class SimStorage {
  static final Duration GONE_AFTER = Duration.ofSeconds(20);
  static final HolderId HOLDER = new HolderId(1);
  static final List<String> CONTROLLERS = List.of("controller-1", "controller-2", "controller-3");

  final SimWorld world;
  final FakeRaft raft;
  final StorageAdmin admin;
  final Map<String, SimProcess> processes = new TreeMap<>();
  final Map<String, StorageServer> servers = new TreeMap<>();
  final Map<String, Placement> placements = new TreeMap<>();
  final Map<String, Consensus> disks = new TreeMap<>();
  final Map<String, String> zones = new TreeMap<>();
  final FormerRelease former = new FormerRelease();
  long splitBytes = 1 << 30;
  boolean faultTesting = true;
  boolean floorsAvailable = true;
  boolean storageIsNew = true;
  int initialNodes = 3;
  Token lastToken = new Token(100);

  /** Whether storage nodes that start from now on remember the controllers' log. */
  boolean controllersAreWitnessed;

  Ancestry controllersLog = Ancestry.NONE;

  /** Whether placement would have the controllers halt. */
  boolean disputed;

  /** The threads that read the disk wait for this. */
  CompletableFuture<Void> diskReads = CompletableFuture.completedFuture(null);

  /** How many of the controllers a storage node is told of at its start. */
  int seeds = CONTROLLERS.size();

  final List<Address> controllers = CONTROLLERS.stream().map(SimWorld::addressOf).toList();
  private long controllersTerm;
  private SimProcess cache;
  private Store store;

  SimStorage(long seed, Path folder) {
    world = new SimWorld(seed);
    raft = new FakeRaft(world.process("raft", Role.CLIENT).loop(), folder).withSnapshotEvery(500);
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin = new StorageAdmin(operator, operator.loop(), controllers);
    startCache();
  }

  /** Its store forgets what it has witnessed. */
  void restartCache() {
    cache.crash();
    startCache();
  }

  private void startCache() {
    cache = world.process("cache-1", Role.CACHE);
    store = ReplicatedStore.opener(cache, controllers).open(cache.loop());
  }

  /** Starts three controllers and three storage nodes. */
  SimStorage up() {
    CONTROLLERS.forEach(this::start);
    List.of("storage-1", "storage-2", "storage-3").forEach(this::start);
    settle();
    return this;
  }

  void start(String name) {
    boolean controller = CONTROLLERS.contains(name);
    SimProcess process = world.process(name, controller ? Role.CONTROLLER : Role.STORAGE);
    processes.put(name, process);
    process.run(() -> {
      Consensus consensus = raft.start(member(name));
      disks.put(name, consensus);
      if (controller) {
        List<Member> all = CONTROLLERS.stream().map(SimStorage::member).toList();
        placements.put(
            name,
            Placement.start(
                consensus,
                all,
                () -> all,
                new NoControllers(
                    storageIsNew,
                    storageIsNew && !former.onControllers,
                    now -> disputed = now,
                    () -> controllersLog),
                Witnesses.NONE,
                process,
                former.before(process),
                process.loop(),
                PlacementSettings.defaults()
                    .withGoneAfter(GONE_AFTER)
                    .withInitialNodes(initialNodes)));
      } else {
        Loop readers = process.newLoop();
        servers.put(
            name,
            StorageServer.start(
                new GroupContext(
                    consensus,
                    process,
                    MemoryEngine.OPENER,
                    task -> diskReads.thenRun(() -> readers.execute(task)),
                    Runnable::run,
                    this::floor,
                    splitBytes,
                    faultTesting,
                    zones.getOrDefault(name, "")),
                process,
                new StorageServer.Threads(List.of(process.loop()), List.of(process.newLoop())),
                controllers.subList(0, seeds),
                new SimpleMeterRegistry()));
        Path home = raft.folderOf(name);
        servers.get(name).keepIn(home, home.toFile().mkdirs(), Runnable::run);
        witnessControllers(home, process, servers.get(name));
      }
    });
  }

  private void witnessControllers(Path home, SimProcess process, StorageServer server) {
    try {
      if (controllersAreWitnessed) {
        new ControllerLogWitness(home, process, process.loop(), Runnable::run, server);
      } else {
        server.dateAbsencesBy(() -> ControllerLog.NONE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds an entry to the controllers' log, as they do when they have all restarted. */
  void leapControllers() {
    LogPoint last = controllersLog.last();
    controllersTerm += 2 * Boot.SMALLEST_LEAP;
    controllersLog = controllersLog.then(new LogPoint(controllersTerm, last.index() + 1));
  }

  void crash(String name) {
    processes.get(name).crash();
    raft.crash(name);
  }

  Token nextToken() {
    lastToken = lastToken.next();
    return lastToken;
  }

  <T> CompletableFuture<T> call(Function<Store, CompletableFuture<T>> call) {
    return cache.call(() -> call.apply(store));
  }

  /** Makes the call on a new store, which has windows of its own. */
  <T> CompletableFuture<T> callAlone(Function<Store, CompletableFuture<T>> call) {
    return cache.call(
        () -> call.apply(ReplicatedStore.opener(cache, controllers).open(cache.loop())));
  }

  <T> T await(Function<Store, CompletableFuture<T>> call) {
    return world.await(call(call));
  }

  /** Installs a fresh token at every position. */
  Token own() {
    Token token = nextToken();
    for (List<Interval> rest = List.of(Interval.ALL); !rest.isEmpty(); ) {
      Interval next = rest.getFirst();
      InstallResult result = await(s -> s.install(next, token, HOLDER));
      assertThat(result).isInstanceOf(InstallResult.Covered.class);
      rest = next.minus(((InstallResult.Covered) result).interval());
    }
    return token;
  }

  WriteResult write(Key key, Version version, @Nullable Bytes value) {
    return await(s -> s.write(key, version, value));
  }

  Stored read(Key key) {
    return await(s -> s.read(key));
  }

  StorageOverview overview() {
    return world.await(admin.overview());
  }

  TabletRoute tabletOf(Key key) {
    return overview().locate(key.position()).orElseThrow().route();
  }

  String leaderOf(Key key) {
    return raft.group(Group.nameOf(tabletOf(key).group())).leader().orElseThrow();
  }

  StorageOverview settle() {
    for (int tries = 0; tries < 300; tries++) {
      world.runFor(Duration.ofMillis(500));
      StorageOverview overview = overview();
      if (overview.settled() && overview.ready()) {
        return overview;
      }
    }
    throw new AssertionError("storage did not settle: " + overview());
  }

  private CompletableFuture<Token> floor() {
    return floorsAvailable
        ? completedFuture(nextToken())
        : CompletableFuture.failedFuture(new IllegalStateException("no controller answers"));
  }

  private static Member member(String name) {
    return new Member(name, SimWorld.addressOf(name));
  }

  /** Placement runs alone here. */
  private record NoControllers(
      boolean storageIsNew, boolean startsEmpty, Consumer<Boolean> disputes, Supplier<Ancestry> log)
      implements PlacementGate {
    @Override
    public void noteDisputed(boolean disputed) {
      disputes.accept(disputed);
    }

    @Override
    public boolean admits(Peer caller, PlacementMessage request) {
      return true;
    }

    @Override
    public ControllerLog exchange(ControllerLog remembered) {
      return new ControllerLog(log.get().last().term(), log.get().last().index());
    }

    @Override
    public CompletableFuture<Ancestry> controllersLog() {
      return completedFuture(log.get());
    }
  }
}
