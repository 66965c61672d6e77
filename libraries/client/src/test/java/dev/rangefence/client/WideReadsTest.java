package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads that take far more memory or steps than most. */
final class WideReadsTest {
  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;

  private List<Key> fill(String prefix, int count, String value) {
    List<Key> keys = IntStream.range(0, count).mapToObj(i -> Key.of(prefix + i)).toList();
    keys.forEach(key -> cluster.set(key, value));
    return keys;
  }

  private void assertTooLarge(CompletableFuture<?> read) {
    assertFails(read, Reason.TOO_LARGE);
  }

  private void assertFails(CompletableFuture<?> read, Reason why) {
    Throwable failure = world.await(read.handle((none, thrown) -> thrown));
    assertThat(failure).isNotNull();
    assertThat(((ReadException) Causes.unwrap(failure)).reason()).isEqualTo(why);
  }

  @Test
  void leasedCopiesAreHeldToTheLimitToo() {
    RangefenceClient client = cluster.client(it -> it.copies(Copies.BOTH).readMemoryBytes(1 << 20));
    List<Key> keys = fill("k", 11, "v".repeat(100_000));
    for (int round = 0; round < 3; round++) {
      keys.forEach(key -> world.await(client.getAsync(key)));
    }

    assertThat(client.getAllAsync(keys.subList(0, 10))).isCompleted();
    assertTooLarge(client.getAllAsync(keys));
    assertTooLarge(client.snapshotAsync(view -> view.getAllAsync(keys)));
  }

  @Test
  void listedKeysCountWithTheirPrefixesBeforeTheirValuesAreRead() {
    RangefenceClient client = cluster.client(it -> it.readMemoryBytes(1 << 20));
    String prefix = "{t}" + "p".repeat(4000);
    fill(prefix, 100, "v");
    ListCursor cursor = ListCursor.of(Prefix.of(prefix)).withValues();

    assertThat(world.await(client.listAsync(cursor)).values()).hasSize(100);
    List<ListCursor> three = List.of(cursor, cursor.limit(500), cursor.limit(600));
    assertTooLarge(client.snapshotAsync(view -> view.listPagesAsync(three)));
  }

  @Test
  void aPageThatIsAskedForAgainIsUnpackedAndCountedOnce() {
    RangefenceClient client = cluster.client(it -> it.readMemoryBytes(10_000));
    fill("{t}", 100, "v");
    List<ListCursor> same = Collections.nCopies(100, ListCursor.of(Prefix.of("{t}")).withValues());

    List<Listing> pages = world.await(client.snapshotAsync(view -> view.listAllAsync(same)));

    assertThat(pages.get(99).items()).hasSize(100).isSameAs(pages.get(0).items());
  }

  @Test
  void oneStepMayHaveThousandsOfKeysWithinTheLimitOnBytes() {
    RangefenceClient client = cluster.client(it -> it.readMemoryBytes(400_000));
    List<Key> keys = fill("k", 5000, "v".repeat(100));

    List<Versioned> most =
        world.await(client.snapshotAsync(view -> view.getAllAsync(keys.subList(0, 3000))));

    assertThat(most).isEqualTo(keys.stream().limit(3000).map(cluster::get).toList());
    assertTooLarge(client.snapshotAsync(view -> view.getAllAsync(keys)));
  }

  @Test
  void aStepDoesNotWaitForALaterOneThatIsStuck() {
    RangefenceClient client = cluster.client(it -> it.copies(Copies.NONE));
    List<Key> keys = fill("k", 3, "v");
    cluster.set(keys.get(2), "v".repeat(Request.Read.LARGE_BYTES));
    world.runFor(ofMillis(100));
    world.wires().holdAt("app", "a", sent -> sent instanceof Request.Read it && !it.smallOnly());

    CompletableFuture<Versioned> second =
        client.snapshotAsync(view -> keys.stream().map(view::getAsync).toList().get(1));
    world.runFor(ofMillis(10));

    assertThat(second).isCompletedWithValue(cluster.get(keys.get(1)));
  }

  @Test
  void theKeysOfAllSnapshotsCountTogetherUntilEachEnds() {
    RangefenceClient client = cluster.client(it -> it.readMemoryBytes(600_000));
    String prefix = "{t}" + "p".repeat(4000);
    fill(prefix, 100, "v");
    ListCursor cursor = ListCursor.of(Prefix.of(prefix)).withValues();
    CompletableFuture<?> endless =
        client.snapshotAsync(
            view -> view.listAsync(cursor).thenCompose(page -> new CompletableFuture<>()));
    world.runFor(ofMillis(100));

    assertFails(client.listAsync(cursor), Reason.OVERLOADED);

    assertFails(endless, Reason.TIMEOUT);
    assertThat(
            world
                .await(client.listAsync(cursor).thenCompose(first -> client.listAsync(cursor)))
                .values())
        .hasSize(100);
  }

