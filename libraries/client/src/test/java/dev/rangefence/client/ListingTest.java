package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ListingTest {
  private static final Prefix PREFIX = Prefix.of("{t}/");
  private static final Key A = Key.of("{t}/a");
  private static final Key M = Key.of("{t}/m");
  private static final Key Z = Key.of("{t}/z");
  private static final Key FLAG = Key.of("flag");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));
  private int runs;

  @Test
  void aPageIsAskedOfTheNewOwnerAfterAMove() {
    cluster.set(A, "v");
    world.wires().hold("app", "a");
    CompletableFuture<Listing> page = client.listAsync(PREFIX);
    world.runFor(ofMillis(5));
    cluster.moveAllTo("b");
    world.wires().heal();

    assertThat(world.await(page).keys()).containsExactly(A);
    assertThat(cluster.heard(Request.ListKeys.class).map(Request.ListKeys::mapEpoch))
        .containsExactly(1L, 2L);
  }

  @Test
  void aBackupListsForAnOwnerThatIsSilentOrCutOffFromStorage() {
    cluster.set(A, "v");
    cluster.refusing.put("a", Refusal.UNAVAILABLE);
    assertThat(world.await(client.listAsync(PREFIX)).keys()).containsExactly(A);

    cluster.process("a").pause();
    assertThat(world.await(client.listAsync(PREFIX)).keys()).containsExactly(A);
    assertThat(cluster.heard(Request.ListKeys.class).filter(Request.ListKeys::backup)).hasSize(2);
  }

  @Test
  void aRenameBetweenTwoPagesIsNeverSeenAsBothNames() {
    cluster.set(A, "v");
    cluster.set(M, "v");

    List<Key> seen =
        snapshot(view ->
            view.listAsync(ListCursor.of(PREFIX).limit(1))
                .thenCompose(first -> {
                  inFirstRun(() -> {
                    cluster.delete(A);
                    cluster.set(Z, "v");
                  });
                  return view.listAsync(first.next().orElseThrow().limit(10))
                      .thenApply(rest ->
                          Stream.concat(first.keys().stream(), rest.keys().stream()).toList());
                }));

    assertThat(seen).containsExactly(M, Z);
    assertThat(runs).isEqualTo(2);
  }

  @Test
  void aPageThatIsTheSameAgainSaysNothingOfTheTimeBetween() {
    // The flag is up only while A exists, so an empty page and a raised flag never go together.
    String seen =
        snapshot(view ->
            view.listAsync(PREFIX)
                .thenCompose(page -> {
                  inFirstRun(() -> {
                    cluster.set(A, "v");
                    cluster.set(FLAG, "up");
                    afterTheNextRead(() -> {
                      cluster.delete(FLAG);
                      cluster.delete(A);
                    });
                  });
                  return view.getAsync(FLAG).thenApply(flag -> page.keys() + " " + flag.found());
                }));

    assertThat(seen).isEqualTo("[] false");
  }

  @Test
  void pagesAndKeysThatAreOldEnoughAreAskedForOnce() {
    cluster.set(A, "v");
    world.runFor(ofMillis(100));

    List<Versioned> values =
        snapshot(view -> view.listAsync(PREFIX).thenCompose(page -> view.getAllAsync(page.keys())));

    assertThat(values).containsExactly(cluster.get(A));
    assertThat(cluster.heard(Request.ListKeys.class)).hasSize(1);
    assertThat(client.stats().secondRounds()).isZero();
  }

  private <T> T snapshot(Function<Snapshot, CompletableFuture<T>> reader) {
    return world.await(
        client.snapshotAsync(view -> {
          runs++;
          return reader.apply(view);
        }));
  }

  private void inFirstRun(Runnable change) {
    if (runs == 1) {
      change.run();
    }
  }

  private void afterTheNextRead(Runnable change) {
    if (cluster.heard(Request.Read.class).findAny().isPresent()) {
      change.run();
    } else {
      cluster.app.loop().schedule(1000, () -> afterTheNextRead(change));
    }
  }
}
