package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.keys.PausedReader;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Condition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** C9. */
final class AbsentKeysTest extends Story {
  private int readsBefore;

  @Test
  void onceTheKeysAreListedOnlyThoseThatExistAreReadFromStorage() {
    IntStream.range(0, 3000).forEach(i -> seed("{one slice}" + i, "v"));
    list(client);

    assertThat(
            IntStream.range(0, 6000).filter(i -> await(client.get("{one slice}" + i)).equals("v")))
        .hasSize(3000);
    committed(client.put("new", "v", Condition.IF_ABSENT));

    assertThat(storage.reads() - readsBefore).isEqualTo(3000);
  }

  @Test
  void nothingIsListedWhileEveryReadFindsItsKey() {
    seed("k", "v");
    await(client.get("k"));
    world.runFor(Duration.ofSeconds(5));

    assertThat(a.cache().count(Count.KEYS_LISTED)).isZero();
  }

  @Test
  void aKeyWhoseCreationIsInDoubtIsNotRuledOut() {
    list(client);
    storage.holdWrites();
    client.put("k", "v");
    settle();
    storage.setDown(true);
    world.runFor(Duration.ofMillis(100));

    storage.releaseWrites();
    storage.setDown(false);

    assertThat(await(client.get("k"))).isEqualTo("v");
  }

  @Test
  void aKeyThatIsCreatedBehindTheListingIsNotRuledOut() {
    storage.holdWrites();
    CompletableFuture<CacheMessage> write =
        client.put("k", "x".repeat(9 << 20)); // Too large to cache.
    list(client);

    storage.releaseWrites();
    committed(write);

    assertThat(await(client.get("k")).length()).isEqualTo(9 << 20);
  }

  @Test
  void aListSaysNothingInALaterTenureOrUnderALapsedLease() {
    list(client);
    a.owner().setLeaseLeft(Duration.ZERO);
    grant(b);
    committed(clientOf(b).put("k", "v"));
    assertThat(await(clientOf(a).get("k"))).isEqualTo("v");

    a.owner().setLeaseLeft(Duration.ofSeconds(5));
    a.stores().scans.shut();
    move(b, a);

    assertThat(await(clientOf(a).get("k"))).isEqualTo("v");
  }

  @Test
  void aLeaseOnAKeyThatWasRuledOutIsRecalledByItsCreation() {
    list(client);
    RawClient holder = clientOf(a);
    assertThat(await(holder.lease("k"))).isTrue();

    committed(client.put("k", "v"));

    assertThat(holder.recalls).hasSize(1);
    assertThat(storage.reads()).isEqualTo(readsBefore);
  }

  @Test
  void aSetThatOutgrowsItsBudgetWhileItIsListedNeverRulesAnythingOut() {
    List<Key> keys = IntStream.range(0, 7000).mapToObj(i -> Key.of("{one slice}" + i)).toList();
    keys.forEach(key -> seed(key.toUtf8(), "v"));
    Node small = node("small", new CacheSettings(2 << 20, 2, 0));
    move(a, small);
    PausedReader reader = new PausedReader(small.cache().shared(), keys.getFirst().position());

    list(clientOf(small));

    assertThat(reader.sets()).isOne();
    assertThat(small.cache().count(Count.KEYS_LISTED)).isGreaterThanOrEqualTo(7000);
    assertThat(keys.stream().filter(reader::rulesOut).count()).isZero();
  }

  @Test
  void aServerWithHeapToSpareKnowsAKeyForEveryHundredBytesOfItsMemory() {
    IntStream.range(0, 40_000).forEach(i -> seed("{one slice}" + i, "v"));
    Node small = node("small", new CacheSettings(4 << 20, 2, 0, 1L << 30));
    move(a, small);
    RawClient reader = clientOf(small);
    list(reader);

    IntStream.range(0, 100).forEach(i -> await(reader.get("{one slice}never written" + i)));

    assertThat(storage.reads()).isEqualTo(readsBefore);
  }

  private void list(RawClient reader) {
    IntStream.range(0, 10).forEach(i -> await(reader.get("not found, on each of the loops " + i)));
    world.runFor(Duration.ofSeconds(2));
    readsBefore = storage.reads();
  }

  /** Its bound is below the new guard, so no write that rested on it could go ahead. */
  @Test
  void aLeasedAbsenceIsRecalledWhenItsRangeGetsAFreshToken() {
    assertThat(await(client.lease("nobody"))).isTrue();

    freshToken(a);
    settle();

    assertThat(client.recalls).hasSize(1);
  }
}
