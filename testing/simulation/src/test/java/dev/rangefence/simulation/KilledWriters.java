package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.rangefence.client.Batch;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed of rule C14. In each round a new client sends grants of an absent key, directly or
 * through a relay, and is killed while they are on their way. Another client then revokes, and the
 * grants arrive before, beside or after that. The revocation must stand.
 */
public final class KilledWriters extends WriteStory {
  private static final int ROUNDS = 16;
  private static final Key KEY = Key.of("{doc}alice");
  private static final Key NEIGHBOUR = Key.of("{doc}bob");
  private static final Bytes GRANT = Bytes.utf8("editor");

  private final RandomGenerator random = world.random();

  private KilledWriters(long seed) {
    super(seed);
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) throws IOException {
    KilledWriters story = new KilledWriters(seed);
    story.start();
    try {
      for (int round = 0; round < ROUNDS; round++) {
        if (story.isUndone("doomed-" + round)) {
          return "a killed client's grant undid a revocation in round " + round;
        }
      }
      return null;
    } finally {
      story.end();
    }
  }

  private boolean isUndone(String name) {
    String owner = pick(cluster.caches);
    move(KEY, owner);
    world.await(other.deleteAsync(KEY));
    boolean relayed = random.nextInt(4) == 0;
    if (relayed) {
      world.wires().hold(name, owner);
    }
    RangefenceClient doomed = client(name);
    world.await(doomed.putAsync(NEIGHBOUR, GRANT));
    Condition unchanged = Condition.ifVersion(world.await(doomed.getAsync(KEY)).version());
    world.wires().holdAt(relayed ? "cache-*" : name, owner, Request.Write.class::isInstance);
    for (int i = random.nextInt(3); i >= 0; i--) {
      grant(doomed, unchanged);
    }
    world.runFor(ofMillis(5));
    cluster.process(name).pause();
    if (random.nextBoolean()) {
      world.wires().hangUp(name, owner);
    }

    boolean beside = random.nextInt(3) == 0;
    if (beside) {
      world.wires().hold(owner, "storage-*"); // So the grants queue behind the revocation.
      other.putAsync(KEY, Bytes.EMPTY);
    }
    CompletableFuture<WriteOutcome> revocation = revoke();
    if (beside) {
      world.runFor(ofMillis(5));
      world.wires().releaseTraps();
      world.runFor(ofMillis(5));
    } else {
      world.await(revocation);
    }
    world.wires().heal();
    WriteOutcome outcome = world.await(revocation);
    if (outcome instanceof WriteOutcome.Refused || outcome instanceof WriteOutcome.Unknown) {
      throw new AssertionError("a killed client kept a revocation out: " + outcome);
    }
    world.runFor(ofSeconds(1));
    Versioned now = world.await(app.getAsync(KEY));
    return now.found() && now.value().equals(GRANT);
  }

  private void grant(RangefenceClient client, Condition unchanged) {
    switch (random.nextInt(4)) {
      case 0 -> client.putAsync(KEY, GRANT);
      case 1 -> client.write(KEY, GRANT, Condition.ifAbsent());
      case 2 -> client.write(KEY, GRANT, unchanged);
      default -> client.write(new Batch().put(NEIGHBOUR, GRANT).put(KEY, GRANT));
    }
  }

  private CompletableFuture<WriteOutcome> revoke() {
    return switch (random.nextInt(3)) {
      case 0 -> other.write(KEY, Bytes.utf8("none"), Condition.always());
      case 1 -> other.write(KEY, Bytes.utf8("none"), Condition.ifPresent());
      default -> other.write(KEY, null, Condition.always());
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
