package dev.rangefence.simulation;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.store.Stored;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import dev.rangefence.verify.check.NothingLateOrTwice;
import dev.rangefence.verify.check.NothingLost;
import dev.rangefence.verify.check.NothingStale;
import dev.rangefence.verify.check.NothingTorn;
import dev.rangefence.verify.check.Verdict;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a cluster starts, suffers faults under load, is healed, and must recover. Under a
 * negative seed, most faults interrupt a move. Every fourth seed also has shared copies and linked
 * reads.
 */
public final class Simulation {
  /**
   * Seeds this far from zero all have the shortest lease term. A longer one has slack, in which a
   * leader could end a lease early unnoticed.
   */
  static final long SHORTEST_TERM_FROM = 1_000_000;

  /** Under seeds this far from zero, clients also list so often that they lease the pages. */
  static final long LEASED_PAGES_FROM = 2_000_000;

  /**
   * Under the million seeds from here, and from here beyond {@link #FRONTED_FROM}, keys are
   * crowded.
   */
  static final long CROWDS_FROM = 5_000_000;

  /** Under seeds this far from zero, the cluster also fronts a table. */
  static final long FRONTED_FROM = 50_000_000;

  private static final Duration FAULTS = Duration.ofSeconds(20);
  private static final Duration RECOVERY = Duration.ofSeconds(30);
  private static final Duration WATCH_PAUSE = Duration.ofMillis(20);
  private static final Duration INVARIANTS_PAUSE = Duration.ofMillis(100);

  /** How a seed went. Equal seeds give equal digests. */
  record Result(long seed, long digest, Tally tally, @Nullable Throwable failure) {}

  private final SimWorld world;
  private final SimCluster cluster;
  private final Recorder recorder;
  private final Workload workload;
  private final Nemesis nemesis;

  private Simulation(
      SimWorld world, long seed, Path disk, Tally tally, Consumer<Throwable> wrongAnswers) {
    this.world = world;
    if (Math.abs(seed) >= FRONTED_FROM) {
      FrontedLoad fronted = new FrontedLoad(world, tally, wrongAnswers);
      cluster = SimCluster.fronting(fronted.database, world, disk, tally);
      fronted.start(cluster);
    } else {
      cluster = new SimCluster(world, disk, tally, null, Math.abs(seed) >= SHORTEST_TERM_FROM);
    }
    recorder = new Recorder(cluster.observer.clock(), 1);
    workload =
        new Workload(
            cluster,
            hasEveryWayIn(seed),
            Math.abs(seed) >= LEASED_PAGES_FROM && (!hasCrowds(seed) || seed % 8 == 0),
            recorder,
            tally,
            wrongAnswers);
    if (hasCrowds(seed)) {
      CrowdedSpells.start(
          cluster, Math.abs(seed) >= FRONTED_FROM ? FrontedLoad.KEYS : workload.keys);
    }
    nemesis = new Nemesis(cluster, workload, tally, seed < 0);
  }

  private static boolean hasCrowds(long seed) {
    return Math.abs(seed) % FRONTED_FROM / 1_000_000 == CROWDS_FROM / 1_000_000;
  }

  static boolean hasEveryWayIn(long seed) {
    return seed % 4 == 0;
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    Throwable failure = run(seed, _ -> {}).failure();
    return failure == null ? null : failure + " " + List.of(failure.getSuppressed());
  }

  /**
   * A client's wrong answer fails the seed without ending it, so that the checkers of the history
   * get their say too. Each seed has a thread of its own: the world hears of invariants that break
   * inside a future through its thread's handler, and threads of the common pool take none.
   */
  static Result run(long seed, Consumer<SimWorld> beforeStart) {
    SimWorld world = new SimWorld(seed);
    Tally tally = new Tally();
    List<Throwable> failures = new ArrayList<>();
    beforeStart.accept(world);
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform()
            .name("seed-" + seed)
            .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
            .start(() -> playOnAnEmptyDisk(world, seed, tally, failures::add)));
    Throwable first = failures.isEmpty() ? null : failures.getFirst();
    if (first != null && !first.equals(failures.getLast())) {
      first.addSuppressed(failures.getLast());
    }
    return new Result(seed, world.digest(), tally, first);
  }

  private static void playOnAnEmptyDisk(
      SimWorld world, long seed, Tally tally, Consumer<Throwable> wrongAnswers) {
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      new Simulation(world, seed, disk.getPath("/raft"), tally, wrongAnswers).play();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void play() {
    try {
      cluster.observer.loop().every(WATCH_PAUSE, () -> workload.keys.forEach(cluster::checkOwners));
      cluster.observer.loop().every(INVARIANTS_PAUSE, cluster::checkInvariants);
      workload.start();
      world.runFor(Duration.ofMillis(world.random().nextInt(3000)));
      nemesis.start();
      world.runFor(FAULTS);
      nemesis.heal();
      recover();
      checkHistory();
    } finally {
      cluster.close();
    }
  }

  private void recover() {
    long deadlineNanos = world.nowNanos() + RECOVERY.toNanos();
    CompletableFuture<Void> touched = workload.touchEveryKey();
    if (!world.tryUntil(touched::isDone, RECOVERY)) {
      throw new Violation(Check.RECOVERY, "some client still cannot write and read some key");
    }
    SimProcess prober = world.process("prober", Role.CLIENT);
    RangefenceClient probe =
        RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
            .loop(prober.loop())
            .network(prober)
            .copies(Copies.NONE)
            .build();
    for (Key key : workload.keys) {
      while (!cluster.servesHit(key)) {
        if (world.nowNanos() > deadlineNanos) {
          throw new Violation(Check.RECOVERY, "nobody serves hits on " + key);
        }
        probe.getAsync(key); // It may have been evicted since it was last read.
        world.runFor(Duration.ofMillis(10));
      }
    }
    workload.stop();
  }

  private void checkHistory() {
    for (Key key : workload.keys) {
      long startNanos = recorder.nanos();
      Stored stored = world.await(cluster.observer.call(() -> cluster.observerStore.read(key)));
      Versioned found =
          stored.value() == null
              ? Versioned.ABSENT
              : new Versioned(stored.value(), stored.version());
      recorder.audited(List.of(key), List.of(found), startNanos);
    }
    History history = recorder.history();
    for (var checker :
        List.of(
            new NothingLost(), new NothingStale(), new NothingLateOrTwice(), new NothingTorn())) {
      Verdict verdict = checker.check(history);
      if (!verdict.ok()) {
        throw new Violation(Check.HISTORY, verdict.name() + ": " + verdict.violations().getFirst());
      }
    }
  }
}
