package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReadLeasesTest extends Story {
  private static final Duration TERM = Duration.ofNanos(ReadLeaseHolder.TERM_NANOS);

  private final RawClient holder = clientOf(a);

  @Test
  void aWriteRecallsTheLeaseAndGoesAheadOnTheAcknowledgement() {
    assertThat(await(holder.lease("k"))).as("not-found is leased too, after a miss").isTrue();
    assertThat(holder.lastLeaseNanos).isBetween(1L, ReadLeaseHolder.TERM_NANOS - 1);

    CompletableFuture<CacheMessage> write = client.put("k", "v");
    settle();

    assertThat(write).isDone();
    assertThat(holder.recalls)
        .singleElement()
        .satisfies(
            recall -> assertThat(recall.keyHashes()).containsExactly(Key.of("k").hashCode()));
    assertThat(a.cache().stats().readLeases()).isZero();
    assertThat(await(holder.lease("k"))).isTrue();
  }

  @Test
  void aHolderThatPingsButNeverAcknowledgesDelaysAWriteByOneTermAndThenGetsNoLeases() {
    committed(client.put("k", "old"));
    await(holder.lease("k"));
    holder.acknowledges = false;
    CompletableFuture<CacheMessage> write = client.put("k", "new");

    for (int i = 0; i < 4; i++) {
      world.runFor(TERM.dividedBy(5));
      await(holder.call(new Request.Ping()));
    }
    assertThat(stored("k")).isEqualTo("old");
    assertThat(await(client.get("k"))).as("hits go on").isEqualTo("old");
    assertThat(await(clientOf(a).lease("k"))).as("but no new leases").isFalse();

    world.runFor(TERM.dividedBy(4));
    assertThat(write).isDone();
    assertThat(await(holder.lease("other"))).isFalse();
    world.runFor(Duration.ofSeconds(11));
    assertThat(await(holder.lease("other"))).isTrue();
  }

  @Test
  void aHolderThatSaysFarewellHoldsUpNoWrite() {
    await(holder.lease("k"));
    await(holder.lease("other"));
    holder.acknowledges = false;
    CompletableFuture<CacheMessage> waiting = client.put("k", "v");
    settle();
    assertThat(waiting).isNotDone();

    holder.call(new Request.Farewell());
    settle();
    CompletableFuture<CacheMessage> later = client.put("other", "v");
    settle();

    assertThat(waiting).isDone();
    assertThat(later).isDone();
  }

  @Test
  void aClosedLinkIsWaitedOutBecauseItsClientMayNotKnow() {
    await(holder.lease("k"));
    holder.close();
    settle();

    CompletableFuture<CacheMessage> write = client.put("k", "v");
    world.runFor(TERM.multipliedBy(9).dividedBy(10));

    assertThat(stored("k")).isEqualTo("absent");
    committed(write);
  }

  @Test
  void aLeaseOutlivesItsEvictedEntry() {
    await(holder.lease("k"));
    a.cache()
        .shared()
        .entries()
        .partition(a.cache().shared().entries().partitionOf(Key.of("k").position()))
        .remove(Key.of("k"));

    committed(client.put("k", "v"));

    assertThat(holder.recalls).hasSize(1);
  }

  @Test
  void aMissThatAWriteOvertookIsAnsweredWithoutALease() {
    seed("k", "old");
    Runnable letReadReturn = a.stores().reads.shut();
    CompletableFuture<Boolean> leased = holder.lease("k");
    settle();
    committed(client.put("k", "new"));

    letReadReturn.run();

    assertThat(await(leased)).isFalse();
  }

  @Test
  void aReleaseStopsGrantsAndWaitsForItsRecalls() {
    await(holder.lease("k"));
    await(holder.get("other"));
    world.wires().hold("a", holder.process.name());

    CompletableFuture<Void> recalled = a.owner().beginRelease();
    assertThat(await(client.lease("other"))).isFalse();
    assertThat(recalled).isNotDone();

    world.wires().heal();
    settle();
    assertThat(recalled).isDone();
  }

  @Test
  void aMoveRecallsTheLeasesOfItsOwnRangeAndNotItsNeighbours() {
    await(holder.lease("k"));
    long position = Key.of("k").position();
    ReadLeases leases = a.cache().shared().leases();

    await(leases.recall(new Interval(Long.MIN_VALUE, position - (1L << 32))));
    await(leases.recall(new Interval(position + (1L << 32), Long.MAX_VALUE)));
    assertThat(holder.recalls).isEmpty();

    await(leases.recall(new Interval(position, position)));
    assertThat(holder.recalls).hasSize(1);
  }

  @Test
  void aTenureThatEndsWithNoReleaseRecallsItsKeysBeforeAnyExtension() {
    await(holder.lease("k"));

    a.owner().endTenure();

    assertThat(((Reply.Pong) await(holder.call(new Request.Ping()))).leaseNanos()).isPositive();
    assertThat(holder.recalls)
        .singleElement()
        .satisfies(recall -> assertThat(recall.keyHashes()).contains(Key.of("k").hashCode()));
  }

  @Test
  void aClientThatHasLostItsRightToReadCannotKeepItsLeasesAliveByPinging() {
    await(holder.lease("k"));
    assertThat(((Reply.Pong) await(holder.call(new Request.Ping()))).leaseNanos()).isPositive();

    holder.process.appearAs(new Peer("simulated", "removed", Role.CLIENT, Set.of()));

    assertThat(((Reply.Pong) await(holder.call(new Request.Ping()))).leaseNanos()).isZero();
  }

  @Test
  void noLeaseReachesBeyondTheOwnersOwn() {
    a.owner().setLeaseLeft(Duration.ofMillis(100));
    await(holder.lease("k"));
    assertThat(Duration.ofNanos(holder.lastLeaseNanos))
        .isPositive()
        .isLessThan(Duration.ofMillis(100));

    a.owner().setLeaseLeft(Duration.ZERO);
    await(holder.get("k"));
    assertThat(holder.lastLeaseNanos).isZero();
  }

  @Test
  void theOldestLeasesAreRecalledWhenTheTableIsFullAndAllOnceTheLinkHasGone() {
    long room =
        new CacheSettings(a.cache().stats().memoryLimitBytes(), 2, 0).leaseTableBytes()
            / ReadLeases.HEAP_BYTES_PER_LEASE;
    for (int query = 0; query < room / 1000 + 3; query++) {
      String prefix = query + "x";
      List<RawClient.Ask> asks =
          IntStream.range(0, 1000)
              .mapToObj(i -> new RawClient.Ask(Key.of(prefix + i), Version.ABSENT, true))
              .toList();
      holder.read(false, asks).forEach(this::await);
    }
    settle();
    assertThat(a.cache().stats().readLeases()).isBetween(room * 9 / 10, room);
    assertThat(holder.recalls.getFirst().keyHashes()[0])
        .isIn(IntStream.range(0, 1000).mapToObj(i -> Key.of("0x" + i).hashCode()).toList());

    holder.close();
    world.runFor(Duration.ofSeconds(2));
    assertThat(a.cache().stats().readLeases()).isZero();
  }

  @Test
  void aLinkThatStaysQuietLosesItsLeasesAndHearsOfItBeforeAnyReply() {
    await(holder.lease("k"));
    world.runFor(Duration.ofSeconds(29));
    assertThat(a.cache().stats().readLeases()).isOne();

    world.runFor(Duration.ofSeconds(3));
    assertThat(a.cache().stats().readLeases()).isZero();
    await(holder.lease("other"));
    assertThat(holder.recalls).hasSize(1);
  }

  @Test
  void aLapsedLeaseHoldsUpNoWriteAndIsRecalledAheadOfTheNextReply() {
    await(holder.lease("k"));
    await(holder.lease("other"));
    world.runFor(TERM);
    CompletableFuture<CacheMessage> write = client.put("k", "v");
    settle();
    assertThat(write).isDone();
    assertThat(holder.recalls).isEmpty();

    List<Reply.Recall> ahead =
        await(holder.call(new Request.Ping()).thenApply(_ -> List.copyOf(holder.recalls)));

    assertThat(ahead)
        .singleElement()
        .satisfies(recall -> {
          assertThat(recall.keyHashes()).containsExactly(Key.of("k").hashCode());
          assertThat(recall.isAwaited()).isFalse();
        });
    assertThat(a.cache().stats().readLeases()).isOne();
  }

  @Test
  void anOwnerThatHearsAllAcknowledgementsLateBarsOnlyAFewHolders() {
    List<RawClient> holders = Stream.generate(() -> clientOf(a)).limit(40).toList();
    holders.forEach(each -> await(each.lease("k")));
    holders.forEach(each -> world.wires().hold(each.process.name(), "a"));
    CompletableFuture<CacheMessage> write = client.put("k", "v");
    world.runFor(Duration.ofMillis(200));
    world.wires().heal();
    committed(write);

    assertThat(holders).filteredOn(each -> !await(each.lease("other"))).hasSize(40 / 8);
  }

  @Test
  void aSettledKeyThatManySeekIsLeasedUnaskedToLinksThatTakeLeases() {
    RawClient crowd = clientOf(a);
    crowd.takesLeases = true;
    holder.takesLeases = true;
    committed(client.put("k", "v"));
    seek(crowd, "k");
    assertThat(isLeasedUnasked(holder, "k")).as("just written").isFalse();

    world.runFor(Duration.ofSeconds(1));
    assertThat(isLeasedUnasked(holder, "k")).as("no longer sought").isFalse();

    seek(crowd, "k");
    assertThat(isLeasedUnasked(client, "k")).as("takes no leases").isFalse();
    assertThat(isLeasedUnasked(holder, "k")).isTrue();
    committed(client.put("k", "w"));
    assertThat(holder.recalls).hasSize(1);
  }

  @Test
  void aSoughtKeyThatIsBeingRewrittenIsNotLeasedUnaskedUntilAVersionLasts() {
    RawClient crowd = clientOf(a);
    crowd.takesLeases = true;
    committed(client.put("k", "v"));
    world.runFor(Duration.ofMillis(200));
    seek(crowd, "k");
    committed(client.put("k", "w"));
    seek(crowd, "k");

    world.runFor(Duration.ofMillis(200));
    seek(crowd, "k");
    assertThat(isLeasedUnasked(crowd, "k")).isFalse();

    world.runFor(Duration.ofMillis(400));
    seek(crowd, "k");
    assertThat(isLeasedUnasked(crowd, "k")).isTrue();
  }

  private void seek(RawClient crowd, String key) {
    Stream.generate(() -> crowd.get(key)).limit(100).toList().forEach(this::await);
  }

  private boolean isLeasedUnasked(RawClient reader, String key) {
    List<RawClient.Ask> ask = List.of(new RawClient.Ask(Key.of(key), Version.ABSENT, false));
    return await(reader.read(false, ask).getFirst()).leased();
  }
}
