package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.controller.witness.StorageSurvey;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.fake.FakeGroup;
import dev.rangefence.raft.fake.FakeRaft;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.store.Store;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three real controllers and any number of real agents in a simulated world. After every single
 * event it checks, at some watched positions, that at most one server would answer a hit, and that
 * no server is still answering once a later one has begun.
 */
final class ControlPlane {
  static final List<Long> WATCHED =
      Interval.ALL.divide(11).stream().map(part -> part.middle() + 1).toList();

  private static final ClusterId CLUSTER = new ClusterId(1, 1);

  final SimWorld world;
  final FakeRaft raft;
  MemoryStorage storage = new MemoryStorage();
  final Wire.Tablets tablets = new Wire.Tablets();
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final AdminClient admin;
  final Map<String, SimProcess> controllers = new TreeMap<>();
  final Map<String, Controller> running = new TreeMap<>();
  final Map<String, Owner> owners = new TreeMap<>();
  final Map<String, Wire> wires = new TreeMap<>();

  /** What the servers that are started from now on wait for, if they warm up at all. */
  CompletableFuture<Void> warmUp = CompletableFuture.completedFuture(null);

  private final ControllerSettings settings;
  private final @Nullable FakeDatabase database;
  private final List<Member> founders =
      IntStream.rangeClosed(1, 3).mapToObj(i -> member("controller-" + i)).toList();
  private final List<Owner> everyOwner = new ArrayList<>();
  private final Map<Long, List<Tenure>> successions = new TreeMap<>();

  ControlPlane(long seed, Path folder, ControllerSettings settings, int servers) {
    this(seed, folder, settings, servers, null);
  }

  /**
   * @param database gives storage a history that can go back, if it is not null
   */
  ControlPlane(
      long seed,
      Path folder,
      ControllerSettings settings,
      int servers,
      @Nullable FakeDatabase database) {
    this(seed, folder, settings, servers, database, false);
  }

  ControlPlane(
      long seed,
      Path folder,
      ControllerSettings settings,
      int servers,
      @Nullable FakeDatabase database,
      boolean closed) {
    this.database = database;
    this.settings = settings.withInitialServers(servers);
    world = new SimWorld(seed);
    raft = new FakeRaft(world.process("raft", Role.CONTROLLER).loop(), folder);
    raft.withSnapshotEvery(200);
    founders.forEach(founder -> startController(founder.name()));
    IntStream.rangeClosed(1, servers).forEach(i -> startOwner("cache-" + i));
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin = new AdminClient(operator, operator.loop(), addresses());
    await(admin.create(closed));
    settle(Duration.ofSeconds(10));
    awaitEveryRange();
    owners.values().forEach(owner -> owner.events.clear());
  }

  /** An owner hears a moment after the leader that a range is settled. */
  private void awaitEveryRange() {
    for (int millis = 0; writableRanges() < settings.ranges(); millis++) {
      assertThat(millis).as("every range takes writes in time").isLessThan(10_000);
      runFor(Duration.ofMillis(1));
    }
  }

  private int writableRanges() {
    return owners.values().stream()
        .mapToInt(owner -> Collections.frequency(owner.events, "writable"))
        .sum();
  }

  void startController(String name) {
    SimProcess process = world.process(name, Role.CONTROLLER);
    controllers.put(name, process);
    Consensus consensus = raft.start(member(name));
    List<Member> members = founders.contains(member(name)) ? founders : List.of();
    Store wire = wire(process);
    process.run(() ->
        running.put(
            name,
            new Controller(
                consensus,
                members,
                process,
                process,
                process.loop(),
                new Controller.Storage(wire, ours -> survey(wire)),
                settings,
                meters)));
  }

  /** As on a database, which has its id from the start. */
  private static CompletableFuture<StorageSurvey.Finding> survey(Store store) {
    return store
        .highestToken()
        .thenApply(highest -> new StorageSurvey.Finding(CLUSTER, highest.isAbove(Token.NONE)));
  }

  void crashController(String name) {
    raft.crash(name);
    controllers.get(name).crash();
  }

  Owner startOwner(String name) {
    return startOwner(world.process(name, Role.CACHE));
  }

  Owner startOwner(SimProcess process) {
    Owner owner = new Owner(process, addresses(), wire(process), warmUp);
    owners.put(process.name(), owner);
    everyOwner.removeIf(old -> old.process.crashed());
    everyOwner.add(owner);
    return owner;
  }

  /** Takes keys out of storage behind the cluster's back, as a loss does. */
  void erase(List<Key> keys) {
    keys.forEach(storage::lose);
  }

  FakeGroup group() {
    return raft.group(Controller.GROUP);
  }

  String leader() {
    return group().leader().orElseThrow();
  }

  /** The server that would answer a hit at {@code position}, or null. */
  Owner ownerAt(long position) {
    return everyOwner.stream().filter(owner -> owner.serves(position)).findAny().orElse(null);
  }

  Owner otherThan(Owner... excluded) {
    return owners.values().stream().filter(o -> !List.of(excluded).contains(o)).findFirst().get();
  }

  ClusterStatus status() {
    return await(admin.status());
  }

  ClusterStatus.Server statusOf(Owner owner) {
    return status().servers().stream().filter(s -> s.name().equals(owner.name())).findAny().get();
  }

  /** Runs until every range has an owner, and every watched position takes writes. */
  void settle(Duration limit) {
    long deadline = world.nowNanos() + limit.toNanos();
    while (status().unsettledRanges() > 0 || !WATCHED.stream().allMatch(this::takesWrites)) {
      assertThat(world.nowNanos()).as("the cluster settles in time").isLessThan(deadline);
      runFor(Duration.ofMillis(50));
    }
  }

  boolean takesWrites(long position) {
    Owner owner = ownerAt(position);
    return owner != null && owner.writes(position);
  }

  <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, Duration.ofMinutes(1));
    return future.join();
  }

  void runFor(Duration time) {
    world.tryUntil(() -> !isSafe(), time);
  }

  void runUntil(BooleanSupplier done, Duration limit) {
    world.runUntil(() -> isSafe() && done.getAsBoolean(), limit);
  }

  private boolean isSafe() {
    for (long position : WATCHED) {
      for (Owner owner : everyOwner) {
        if (owner.serves(position)) {
          Tenure tenure = owner.agent.tenureAt(position);
          List<Tenure> succession = successions.computeIfAbsent(position, _ -> new ArrayList<>());
          if (succession.isEmpty() || !succession.getLast().equals(tenure)) {
            assertThat(succession)
                .as("%s serves %d, which has had a later owner", owner.name(), position)
                .doesNotContain(tenure);
            succession.add(tenure);
          }
        }
      }
    }
    return true;
  }

  private Store wire(SimProcess process) {
    Wire wire = new Wire(storage.open(process.loop()), process.loop(), tablets);
    Wire earlier = wires.put(process.name(), wire);
    if (earlier != null) {
      wire.silent.addAll(earlier.silent);
    }
    return database == null ? wire : database.connect(process.name(), wire, process.loop());
  }

  private List<Address> addresses() {
    return founders.stream().map(Member::address).toList();
  }

  private static Member member(String name) {
    Address address = SimWorld.addressOf(name);
    return name.matches("controller-[123]")
        ? new Member(name, address)
        : Controller.memberAt(address);
  }
}
