package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.PageCopy;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The owner's half of R7. */
final class ListingLeasesTest extends Story {
  private static final String GROUPS = "{ada}/group/";

  private final RawClient holder = clientOf(a);

  @Test
  void aWriteWaitsForTheRecallOfEachPrefixOfItsKeysAndOfNoOther() {
    List.of("{ada}", GROUPS, GROUPS + "x", GROUPS + "y", "{ada}/role/", "{bob}/group/")
        .forEach(prefix -> assertThat(lease(prefix)).isTrue());
    holder.acknowledges = false;

    CompletableFuture<CacheMessage> write =
        client.write(new Draft().put(GROUPS + "x", "v").put(GROUPS + "z", "v").done());
    settle();

    assertThat(recalled()).containsOnly(hash("{ada}"), hash(GROUPS), hash(GROUPS + "x"));
    assertThat(stored(GROUPS + "x")).isEqualTo("absent");
    holder.call(new Request.Recalled(Long.MAX_VALUE));
    settle();
    assertThat(write).isDone();
  }

  @Test
  void aSecondWriteAlsoWaitsForAHolderThatHasNotAcknowledged() {
    assertThat(lease(GROUPS)).isTrue();
    holder.acknowledges = false;
    client.put(GROUPS + "x", "v");
    settle();

    CompletableFuture<CacheMessage> second = client.put(GROUPS + "y", "v");
    world.runFor(Duration.ofMillis(400));
    assertThat(second).isNotDone();

    world.runFor(Duration.ofMillis(120));
    assertThat(second).isDone();
  }

  @Test
  void nobodyGetsALeaseWhileAWriteUnderThePrefixWaitsToBeSent() {
    RawClient slow = clientOf(a);
    assertThat(await(slow.lease(GROUPS + "x"))).isTrue();
    slow.acknowledges = false;
    CompletableFuture<CacheMessage> write = client.put(GROUPS + "x", "v");
    settle();

    assertThat(lease(GROUPS)).isFalse();
    assertThat(lease("{ada}/role/")).isTrue();

    committed(write);
    assertThat(lease(GROUPS)).isTrue();
  }

  @Test
  void aMoveRecallsItAndGrantsNoOther() {
    assertThat(lease(GROUPS)).isTrue();

    await(a.owner().beginRelease());

    assertThat(recalled()).containsExactly(hash(GROUPS));
    assertThat(lease(GROUPS)).isFalse();
  }

  @Test
  void aWithdrawnPrefixEndsItBeforeItIsExtended() {
    holder.restrictTo("{ada}", "{bob}");
    assertThat(lease(GROUPS)).isTrue();

    holder.restrictTo("{bob}");

    assertThat(((Reply.Pong) await(holder.call(new Request.Ping()))).leaseNanos()).isZero();
    settle();
    assertThat(recalled()).containsExactly(hash(GROUPS));
  }

  @Test
  void laterPagesAndVeryLongPrefixesAreNotLeased() {
    PageRequest later = new PageRequest(Prefix.of(GROUPS), Key.of(GROUPS + "m"), 10);
    list(later, null);

    assertThat(list(later, new PageCopy.Ask(0, true)).copy().leased()).isFalse();
    assertThat(lease("{t}" + "x".repeat(ReadLeases.MAX_PREFIX_BYTES - 3))).isTrue();
    assertThat(lease("{t}" + "x".repeat(ReadLeases.MAX_PREFIX_BYTES - 2))).isFalse();
  }

  @Test
  void aPageIsConfirmedOnlyIfItsKeysVersionsAndEndAreTheSame() {
    PageRequest one = new PageRequest(Prefix.of(GROUPS), null, 1);
    committed(client.put(GROUPS + "a", "v"));

    for (String key : List.of("a", "b")) {
      Reply.Listed before = list(one, null);
      assertThat(before.copy()).as("for a client that did not ask").isNull();
      PageCopy.Ask held =
          new PageCopy.Ask(Reply.Listed.digest(before.keys(), before.more()), false);
      Reply.Listed confirmed = list(one, held);
      assertThat(confirmed.copy().unchanged()).isTrue();
      assertThat(confirmed.keys()).isEmpty();

      committed(client.put(GROUPS + key, "v"));

      assertThat(list(one, held).copy().unchanged()).isFalse();
    }
  }

  private boolean lease(String prefix) {
    PageRequest page = new PageRequest(Prefix.of(prefix), null, 10);
    list(page, null);
    return list(page, new PageCopy.Ask(0, true)).copy().leased();
  }

  private Reply.Listed list(PageRequest page, PageCopy.Ask ask) {
    return (Reply.Listed)
        await(holder.call(new Request.ListKeys(epoch(), false, false, page, null, ask)));
  }

  private int[] recalled() {
    return holder.recalls.stream().flatMapToInt(it -> Arrays.stream(it.keyHashes())).toArray();
  }

  private static int hash(String prefix) {
    return Key.of(prefix).hashCode();
  }
}
