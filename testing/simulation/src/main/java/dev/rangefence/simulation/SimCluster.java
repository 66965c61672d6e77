package dev.rangefence.simulation;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cache.ClusterMember;
import dev.rangefence.cache.peers.ChannelMessage;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.Controller;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.witness.StorageNodeSurvey;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.placement.Placement;
import dev.rangefence.placement.PlacementSettings;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.fake.FakeRaft;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.storage.StorageServer;
import dev.rangefence.storage.engine.MemoryEngine;
import dev.rangefence.storage.group.GroupContext;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.load.StorageLoad;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Controllers, storage nodes and cache servers, in a shape and with settings drawn by the seed. */
final class SimCluster {
  /** The bound that leases assume on each machine's clock. */
  private static final double MAX_DRIFT = 0.05;

  private static final Duration MAX_ECHO_DELAY = Duration.ofSeconds(10);

  final SimWorld world;
  FakeRaft raft;
  final List<String> controllers = names("controller", 3);
  final List<String> storage;
  final List<String> caches;
  Oracle oracle;

  /** What it costs a storage node to read a row. */
  long rowNanos;

  /** Never faulted. It may speak to storage, so it counts as a cache server. */
  final SimProcess observer;

  final Store observerStore;

  private final @Nullable SimFrontedDatabase fronted;
  private final Path disk;
  private final Tally tally;
  private ControllerSettings controllerSettings;
  private final CacheSettings cacheSettings;
  private final double echoChance;
  private final Map<String, SimProcess> processes = new LinkedHashMap<>();
  private final Map<String, Controller> runningControllers = new LinkedHashMap<>();
  private final Map<String, Placement> runningPlacements = new LinkedHashMap<>();

  /** The cluster id in each node's folder. */
  private final Map<String, ClusterId> labels = new LinkedHashMap<>();

  private final Map<String, SimCache> runningCaches = new LinkedHashMap<>();

  private @Nullable Interval silenced;

  /** A number of cache servers and their settings, for a test that cannot leave them to a seed. */
  record Shape(int caches, ControllerSettings controller, CacheSettings cache) {}

  SimCluster(SimWorld world, Path disk, Tally tally) {
    this(world, disk, tally, null, false);
  }

  SimCluster(SimWorld world, Path disk, Tally tally, @Nullable Shape shape) {
    this(world, disk, tally, shape, false);
  }

  SimCluster(SimWorld world, Path disk, Tally tally, @Nullable Shape shape, boolean shortestTerm) {
    this(world, disk, tally, shape, shortestTerm, true, null);
  }

  static SimCluster fronting(SimFrontedDatabase database, SimWorld world, Path disk, Tally tally) {
    return new SimCluster(world, disk, tally, null, true, true, database);
  }

  /** Nodes on which no cluster has been created. */
  static SimCluster unfounded(SimWorld world, Path disk) {
    return new SimCluster(world, disk, new Tally(), null, false, false, null);
  }

  private SimCluster(
      SimWorld world,
      Path disk,
      Tally tally,
      @Nullable Shape shape,
      boolean shortestTerm,
      boolean founded,
      @Nullable SimFrontedDatabase fronted) {
    this.fronted = fronted;
    RandomGenerator random = world.random();
    this.world = world;
    world.wires().lookInside(ChannelMessage.Pass.class, ChannelMessage.Pass::message);
    this.disk = disk;
    this.tally = tally;
    storage = names("storage", random.nextInt(3, 5));
    caches = names("cache", shape == null ? random.nextInt(2, 5) : shape.caches());
    oracle = new Oracle(tally, this::checkOwners);
    observer = world.process("observer", Role.CACHE);
    observerStore = ReplicatedStore.opener(observer, controllerAddresses()).open(observer.loop());
    raft =
        new FakeRaft(observer.newLoop(), disk)
            .withMaxDelay(Duration.ofMillis(1L << random.nextInt(5)))
            .withSnapshotEvery(random.nextInt(100, 1000));
    controllerSettings = shape == null ? drawControllerSettings(random) : shape.controller();
    if (shortestTerm) {
      useShortestLeaseTerm();
    }
    cacheSettings = shape == null ? drawCacheSettings(random) : shape.cache();
    echoChance = shape == null && random.nextBoolean() ? 0.2 : 0;
    Stream.of(controllers, storage, caches).flatMap(List::stream).forEach(this::start);
    if (founded) {
      create();
    }
  }

  /** Runs an operator's command that founds the cluster, however long the nodes take (I8). */
  void create() {
    SimProcess founder = world.process("founder", Role.CLIENT);
    new AdminClient(founder, founder.loop(), controllerAddresses())
        .withTimeout(Duration.ofHours(1))
        .create(false);
  }

