package dev.rangefence.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.Controller;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which the controllers' disks go back in time or are wiped, or the whole cluster is
 * created anew, while cache servers and clients live on (I1 to I6). One owner may be cut off from
 * the controllers, since before the disaster. An operator runs {@code recover} as soon as a
 * controller asks for it.
 */
public final class DiskDisasters {
  private static final Duration RECOVERY = Duration.ofSeconds(30);
  private static final List<String> CONTROLLER_GROUPS = List.of(Controller.GROUP, "placement");

  /** What happens to the disks. Seeds take them in turn. */
  enum Kind {
    RESTORED,
    WIPED,
    RECREATED
  }

  private final SimWorld world;
  private final RandomGenerator random;
  private final SimCluster cluster;
  private final AdminClient admin;
  private final List<Counter> counters = new ArrayList<>();
  private boolean recovering;

  private DiskDisasters(SimWorld world, Path disk) {
    this.world = world;
    this.random = world.random();
    this.cluster = new SimCluster(world, disk, new Tally());
    SimProcess operator = world.process("operator", Role.CLIENT);
    this.admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    List<RangefenceClient> clients = newClients(cluster.caches);
    for (int i = 0; i < 6; i++) {
      counters.add(new Counter(Key.of("key-" + i), clients.get(i % 2), clients.get((i + 1) % 2)));
    }
  }

  /** A client that starts anew joins whichever cluster answers. */
  private void restartClients() {
    restartClients(cluster.caches);
  }

  private void restartClients(List<String> seeds) {
    List<RangefenceClient> clients = newClients(seeds);
    for (int i = 0; i < counters.size(); i++) {
      counters.get(i).use(clients.get(i % 2), clients.get((i + 1) % 2));
    }
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    return failureOf(
        seed, run -> run.play(Kind.values()[Math.floorMod(seed, Kind.values().length)]));
  }

  /** Like {@link #failureOf(long)}, for a restore that forgets a single move. */
  public static @Nullable String failureOfAForgottenMove(long seed) {
    return failureOf(seed, DiskDisasters::forgetOneMove);
  }

  /** Like {@link #failureOf(long)}, for a restore while some storage groups are silent (I7). */
  public static @Nullable String failureWithSilentGroups(long seed) {
    return failureOf(seed, DiskDisasters::restoreWithSilentGroups);
  }

  /**
   * For a cluster that is created anew with new cache servers, beside an old one that is cut off.
   */
  public static @Nullable String failureWithNewServers(long seed) {
    return failureOf(seed, run -> run.recreateBesideAnOldServer(false));
  }

  /** The same with a shorter term, so that no process of the new cluster knows of the longer. */
  public static @Nullable String failureWithNewServersAndAShorterTerm(long seed) {
    return failureOf(seed, run -> run.recreateBesideAnOldServer(true));
  }

  /** For nodes that start on empty folders, which nobody has meant to be a new cluster (I8). */
  public static @Nullable String failureWithUnmountedDisks(long seed) {
    return failureOf(seed, DiskDisasters::startWithoutDisks);
  }

  /** For such nodes, on which somebody creates a cluster while the clients run (I3). */
  public static @Nullable String failureWithAMistakenCreation(long seed) {
    return failureOf(seed, DiskDisasters::createByMistake);
  }

  /** For controllers that are as they were at some moment of the founding, beside empty storage. */
  public static @Nullable String failureWithASecondFounding(long seed) {
    return failureOf(seed, DiskDisasters::goBackIntoTheFounding);
  }

