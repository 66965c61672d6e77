package dev.rangefence.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which a former primary outlives its standby's promotion. Either a cache server and a
 * client are cut off with it (H7), or the controllers are lost, and must choose a host (H9).
 */
public final class TwoHosts {
  private static final int ROUNDS = 2;
  private static final Duration ASKING = Duration.ofSeconds(1);
  private static final Duration RECOVERY = Duration.ofSeconds(90);

  private final DatabaseDisasters load;
  private final SimWorld world;
  private final RandomGenerator random;
  private final DatabaseCluster cluster;
  private final SimDatabase database;
  private boolean withoutMissing;
  private boolean recovered;

  private TwoHosts(SimWorld world, DatabaseCluster cluster) {
    this.load = new DatabaseDisasters(world, cluster);
    this.world = world;
    this.random = world.random();
    this.cluster = cluster;
    this.database = cluster.database;
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    return DatabaseDisasters.failureIn(
        seed, (world, cluster) -> new TwoHosts(world, cluster).play());
  }

  private void play() {
    load.awaitService();
    for (int round = 0; round < ROUNDS; round++) {
      load.run(random.nextInt(1000));
      if (random.nextBoolean()) {
        strandAServer();
      } else {
        loseTheControllers();
      }
      database.dropFormer();
      load.heal();
      load.awaitService();
    }
  }

  private void strandAServer() {
    String stranded = load.pick(cluster.caches);
    String client = "client-" + random.nextInt(1, 3);
    world.wires().hold(stranded, "controller-*");
    world.wires().hold("controller-*", stranded);
    cluster.caches.stream()
        .filter(cache -> !cache.equals(stranded))
        .forEach(cache -> world.wires().hold(cache, client));
    load.run(random.nextInt(1 << random.nextInt(6, 14)));
    database.keepAsFormer();
    database.stranded.add(stranded);
    load.onReplaced(database.failOver(0));
    load.run(random.nextInt(15_000));
  }

  /** Something must remember the lost commits: the cache servers, or else the former primary. */
  private void loseTheControllers() {
    cluster.wipeControllers();
    int lost = random.nextInt(4);
    if (random.nextInt(3) == 0) {
      load.onReplaced(database.rollBack(lost));
    } else {
      database.keepAsFormer();
      database.formerAnswers = random.nextBoolean();
      load.onReplaced(database.failOver(lost));
      cluster.caches.stream().filter(_ -> random.nextInt(4) > 0).forEach(cluster::kill);
    }
    load.run(random.nextInt(3000));
    load.heal();
    recover();
  }

  private void recover() {
    withoutMissing = false;
    recovered = false;
    long deadlineNanos = world.nowNanos() + RECOVERY.toNanos();
    AdminClient admin = cluster.admin.withTimeout(ASKING);
    CompletableFuture<?> command = completedFuture(null);
    while (!recovered) {
      if (world.nowNanos() > deadlineNanos) {
        throw new Violation(Check.RECOVERY, "the controllers are never rebuilt");
      } else if (command.isDone()) {
        command =
            (withoutMissing ? admin.recoverWithoutMissing() : admin.recover())
                .thenRun(() -> recovered = true)
                .exceptionallyCompose(failure -> heed(failure.toString()).thenAccept(_ -> {}));
      }
      load.run(200);
    }
  }

  /** The operator gives up nothing unless a refusal has offered that. */
  private CompletableFuture<?> heed(String advice) {
    if (advice.contains("accept-loss")) {
      return cluster.admin.loss().thenCompose(load::answer);
    } else if (advice.contains("--without-missing") && !withoutMissing && !load.mayBringBack()) {
      database.giveUpLosses();
      database.formerAnswers = false;
      withoutMissing = true;
    }
    return completedFuture(null);
  }
}