  private static ControllerSettings drawControllerSettings(RandomGenerator random) {
    return ControllerSettings.defaults()
        .withRanges(random.nextInt(1, 13))
        .withLeaseTerm(Duration.ofSeconds(random.nextBoolean() ? 2 : 6))
        .withSharder(random.nextBoolean());
  }

  private static CacheSettings drawCacheSettings(RandomGenerator random) {
    int loops = random.nextInt(1, 3);
    return CacheSettings.defaults()
        .withLoops(loops)
        .withMemoryBytes((long) loops << 20)
        .withHandoverBytes(random.nextInt(4) == 0 ? 0 : 64 << 10);
  }

  List<Address> controllerAddresses() {
    return controllers.stream().map(SimWorld::addressOf).toList();
  }

  SimProcess process(String name) {
    return requireNonNull(processes.get(name));
  }

  SimCache cache(String name) {
    return requireNonNull(runningCaches.get(name));
  }

  /** Starts a process whose clock is off by as much as the protocol allows, or by less. */
  SimProcess newProcess(String name, Role role) {
    SimProcess process = world.process(name, role);
    RandomGenerator random = world.random();
    process.clock().drift(Math.clamp(random.nextDouble(-2, 2), -1, 1) * MAX_DRIFT);
    processes.put(name, process);
    return process;
  }

  /** Starts a node with the disk that it had, after killing it if it runs. */
  void start(String name) {
    if (controllers.contains(name)) {
      SimProcess process = newProcess(name, Role.CONTROLLER);
      process.run(() -> startController(process));
    } else if (storage.contains(name)) {
      SimProcess process = newProcess(name, Role.STORAGE);
      process.run(() -> startStorage(process));
    } else {
      SimProcess process = newProcess(name, Role.CACHE);
      process.run(() -> startCache(process));
    }
  }

  void kill(String name) {
    process(name).crash();
    if (!caches.contains(name)) {
      raft.crash(name);
    }
  }

  /** For the controllers that start from now on. */
  void useShortestLeaseTerm() {
    controllerSettings = controllerSettings.withLeaseTerm(Duration.ofSeconds(2));
  }

  /** No controller hears the tokens of the groups that have positions in {@code interval}. */
  void silenceGroupsOf(@Nullable Interval interval) {
    silenced = interval;
  }

  private boolean isSilenced(HighestToken answer) {
    Interval interval = silenced;
    return interval != null
        && answer.tablets().stream().anyMatch(tablet -> tablet.intersection(interval) != null);
  }

  /** Empties the folder of a node that is down, but for what {@link #raft} keeps. */
  void forgetLabel(String name) {
    labels.remove(name);
  }

  /** Gives every controller and storage node an empty disk. They must all be down. */
  void replaceDisks() {
    labels.clear();
    raft = new FakeRaft(observer.newLoop(), disk.resolve("anew"));
    oracle = new Oracle(tally, this::checkOwners);
  }

  /**
   * As {@link #replaceDisks}, but the result puts the old ones back, with every node down again.
   */
  Runnable unmountDisks() {
    Map<String, ClusterId> oldLabels = new LinkedHashMap<>(labels);
    FakeRaft oldRaft = raft;
    Oracle oldOracle = oracle;
    replaceDisks();
    return () -> {
      labels.clear();
      labels.putAll(oldLabels);
      raft = oldRaft;
      oracle = oldOracle;
    };
  }

  Stream<String> controllerTroubles() {
    return controllers.stream()
        .filter(name -> process(name).running())
        .flatMap(name -> requireNonNull(runningControllers.get(name)).trouble().stream());
  }

  /** Checks, at this very instant, who could answer for {@code key} and with what. */
  void checkOwners(Key key) {
    List<SimCache> owners = runningCaches.values().stream().filter(c -> c.owns(key)).toList();
    if (owners.size() > 1) {
      List<String> names = owners.stream().map(owner -> owner.process().name()).toList();
      throw new Violation(Check.SINGLE_OWNER, names + " all own " + key);
    }
    for (SimCache cache : runningCaches.values()) {
      Version hit = cache.hit(key);
      if (hit != null && !hit.equals(oracle.current(key))) {
        throw new Violation(
            Check.HITS_ARE_FRESH,
            "%s would serve version %s of %s, but storage has %s"
                .formatted(cache.process().name(), hit, key, oracle.current(key)));
      }
    }
  }