  private static @Nullable String failureOf(long seed, Consumer<DiskDisasters> story) {
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      DiskDisasters run = new DiskDisasters(new SimWorld(seed), disk.getPath("/raft"));
      try {
        story.accept(run);
      } finally {
        run.cluster.close();
      }
      return null;
    } catch (IOException | RuntimeException | AssertionError failure) {
      return failure.toString();
    }
  }

  private void play(Kind kind) {
    awaitService();
    List<Long> copy = logEnds();
    String former = pick(cluster.caches);
    for (int moves = random.nextInt(4); moves > 0; moves--) {
      admin.move(pick(counters).key.position(), pick(cluster.caches));
      run(random.nextInt(300));
    }
    if (random.nextInt(4) > 0) {
      world.wires().hold(former, "controller-*");
      world.wires().hold("controller-*", former);
      run(random.nextBoolean() ? random.nextInt(200) : random.nextInt(9000));
    }

    cluster.controllers.forEach(cluster::kill);
    switch (kind) {
      case RESTORED -> rollBackTo(copy);
      case WIPED -> {
        rollBackTo(List.of(0L, 0L));
        cluster.controllers.forEach(cluster::forgetLabel);
      }
      case RECREATED -> {
        stopStorage();
        startOnNewDisks();
      }
    }
    cluster.controllers.forEach(cluster::start);

    run(random.nextInt(12_000));
    world.wires().heal();
    if (kind == Kind.RECREATED) {
      restartAllBut(former);
      run(random.nextInt(8000));
      restart(List.of(former));
    }
    awaitService();
  }

  /** Nothing follows a new cluster, so its operator restarts the cache servers and the clients. */
  private void restartAllBut(String survivor) {
    List<String> others = cluster.caches.stream().filter(name -> !name.equals(survivor)).toList();
    restart(others);
    restartClients(others);
  }

  private void restart(List<String> nodes) {
    nodes.forEach(cluster::kill);
    nodes.forEach(cluster::start);
  }

  /** The move's source may not hear that it was recorded, and its target may be cut off. */
  private void forgetOneMove() {
    awaitService();
    List<Long> copy = logEnds();
    String target = pick(cluster.caches);
    for (String other : cluster.caches) {
      if (!other.equals(target) && random.nextInt(4) > 0) {
        world.wires().holdAt("controller-*", other, LeaseMessage.Assigned.class::isInstance);
      }
    }
    admin.move(pick(counters).key.position(), target);
    run(random.nextInt(300));
    if (random.nextInt(4) > 0) {
      world.wires().hold(target, "controller-*");
      world.wires().hold("controller-*", target);
    }
    cluster.controllers.forEach(cluster::kill);
    rollBackTo(copy);
    cluster.controllers.forEach(cluster::start);
    run(random.nextInt(12_000));
    world.wires().heal();
    awaitService();
  }

  /**
   * The controllers forget a move, and do not hear the group that has its token. The cache servers
   * reach that group, so the move's target goes on serving.
   */
  private void restoreWithSilentGroups() {
    awaitService();
    long position = pick(counters).key.position();
    if (random.nextInt(4) > 0) {
      admin.split(position).thenCompose(_ -> admin.split(position + 1)); // It straddles no tablets.
    }
    run(500 + random.nextInt(3000));
    List<Long> copy = logEnds();
    String target = pick(cluster.caches);
    for (String other : cluster.caches) {
      if (!other.equals(target)) {
        world.wires().holdAt("controller-*", other, LeaseMessage.Assigned.class::isInstance);
      }
    }
    admin.move(position, target);
    run(random.nextInt(600));
    cluster.controllers.forEach(cluster::kill);
    world.wires().hold(target, "controller-*");
    world.wires().hold("controller-*", target);
    cluster.silenceGroupsOf(Interval.at(position));
    rollBackTo(copy);
    for (int elections = random.nextInt(1, 3); elections > 0; elections--) {
      cluster.controllers.forEach(cluster::kill);
      cluster.controllers.forEach(cluster::start);
      run(random.nextInt(12_000));
    }
    cluster.silenceGroupsOf(null);
    run(random.nextInt(4000));
    world.wires().heal();
    awaitService();
  }

  private void recreateBesideAnOldServer(boolean shorterTerm) {
    awaitService();
    // Storage goes first, so that the old lease has all of its term left when the founding begins.
    stopStorage();
    String former = pick(cluster.caches);
    world.wires().hold(former, "controller-*");
    world.wires().hold("controller-*", former);
    cluster.controllers.forEach(cluster::kill);
    startOnNewDisks();
    restartAllBut(former);
    if (shorterTerm) {
      cluster.useShortestLeaseTerm();
    }
    cluster.controllers.forEach(cluster::start);
    run(12_000);
    world.wires().heal();
    restart(List.of(former));
    awaitService();
  }

  /** An operator may ask for a new cluster while there is no storage, and give up. */
  private void startWithoutDisks() {
    awaitService();
    List<String> nodes =
        Stream.concat(cluster.controllers.stream(), cluster.storage.stream()).toList();
    List<String> caches = cluster.caches.stream().filter(_ -> random.nextInt(4) > 0).toList();
    nodes.forEach(cluster::kill);
    caches.forEach(cluster::kill);
    Runnable mount = cluster.unmountDisks();
    cluster.controllers.forEach(cluster::start);
    if (random.nextBoolean()) {
      admin.withTimeout(Duration.ofSeconds(2)).create(false);
    }
    run(2500);
    cluster.storage.forEach(cluster::start);
    caches.forEach(cluster::start);
    if (random.nextBoolean()) {
      restartClients();
    }
    run(6000 + random.nextInt(9000));

    nodes.forEach(cluster::kill);
    mount.run();
    nodes.forEach(cluster::start);
    awaitService();
  }

  /** Disks that go back to a moment are just as a crash at that moment leaves them. */
  private void goBackIntoTheFounding() {
    world.runFor(Duration.ofMillis(random.nextInt(6000)));
    world.process("founder", Role.CLIENT).crash();
    Stream.of(cluster.controllers, cluster.storage, cluster.caches)
        .flatMap(List::stream)
        .forEach(cluster::kill);
    cluster.raft.wipeWithTheirGroups(cluster.storage);
    cluster.storage.forEach(cluster::forgetLabel);
    counters.forEach(Counter::ruleOutAbsence);
    Stream.of(cluster.controllers, cluster.storage, cluster.caches)
        .flatMap(List::stream)
        .forEach(cluster::start);
    restartClients();
    run(20_000);
  }

  private void createByMistake() {
    awaitService();
    stopStorage();
    cluster.controllers.forEach(cluster::kill);
    cluster.replaceDisks();
    cluster.storage.forEach(cluster::start);
    cluster.controllers.forEach(cluster::start);
    cluster.create();
    restart(cluster.caches);
    run(20_000);
  }

  private List<Long> logEnds() {
    return CONTROLLER_GROUPS.stream().map(name -> cluster.raft.group(name).end().index()).toList();
  }

  private void rollBackTo(List<Long> ends) {
    for (int i = 0; i < ends.size(); i++) {
      cluster.raft.group(CONTROLLER_GROUPS.get(i)).rollBack(ends.get(i));
    }
  }

  private void stopStorage() {
    cluster.storage.forEach(cluster::kill);
    run(1000);
  }

  private void startOnNewDisks() {
    cluster.replaceDisks();
    counters.forEach(Counter::forgetAcknowledged);
    cluster.storage.forEach(cluster::start);
    cluster.create();
  }

  private void awaitService() {
    long deadlineNanos = world.nowNanos() + RECOVERY.toNanos();
    for (Counter counter : counters) {
      long sent = counter.sent;
      while (counter.read <= sent) {
        if (world.nowNanos() > deadlineNanos) {
          throw new Violation(
              Violation.Check.RECOVERY, "no new write to " + counter.key + " was read");
        }
        run(20);
      }
    }
  }

  private void run(int millis) {
    for (int passed = 0; passed < millis; passed += 20) {
      counters.forEach(Counter::step);
      world.runFor(Duration.ofMillis(20));
      counters.forEach(Counter::check);
      cluster.checkInvariants();
      if (!recovering
          && cluster.controllerTroubles().anyMatch(why -> why.contains("rangefence recover"))) {
        recovering = true;
        admin.recover().whenComplete((_, _) -> recovering = false);
      }
    }
  }

  private List<RangefenceClient> newClients(List<String> seeds) {
    return List.of(newClient("client-1", seeds), newClient("client-2", seeds));
  }

  private RangefenceClient newClient(String name, List<String> seeds) {
    SimProcess process = world.process(name, Role.CLIENT);
    return RangefenceClient.builder(seeds.stream().map(SimWorld::addressOf).toList())
        .loop(process.loop())
        .network(process)
        .readTimeout(Duration.ofSeconds(1))
        .writeTimeout(Duration.ofSeconds(1))
        .build();
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** A key that one client counts up now and then, and another reads all the time. */
  private final class Counter {
    final Key key;
    long sent;
    long read;
    private RangefenceClient writer;
    private RangefenceClient reader;
    private final Map<Version, Long> valueOfVersion = new HashMap<>();
    private CompletableFuture<?> write = completedFuture(null);
    private CompletableFuture<?> reading = completedFuture(null);
    private Version acknowledged = Version.ABSENT;
    private final Set<Version> superseded = new HashSet<>();
    private @Nullable Violation violation;

    Counter(Key key, RangefenceClient writer, RangefenceClient reader) {
      this.key = key;
      this.writer = writer;
      this.reader = reader;
    }

    void use(RangefenceClient newWriter, RangefenceClient newReader) {
      writer = newWriter;
      reader = newReader;
      write = completedFuture(null);
      reading = completedFuture(null);
    }

    /** The key had a value in a history that the disks have lost. */
    void ruleOutAbsence() {
      superseded.add(Version.ABSENT);
    }

    void step() {
      if (write.isDone() && random.nextInt(8) == 0) {
        long value = ++sent;
        write =
            writer
                .write(
                    key,
                    Bytes.utf8(Long.toString(value)),
                    Condition.always(),
                    writer.writeTimeout())
                .thenAccept(outcome -> onWritten(outcome, value));
      }
      if (reading.isDone()) {
        Set<Version> stale = Set.copyOf(superseded);
        reading = reader.getAsync(key).thenAccept(found -> onRead(found, stale));
      }
    }

    private void onWritten(WriteOutcome outcome, long value) {
      if (outcome instanceof WriteOutcome.Committed committed) {
        noteVersion(committed.version(), value);
        superseded.add(acknowledged);
        acknowledged = committed.version();
      }
    }

    private void onRead(Versioned found, Set<Version> stale) {
      if (stale.contains(found.version())) {
        violation =
            new Violation(Violation.Check.HISTORY, "a read of " + key + " gave the old " + found);
      } else if (!found.version().isAbsent()) {
        read = Long.parseLong(requireNonNull(found.value()).toUtf8());
        noteVersion(found.version(), read);
      }
    }

    private void noteVersion(Version version, long value) {
      if (valueOfVersion.computeIfAbsent(version, _ -> value) != value) {
        violation =
            new Violation(
                Violation.Check.HISTORY, "two writes to " + key + " have version " + version);
      }
    }

    /** A new cluster rightly has no value, until it acknowledges one. */
    void forgetAcknowledged() {
      superseded.remove(Version.ABSENT);
    }

    void check() {
      if (violation != null) {
        throw violation;
      } else if (!cluster.oracle.current(key).isAbsent()) {
        cluster.checkOwners(key);
      }
    }
  }
}