  @Test
  void theValuesThatStepsHaveReadAheadOfTheirTurnsCountTogether() {
    RangefenceClient client = cluster.client(it -> it.copies(Copies.NONE).readMemoryBytes(15_000));
    Key large = fill("large", 1, "v".repeat(10_000)).get(0);
    List<CompletableFuture<?>> ahead = new ArrayList<>();
    for (int snapshot = 0; snapshot < 2; snapshot++) {
      CompletableFuture<?> unused =
          client.snapshotAsync(view -> {
            CompletableFuture<?> first = view.getAsync(Key.of("first"));
            ahead.add(view.getAsync(large));
            return first.thenCompose(found -> new CompletableFuture<>());
          });
      world.runFor(ofMillis(100));
    }

    assertThat(ahead.get(0)).isCompleted();
    assertFails(ahead.get(1), Reason.OVERLOADED);
  }

  @Test
  void aRequestKeepsNothingOfTheReadsThatItHasEnded() {
    RangefenceClient client = cluster.client(it -> it);
    fill("{t}", 3, "v");
    List<WeakReference<Listing>> earlier = new ArrayList<>();
    List<CompletableFuture<Long>> kept = new ArrayList<>();
    for (int caller = 0; caller < 8; caller++) {
      kept.add(
          client
              .listAsync(ListCursor.of(Prefix.of("{t}")))
              .thenApply(page -> {
                ManagementFactory.getMemoryMXBean().gc();
                long alive = earlier.stream().filter(other -> !other.refersTo(null)).count();
                earlier.add(new WeakReference<>(page));
                return alive;
              }));
    }

    assertThat(kept.stream().map(world::await)).containsOnly(0L);
    assertThat(cluster.heard(Request.ReadWithPages.class)).hasSize(1);
  }

  @Test
  void stepsThatBeginTogetherAreConfirmedTogether() {
    RangefenceClient client = cluster.client(it -> it.copies(Copies.NONE));
    List<Key> keys = fill("k", 200, "old");
    world.await(client.getAsync(keys.get(0)));
    world.runFor(ofMillis(100));

    CompletableFuture<List<Versioned>> read =
        client.snapshotAsync(view -> {
          var steps = keys.stream().map(view::getAsync).toList();
          return CompletableFuture.allOf(steps.toArray(new CompletableFuture<?>[0]))
              .thenApply(none -> steps.stream().map(CompletableFuture::join).toList());
        });
    world.after(1000, () -> cluster.set(keys.get(0), "new"));

    assertThat(world.await(read)).isEqualTo(keys.stream().map(cluster::get).toList());
    assertThat(client.stats().secondRounds()).isOne();
  }

  @Test
  void aSmallReadDoesNotWaitForMostOfAHugeSnapshot() {
    assertSmallReadOvertakes((view, keys) ->
        CompletableFuture.allOf(
            keys.stream().map(view::getAsync).toArray(CompletableFuture<?>[]::new)));
  }

  @Test
  @ExpectedToFail(
      value = "all the keys of one step join the line for their servers at once",
      withExceptions = AssertionError.class)
  void aSmallReadDoesNotWaitForMostOfOneHugeStep() {
    assertSmallReadOvertakes(Snapshot::getAllAsync);
  }

  private void assertSmallReadOvertakes(
      BiFunction<Snapshot, List<Key>, CompletableFuture<?>> reader) {
    RangefenceClient client = cluster.client(it -> it.copies(Copies.NONE));
    List<Key> keys = fill("k", 20_000, "v");
    world.runFor(ofMillis(100));
    CompletableFuture<?> huge = client.snapshotAsync(view -> reader.apply(view, keys));

    world.await(client.getAsync(Key.of("small")));

    assertThat(cluster.heard(Request.Read.class).mapToInt(read -> read.asks().size()).sum())
        .as("keys that were asked for first")
        .isLessThan(keys.size() / 2);
    world.await(huge);
  }

  @Test
  void aHugeSnapshotWhoseFirstKeyChangesMeanwhileIsStillOfOneInstant() {
    RangefenceClient client = cluster.client(it -> it.copies(Copies.NONE));
    List<Key> keys = fill("k", 20_000, "v");
    CompletableFuture<List<Versioned>> read =
        client.snapshotAsync(view -> {
          var steps = keys.stream().map(view::getAsync).toList();
          return CompletableFuture.allOf(steps.toArray(new CompletableFuture<?>[0]))
              .thenApply(none -> steps.stream().map(CompletableFuture::join).toList());
        });
    world.runUntil(() -> cluster.heard(Request.Read.class).count() > 20, ofMillis(900));
    cluster.set(keys.get(1), "new");
    cluster.set(keys.get(keys.size() - 1), "new");

    assertThat(world.await(read)).isEqualTo(keys.stream().map(cluster::get).toList());
  }

  @Test
  void aStepThatFailsLeavesThoseBeforeItTheirAnswers() {
    RangefenceClient client = cluster.client(it -> it.readMemoryBytes(100_000));
    List<Key> keys = fill("k", 4, "v");
    cluster.set(keys.get(2), "v".repeat(200_000));

    List<CompletableFuture<Versioned>> steps =
        world.await(
            client.snapshotAsync(view -> {
              var all = keys.stream().map(view::getAsync).toList();
              return all.get(3).handle((none, failure) -> all);
            }));

    assertThat(world.await(steps.get(1))).isEqualTo(cluster.get(keys.get(1)));
    assertTooLarge(steps.get(2));
    assertTooLarge(steps.get(3));
  }
}
