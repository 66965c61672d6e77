package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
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
    assertThat(await(holder.list(later, Version.ABSENT, true)).leased()).isFalse();
    assertThat(lease("{t}" + "x".repeat(509))).isTrue();
    assertThat(lease("{t}" + "x".repeat(510))).isFalse();
  }

  @Test
  void aPageIsConfirmedOnlyIfItsKeysVersionsAndEndAreTheSame() {
    PageRequest one = new PageRequest(Prefix.of(GROUPS), null, 1);

    for (String changed : List.of("a", "b")) {
      Version version = committed(client.put(GROUPS + "a", "v"));
      List<Reply.ListedKey> rows = List.of(new Reply.ListedKey(Key.of(GROUPS + "a"), version));
      Version held =
          PageValue.digest(PageValue.of(one.prefix(), rows, false), RawClient.PAGE_SECRET);
      assertThat(await(holder.list(one, held, false)).text()).isEqualTo("unchanged");

      committed(client.put(GROUPS + changed, "v"));

      assertThat(await(holder.list(one, held, false)).text()).endsWith("a");
    }
  }

  @Test
  void aPageOutsideTheUsersPrefixesIsForbidden() {
    holder.restrictTo(GROUPS);
    PageRequest wider = new PageRequest(Prefix.of("{ada}"), Key.of(GROUPS), 10);

    assertThat(await(holder.list(wider, Version.ABSENT, true)).text()).isEqualTo("FORBIDDEN");
  }

  private boolean lease(String prefix) {
    PageRequest page = new PageRequest(Prefix.of(prefix), null, 10);
    return await(holder.list(page, Version.ABSENT, true)).leased();
  }

  private int[] recalled() {
    return holder.recalls.stream().flatMapToInt(it -> Arrays.stream(it.keyHashes())).toArray();
  }

  private static int hash(String prefix) {
    return Key.of(prefix).hashCode();
  }
}
