package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HandoverTest extends Story {
  private static final String VALUE = "x".repeat(1000);

  @Test
  void aRangeArrivesWarmWhetherItsCopyEndsBeforeTheMoveOrAfter() {
    String[] keys = fill(600);
    await(client.get("none"));

    prefetch(a, b);
    move(a, b);
    world.runFor(Duration.ofSeconds(1));

    RawClient ofB = clientOf(b);
    assertThat(ofB.getAll(keys).stream().map(this::await)).containsOnly(VALUE);
    assertThat(await(ofB.get("none"))).isEqualTo("absent");
    assertThat(b.cache().count(Count.STORAGE_READS)).isZero();
    assertThat(b.cache().count(Count.HANDOVER_CHECKS)).isZero();
  }

  @Test
  void storageIsAskedOnlyAboutWhatChangedBehindTheCopy() {
    String[] keys = fill(300);
    prefetch(a, b);
    world.runFor(Duration.ofMillis(100));
    committed(client.put(keys[7], "new"));
    move(a, b);
    world.runFor(Duration.ofSeconds(1));

    assertThat(b.cache().count(Count.HANDOVER_ADOPTED)).isEqualTo(299);
    assertThat(b.cache().count(Count.HANDOVER_CHECKS)).isEqualTo(1);
    assertThat(await(clientOf(b).get(keys[7]))).isEqualTo("new");
  }

  @Test
  void theSetOfExistingKeysMovesAlongWithNoScanOfStorage() {
    seed("uncached", "v");
    await(client.get("none"));
    world.runFor(Duration.ofSeconds(1));
    prefetch(a, b);
    settle();
    committed(client.put("late", "v"));
    move(a, b);

    RawClient ofB = clientOf(b);
    assertThat(await(ofB.get("never asked for"))).isEqualTo("absent");
    assertThat(b.cache().count(Count.STORAGE_READS)).isZero();
    assertThat(ofB.getAll("uncached", "late").stream().map(this::await)).containsOnly("v");
    assertThat(b.cache().count(Count.KEYS_LISTED)).isZero();
  }

  @Test
  void afterAnUncleanEndStorageChecksEveryHint() {
    fill(300);
    prefetch(a, b);
    world.runFor(Duration.ofMillis(100));
    a.owner().endTenure();
    grant(b);
    world.runFor(Duration.ofSeconds(1));

    assertThat(b.cache().count(Count.HANDOVER_ADOPTED)).isZero();
    assertThat(b.cache().count(Count.HANDOVER_CHECKS)).isEqualTo(300);
  }

  @Test
  void aCopyIsNotTrustedIfAnotherOwnerCameBetween() {
    Node c = node("c", 0);
    committed(client.put("k", "old"));
    prefetch(a, b);
    settle();
    move(a, c);
    committed(clientOf(c).put("k", "new"));
    move(c, b);
    assertThat(await(clientOf(b).get("k"))).isEqualTo("new");
  }

  @Test
  void aLatePageDoesNotUndoAWriteOfTheNewOwner() {
    committed(client.put("k", "old"));
    world.wires().hold("a", "b");
    prefetch(a, b);
    move(a, b);
    RawClient ofB = clientOf(b);
    committed(ofB.put("k", "new"));
    b.cache().shared().entries().partition(partitionOf(b, "k")).remove(Key.of("k"));
    world.wires().heal();
    settle();
    assertThat(await(ofB.get("k"))).isEqualTo("new");
  }

  private static int partitionOf(Node node, String key) {
    return node.cache().shared().entries().partitionOf(Key.of(key).position());
  }

  @Test
  void aCopyThatOutrunsStoragesChecksIsStillCheckedWhole() {
    Node roomy = node("c", 16 << 20);
    String[] keys = IntStream.range(0, 40_000).mapToObj(i -> "{t}" + i).toArray(String[]::new);
    for (int first = 0; first < keys.length; first += 1000) {
      Draft draft = new Draft();
      IntStream.range(first, first + 1000).forEach(i -> draft.put(keys[i], "v"));
      committed(client.write(draft.done()));
    }
    move(a, roomy);
    Runnable letChecksReturn = roomy.stores().reads.shut();
    prefetch(a, roomy);
    world.runFor(Duration.ofSeconds(1));

    letChecksReturn.run();
    world.runFor(Duration.ofSeconds(1));

    assertThat(roomy.cache().count(Count.HANDOVER_CHECKS)).isEqualTo(keys.length);
  }

  @Test
  void whatWasWrittenAfterTheCopyIsNotServedFromIt() {
    committed(client.put("changed", "old"));
    committed(client.put("deleted", "old"));
    await(client.get("created"));
    prefetch(a, b);
    settle();
    committed(client.put("changed", "new"));
    committed(client.put("deleted", null));
    committed(client.put("created", "new"));

    move(a, b);

    assertThat(clientOf(b).getAll("changed", "deleted", "created").stream().map(this::await))
        .containsExactly("new", "absent", "new");
  }

  @Test
  void aHintIsNotTrustedOnACheckThatAWriteOverlapped() {
    committed(client.put("k", "old"));
    prefetch(a, b);
    settle();
    Runnable letCheckReturn = b.stores().reads.shut();
    a.owner().endTenure();
    grant(b);
    b.stores().reads.bypass();
    RawClient ofB = clientOf(b);
    committed(ofB.put("k", "new"));

    letCheckReturn.run();
    prefetch(a, b); // A still has the old value, and offers it again.
    settle();

    assertThat(await(ofB.get("k"))).isEqualTo("new");
  }

  @Test
  void aSmallBudgetIsSpentOnTheEntriesThatAreRead() {
    Node frugal = node("c", 100_000);
    fill(1000);
    String[] hot = IntStream.range(0, 50).mapToObj(i -> "k" + i).toArray(String[]::new);
    client.getAll(hot).forEach(this::await);

    prefetch(a, frugal);
    move(a, frugal);
    world.runFor(Duration.ofSeconds(1));

    clientOf(frugal).getAll(hot).forEach(this::await);
    assertThat(frugal.cache().count(Count.STORAGE_READS)).isZero();
    assertThat(frugal.cache().count(Count.HANDOVER_BYTES)).isLessThan(250_000);
  }

  @Test
  void aSilentDonorDoesNotHoldUpTheMoveAndWhatItKeptIsFreedLater() {
    fill(100);
    world.wires().hold("a", "b");

    CompletableFuture<Void> copied = startCopy(Interval.ALL, a, b);
    move(a, b);

    assertThat(await(clientOf(b).get("k1"))).isEqualTo(VALUE);
    assertThat(copied).as("neither the move nor the read has waited for it").isNotDone();
    world.runFor(Duration.ofSeconds(1));
    assertThat(copied).isDone();
    world.runFor(Duration.ofSeconds(11));
    assertThat(a.cache().stats().entries()).isZero();
  }

  @Test
  void aStoppingServerKeepsARangeWhoseCopyWaitsLongForItsTurn() {
    fill(100);
    await(a.cache().leave());
    move(a, b);
    world.runFor(Duration.ofSeconds(40));

    await(startCopy(Interval.ALL, a, b));

    assertThat(b.cache().stats().entries()).isEqualTo(100);
  }

  @Test
  void aMoveThatWaitsForItsCopyFindsEveryEntryThere() {
    fill(600);

    Interval.ALL.divide(16).stream()
        .map(range -> startCopy(range, a, b))
        .toList()
        .forEach(this::await);

    assertThat(b.cache().stats().entries()).isEqualTo(600);
  }

  @Test
  void aRangeThatLeftTwiceIsPurgedTwiceInOneTurn() {
    fill(1);
    move(a, b);
    Interval narrow = Interval.at(Key.of("k0").position());

    a.cache().shards().purge(narrow);
    a.cache().shards().purge(narrow);
    settle();

    assertThat(a.cache().stats().entries()).isZero();
  }

  private String[] fill(int count) {
    String[] keys = IntStream.range(0, count).mapToObj(i -> "k" + i).toArray(String[]::new);
    for (String key : keys) {
      committed(client.put(key, VALUE));
    }
    return keys;
  }

  /** Like an operator's move, it does not wait for the copy's end. */
  private void prefetch(Node from, Node to) {
    startCopy(Interval.ALL, from, to);
  }

  private CompletableFuture<Void> startCopy(Interval range, Node from, Node to) {
    CompletableFuture<Void> copied = new CompletableFuture<>();
    to.owner().dataPath().prefetch(range, from.identity(), () -> copied.complete(null));
    return copied;
  }
}
