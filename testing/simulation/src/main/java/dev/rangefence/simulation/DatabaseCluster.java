package dev.rangefence.simulation;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cache.ClusterMember;
import dev.rangefence.cache.peers.ChannelMessage;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.Controller;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.witness.StorageSurvey;
import dev.rangefence.core.Address;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.fake.FakeRaft;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Real controllers and cache servers on a {@link SimDatabase}. */
final class DatabaseCluster implements AutoCloseable {
  private static final ClusterId ID = new ClusterId(1, 1);

  final List<String> controllers = SimCluster.names("controller", 3);
  final List<String> caches;
  final SimDatabase database;
  final AdminClient admin;

  private final SimWorld world;
  private final FakeRaft raft;
  private final ControllerSettings settings;
  private final Map<String, SimProcess> processes = new LinkedHashMap<>();
  private final List<Cache> everyCache = new ArrayList<>();

  DatabaseCluster(SimWorld world, Path disk) {
    this(world, disk, false);
  }

  DatabaseCluster(SimWorld world, Path disk, boolean closed) {
    this.world = world;
    world.wires().lookInside(ChannelMessage.Pass.class, ChannelMessage.Pass::message);
    caches = SimCluster.names("cache", world.random().nextInt(2, 4));
    SimProcess operator = world.process("operator", Role.CLIENT);
    database = new SimDatabase(operator.loop());
    admin = new AdminClient(operator, operator.loop(), addressesOf(controllers));
    raft =
        new FakeRaft(world.process("raft", Role.CONTROLLER).loop(), disk)
            .withMaxDelay(Duration.ofMillis(1L << world.random().nextInt(6)));
    settings = ControllerSettings.defaults().withRanges(4).withInitialServers(caches.size());
    startWhatIsDown();
    world.await(admin.create(closed));
  }

  SimProcess process(String name) {
    return requireNonNull(processes.get(name));
  }

  void kill(String name) {
    process(name).crash();
    if (controllers.contains(name)) {
      raft.crash(name);
    }
  }

  void wipeControllers() {
    controllers.forEach(this::kill);
    raft.group(Controller.GROUP).rollBack(0);
  }

  void startWhatIsDown() {
    controllers.stream().filter(this::isDown).forEach(this::startController);
    caches.stream().filter(this::isDown).forEach(this::startCache);
  }

  RangefenceClient newClient(String name, Copies copies) {
    SimProcess process = world.process(name, Role.CLIENT);
    return RangefenceClient.builder(addressesOf(caches))
        .loop(process.loop())
        .network(process)
        .copies(copies)
        .readTimeout(Duration.ofSeconds(1))
        .writeTimeout(Duration.ofSeconds(2))
        .build();
  }

  /** The sum of a count over every cache server that has run. */
  long total(Count count) {
    return everyCache.stream().mapToLong(cache -> cache.count(count)).sum();
  }

  private boolean isDown(String name) {
    return !processes.containsKey(name) || process(name).crashed();
  }

  private void startController(String name) {
    SimProcess process = world.process(name, Role.CONTROLLER);
    processes.put(name, process);
    ClusterQuery.serve(process, process.loop(), process.affiliation());
    Store store = stores(process).open(process.loop());
    StorageSurvey survey =
        _ ->
            store
                .highestToken()
                .thenApply(highest -> new StorageSurvey.Finding(ID, highest.isAbove(Token.NONE)));
    process.call(() ->
        new Controller(
            raft.start(member(name)),
            controllers.stream().map(DatabaseCluster::member).toList(),
            process,
            process,
            process.loop(),
            new Controller.Storage(store, survey),
            settings,
            new CompositeMeterRegistry()));
  }

  private void startCache(String name) {
    SimProcess process = world.process(name, Role.CACHE);
    processes.put(name, process);
    ClusterQuery.serve(process, process.loop(), process.affiliation());
    process.call(() ->
        new ClusterMember(
            process, process.loop(), addressesOf(controllers), () -> startLife(process), _ -> {}));
  }

  private ClusterMember.Life startLife(SimProcess process) {
    ClusterMember.Life life =
        SimCache.startLife(
            process,
            addressesOf(controllers),
            CacheSettings.defaults().withLoops(1).withMemoryBytes(1 << 20),
            stores(process),
            null,
            List.of(process.newLoop()));
    everyCache.add(life.cache());
    return life;
  }

  private Store.Opener stores(SimProcess process) {
    Gate gate = new Gate(new Ruling.Closed(false, "the controllers have yet to examine it"));
    return loop -> new SimDatabaseStore(database, process.name(), gate, loop);
  }

  private static List<Address> addressesOf(List<String> names) {
    return names.stream().map(SimWorld::addressOf).toList();
  }

  private static Member member(String name) {
    return new Member(name, SimWorld.addressOf(name));
  }

  @Override
  public void close() {
    caches.forEach(this::kill);
    everyCache.forEach(cache -> cache.shared().entries().close());
  }
}