  /** Has the controllers and the cache servers check their own tables. */
  void checkInvariants() {
    runningControllers.forEach((name, controller) -> {
      if (!process(name).crashed()) {
        controller.checkInvariants();
        requireNonNull(runningPlacements.get(name)).checkInvariants();
      }
    });
    runningCaches.values().stream()
        .filter(cache -> !cache.process().crashed())
        .forEach(cache -> {
          cache.ownership().checkInvariants();
          cache.cache().checkInvariants();
        });
  }

  boolean servesHit(Key key) {
    return runningCaches.values().stream().anyMatch(cache -> cache.hit(key) != null);
  }

  /** Ends the cache servers, which tallies what they did and frees their memory. */
  void close() {
    runningCaches.values().forEach(this::retire);
  }

  private void retire(SimCache cache) {
    for (CacheStats.Count count : CacheStats.Count.values()) {
      tally.add("cache " + count, cache.cache().count(count));
    }
    cache.process().crash();
    cache.cache().shared().entries().close();
  }

  private void keepLabel(SimProcess process) {
    process.affiliation().keepOn(id -> labels.put(process.name(), id), labels.get(process.name()));
  }

  private void startController(SimProcess process) {
    keepLabel(process);
    ClusterQuery.serve(process, process.loop(), process.affiliation());
    Consensus consensus = raft.start(member(process.name()));
    List<Member> founders = controllers.stream().map(SimCluster::member).toList();
    PlacementSettings placement = PlacementSettings.defaults().withGoneAfter(Duration.ofSeconds(8));
    StorageNodeSurvey survey =
        new StorageNodeSurvey(process.affiliation(), process.clock(), placement.initialNodes());
    Controller controller =
        new Controller(
            consensus,
            founders,
            process,
            process,
            process.loop(),
            new Controller.Storage(
                new SilencedStore(stores(process).open(process.loop()), this::isSilenced), survey),
            controllerSettings,
            new CompositeMeterRegistry());
    survey.follow(controller::witnessState);
    survey.endLoadsWith(() -> StorageLoad.end(process, process.loop(), controllerAddresses()));
    runningControllers.put(process.name(), controller);
    runningPlacements.put(
        process.name(),
        Placement.start(
            consensus,
            founders,
            controller::voters,
            survey,
            controller.witnesses(),
            process,
            process,
            process.newLoop(),
            placement));
  }

  private void startStorage(SimProcess process) {
    keepLabel(process);
    ClusterTracker.forDisk(process, process.loop(), controllerAddresses());
    GroupContext context =
        new GroupContext(
            new WatchedConsensus(raft.start(member(process.name())), oracle),
            process,
            _ -> new MemoryEngine(() -> process.core().spend(rowNanos)),
            process.newLoop(),
            Runnable::run,
            new AdminClient(process, process.loop(), controllerAddresses())::takeFloor,
            64 << 10,
            true,
            "");
    StorageServer.start(
            context,
            process,
            new StorageServer.Threads(List.of(process.loop()), List.of(process.newLoop())),
            controllerAddresses(),
            new CompositeMeterRegistry())
        .dateAbsencesBy(() -> PlacementMessage.ControllerLog.NONE);
  }

  private void startCache(SimProcess process) {
    List<Loop> loops = Stream.generate(process::newLoop).limit(cacheSettings.loops()).toList();
    ClusterQuery.serve(process, process.loop(), process.affiliation());
    ClusterMember member =
        new ClusterMember(
            process,
            process.loop(),
            controllerAddresses(),
            () -> startLife(process, loops),
            _ -> {});
    SimCache earlier = runningCaches.put(process.name(), new SimCache(process, member));
    if (earlier != null) {
      retire(earlier);
    }
  }

  private ClusterMember.Life startLife(SimProcess process, List<Loop> loops) {
    return SimCache.startLife(
        process,
        controllerAddresses(),
        cacheSettings,
        stores(process),
        fronted == null ? null : fronted.storeOf(process),
        loops);
  }

  private Store.Opener stores(SimProcess process) {
    Store.Opener real = ReplicatedStore.opener(process, controllerAddresses());
    return loop -> new EchoingStore(real.open(loop), this::echo);
  }

  private void echo(Consumer<Store> call) {
    if (world.random().nextDouble() < echoChance) {
      long delayNanos = world.random().nextLong(MAX_ECHO_DELAY.toNanos());
      observer
          .loop()
          .schedule(delayNanos >> world.random().nextInt(12), () -> call.accept(observerStore));
    }
  }

  private static Member member(String name) {
    return new Member(name, SimWorld.addressOf(name));
  }

  static List<String> names(String role, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> role + "-" + i).toList();
  }
}
