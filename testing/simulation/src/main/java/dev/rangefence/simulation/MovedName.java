package dev.rangefence.simulation;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.store.history.Sighting.Instance;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which the store's only name moves under load, while every open connection stays with
 * the former primary (H11). The leading controller may die meanwhile. The successor lacks the
 * commits since the move, and may lack earlier ones.
 */
public final class MovedName {
  private static final int WRITES = 40;

  private MovedName() {}

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    return DatabaseDisasters.failureIn(seed, MovedName::play);
  }

  private static void play(SimWorld world, DatabaseCluster cluster) {
    DatabaseDisasters load = new DatabaseDisasters(world, cluster);
    RangefenceClient client = cluster.newClient("revoker", Copies.NONE);
    load.awaitService();
    load.run(world.random().nextInt(500));

    Instance former = cluster.database.now();
    cluster.database.nameHasMoved = true;
    cluster.database.left = former.id();
    List<CompletableFuture<WriteOutcome>> late = new ArrayList<>();
    int deathAt = world.random().nextInt(3 * WRITES);
    for (int i = 0; i < WRITES; i++) {
      late.add(client.write(Key.of("late-" + i), Bytes.utf8("revoked"), Condition.always()));
      if (i == deathAt) {
        cluster.kill(load.pick(cluster.controllers));
      }
      load.run(world.random().nextInt(1 << world.random().nextInt(1, 10)));
    }
    load.run(10_000);
    if (late.stream().anyMatch(write -> write.getNow(null) instanceof WriteOutcome.Committed)) {
      throw new Violation(Check.NO_SILENT_LOSS, "a former primary's commit was acknowledged");
    }

    int since = (int) former.level().commitsBehind(cluster.database.now().level());
    load.onReplaced(cluster.database.failOver(since + world.random().nextInt(2) * 8));
    load.run(500);
    cluster.database.nameHasMoved = false;
    load.heal();
    load.awaitService();
  }
}
