package dev.rangefence.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In most of these, the owner outwaits the lease and writes, and the client must notice. */
class ReadLeasesTest {
  private static final Key KEY = Key.of("acl");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.BOTH));

  @BeforeEach
  void lease() {
    cluster.set(KEY, "granted");
    read(KEY);
    read(KEY);
  }

  private Versioned read(Key key) {
    return world.await(client.getAsync(key));
  }

  private void assertSeesRevocation() {
    cluster.set(KEY, "revoked");
    assertThat(read(KEY)).isEqualTo(cluster.get(KEY));
  }

  @Test
  void aKeyIsSentThenRevalidatedThenReadOnTheCallersThread() {
    assertThat(client.getAsync(KEY)).isCompletedWithValue(cluster.get(KEY));
    assertThat(client.stats())
        .extracting(ClientStats::sentWhole, ClientStats::revalidated, ClientStats::local)
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void aReaderThatStartsAnotherReadStillGetsItsOwnValues() {
    Key other = Key.of("other");
    cluster.set(other, "denied");
    read(other);
    read(other);
    List<String> heard = new ArrayList<>();
    record Nesting(RangefenceClient client, List<Key> keys, List<String> heard)
        implements ProvisionalReader {
      @Override
      public void found(int index, Version version, ByteBuffer value) {
        Versioned inner = client.getAsync(keys.get(1 - index)).getNow(Versioned.ABSENT);
        heard.add(value.position() + " " + UTF_8.decode(value) + " " + inner.value().toUtf8());
      }

      @Override
      public void missing(int index) {
        heard.add("missing");
      }

      @Override
      public void withdrawn(int index) {
        heard.add("withdrawn");
      }
    }
    Nesting nesting = new Nesting(client, List.of(KEY, other), heard);
    cluster
        .app
        .loop()
        .execute(() ->
            client
                .readInPlace(nesting.keys(), nesting)
                .thenAccept(found -> heard.add("found " + found)));
    world.runFor(ofMillis(10));

    assertThat(heard).containsExactly("0 granted denied", "0 denied granted", "found 2");
  }

  @Test
  void keysWithOneHashKeepTheirOwnValuesAndAreRecalledTogether() {
    Map<Integer, Key> seen = new HashMap<>();
    Key one = KEY;
    Key twin = null;
    for (int i = 0; twin == null; i++) {
      one = Key.of("k" + i);
      twin = seen.put(one.hashCode(), one);
    }
    List<Key> both = List.of(one, twin);
    for (Key key : both) {
      cluster.set(key, key.toUtf8());
      read(key);
      read(key);
    }

    both.forEach(key -> assertThat(client.getAsync(key)).isCompletedWithValue(cluster.get(key)));
    cluster.recall(one);
    world.runFor(ofMillis(10));
    both.forEach(key -> assertThat(client.getAsync(key)).isNotDone());
  }

  @Test
  void aClientThatClosesGivesItsLeasesBack() {
    client.close();
    world.runFor(ofMillis(10));

    assertThat(cluster.heard(Request.Farewell.class)).hasSize(1);
    assertThat(client.getAsync(KEY)).isCompletedExceptionally();
  }

  @Test
  void clientsBuiltTogetherReadEachOthersLeasedCopiesUntilTheRecall() {
    List<RangefenceClient> both =
        RangefenceClient.builder(List.of(SimWorld.addressOf("a")))
            .network(cluster.app)
            .buildOnEach(List.of(cluster.app.loop(), cluster.app.loop()));
    world.await(both.get(0).getAsync(KEY));
    world.await(both.get(0).getAsync(KEY));
    world.await(both.get(1).ready());

    assertThat(both.get(1).getAsync(KEY)).isCompletedWithValue(cluster.get(KEY));
    assertThat(both.get(1).stats().sentWhole()).isZero();
    cluster.recall(KEY);
    world.runFor(ofMillis(50));
    cluster.set(KEY, "revoked");
    assertThat(world.await(both.get(1).getAsync(KEY))).isEqualTo(cluster.get(KEY));
  }

  @Test
  void absenceIsLeasedToo() {
    Key none = Key.of("none");
    read(none);
    read(none);

    assertThat(client.getAsync(none)).isCompletedWithValue(Versioned.ABSENT);
  }

  @Test
  void aRecallIsAcknowledgedOnlyOnceTheCopyIsOutOfUse() {
    cluster.recall(KEY);
    world.runUntil(() -> cluster.heard(Request.Recalled.class).count() == 1, ofMillis(50));

    assertSeesRevocation();
  }

  @Test
  void leasesInUseAreKeptAliveAndIdleOnesAreLetGo() {
    for (int i = 0; i < 100; i++) {
      world.runFor(ofMillis(100));
      assertThat(client.getAsync(KEY)).isDone();
    }
    world.runFor(ofSeconds(4));
    assertThat(client.getAsync(KEY)).isDone();
    world.runFor(ofSeconds(6));
    cluster.heard.clear();
    world.runFor(ofSeconds(60));

    assertThat(cluster.heard).isEmpty();
    assertSeesRevocation();
  }

  @Test
  void aKeyThatIsSeldomReadCostsNoPings() {
    world.runFor(ofSeconds(1));
    cluster.heard.clear();
    for (int i = 0; i < 20; i++) {
      read(KEY);
      world.runFor(ofSeconds(1));
    }

    assertThat(cluster.heard(Request.Ping.class)).isEmpty();
  }

  @Test
  void aLeaseEndsWhenTheOwnerIsCutOff() {
    world.wires().isolate("a");
    world.runFor(FakeCluster.LEASE);

    assertSeesRevocation();
  }

  @Test
  void aLeaseCountsFromTheRequestNotFromItsLateReply() {
    world.runFor(ofMillis(100));
    read(KEY); // This earns the ping.
    world.wires().holdAt("a", "app", Reply.Pong.class::isInstance);
    world.runUntil(() -> cluster.heard(Request.Ping.class).count() == 1, ofSeconds(1));
    world.runFor(ofMillis(150));
    world.wires().heal();
    world.wires().hold("app", "a");
    world.runFor(FakeCluster.LEASE.minusMillis(150));

    assertSeesRevocation();
  }

  private void lapse() {
    cluster.app.pause();
    world.runFor(ofSeconds(1));
    cluster.app.resume();
  }

  @Test
  void aLapsedLeaseAnswersNothing() {
    lapse();

    assertSeesRevocation();
  }

  @Test
  void anyReplyRenewsALapsedLease() {
    lapse();
    read(Key.of("another"));

    assertThat(client.getAsync(KEY)).isCompletedWithValue(cluster.get(KEY));
  }

  @Test
  void aLaterReplyDoesNotRenewALapsedLeaseThatWasRecalled() {
    lapse();
    cluster.recall(KEY, Reply.Recall.UNAWAITED);
    read(Key.of("another"));

    assertSeesRevocation();
    assertThat(cluster.heard(Request.Recalled.class)).isEmpty();
  }

  @Test
  void aReplyWithNoLeaseTimeRenewsNothing() {
    lapse();
    cluster.leaseTime = Duration.ZERO;
    read(Key.of("another"));

    assertSeesRevocation();
  }

  @Test
  void leasesThatSaveNoQueryItsRoundTripCostNoPings() {
    world.runFor(ofSeconds(1));
    cluster.heard.clear();
    for (int i = 0; i < 20; i++) {
      world.await(client.getAllAsync(List.of(KEY, Key.of("cold-" + i))));
      world.runFor(ofMillis(300));
    }

    assertThat(cluster.heard(Request.Ping.class)).isEmpty();
    assertThat(client.stats().local()).isEqualTo(19);
  }

  @Test
  void aFullClientKeepsAKeyThatItsOwnerLeasesUnasked() {
    RangefenceClient full = cluster.client(builder -> builder.copyMemoryBytes(64 << 10));
    for (int round = 0; round < 8; round++) {
      for (int i = 0; i < 100; i++) {
        cluster.set(Key.of("k" + i), "v".repeat(1000));
        world.await(full.getAsync(Key.of("k" + i)));
      }
    }
    Key sought = Key.of("sought");
    cluster.set(sought, "v".repeat(1000));
    cluster.offersLeases = true;
    world.await(full.getAsync(sought));

    assertThat(full.getAsync(sought)).isCompletedWithValue(cluster.get(sought));
  }

  @Test
  void aLargeCopyThatLeavesWhileItsVersionIsBeingConfirmedIsFetchedAgain() {
    RangefenceClient small = cluster.client(builder -> builder.copyMemoryBytes(64 << 10));
    List<Key> keys = List.of(Key.of("leaving"), Key.of("sought")); // Answered backwards.
    keys.forEach(key -> cluster.set(key, key.toUtf8().repeat(6000)));
    world.await(small.getAsync(keys.get(0)));
    cluster.offersLeases = true;

    assertThat(world.await(small.getAllAsync(keys)))
        .isEqualTo(keys.stream().map(cluster::get).toList());
    assertThat(small.stats().sentWhole()).isEqualTo(3);
  }

  @Test
  void aSuspendedMachineFindsOutByTheWallClock() {
    cluster.app.suspend();
    world.runFor(ofSeconds(60));
    cluster.app.resume();

    assertSeesRevocation();
  }

  @Test
  void aWallClockSetBackExtendsNothing() {
    world.wires().isolate("a");
    cluster.app.clock().stepWall(ofSeconds(-50));
    world.runFor(FakeCluster.LEASE);

    assertSeesRevocation();
  }

  @Test
  void aReconnectDropsEveryLease() {
    world.wires().reset("app", "a");
    world.runFor(ofMillis(10));
    read(Key.of("another"));

    assertSeesRevocation();
  }

  @Test
  void aReplyThatFollowsALostRecallRenewsNoLease() {
    cluster.loseRecall();
    world.runFor(FakeCluster.LEASE);
    read(Key.of("another"));

    assertSeesRevocation();
  }

  @Test
  void aRecallThatFollowsALostOneIsNotAcknowledgedSinceThatWouldCoverBoth() {
    cluster.loseRecall();
    cluster.recall(Key.of("another"));
    world.runFor(ofMillis(10));

    assertThat(cluster.heard(Request.Recalled.class)).isEmpty();
    assertSeesRevocation();
  }

  @Test
  void aGrantThatIsRecalledAtOnceLeavesNoLease() {
    cluster.recall(KEY);
    world.runFor(ofMillis(10));
    world.wires().hold("a", "app");
    CompletableFuture<Versioned> granting = client.getAsync(KEY);
    world.runFor(ofMillis(10));
    cluster.recall(KEY);
    world.runFor(ofMillis(10));
    world.wires().heal();
    world.await(granting);
    world.runFor(ofMillis(10));

    assertSeesRevocation();
  }

  @Test
  void aClusterMadeAgainUnderItsOldNameIsNotTakenForTheOldOne() {
    Versioned before = read(KEY);
    for (int i = 0; i < 5; i++) {
      cluster.moveAllTo("a");
    }
    world.runFor(ofMillis(10));
    cluster.makeAgain("b");
    world.runFor(ofMillis(10));

    assertThat(cluster.set(KEY, "another value")).isEqualTo(before.version());
    for (int i = 0; i < 3; i++) {
      assertThat(read(KEY).value().toUtf8()).isEqualTo("another value");
    }
    assertThat(world.await(client.write(KEY, null, Condition.always())))
        .isInstanceOf(WriteOutcome.Committed.class);
  }

  private void changeAndRead(int times) {
    for (int i = 0; i < times; i++) {
      cluster.recall(KEY);
      world.runFor(ofMillis(10));
      assertSeesRevocation();
    }
  }

  @Test
  void newCopiesGetNoLeaseOnTrustWhileRecallsCostMoreThanLeasesSave() {
    for (int i = 0; i < 40; i++) {
      Key key = Key.of("fleeting-" + i);
      cluster.set(key, "v");
      read(key);
      read(key);
      cluster.recall(key);
      world.runFor(ofMillis(10));
    }
    Key fresh = Key.of("fresh");
    cluster.heard.clear();
    for (int i = 0; i < 10; i++) {
      read(fresh);
    }
    assertThat(cluster.heard(Request.Read.class))
        .hasSize(10)
        .noneMatch(read -> read.asks().wantsLease(0));

    for (int i = 0; i < 30; i++) {
      read(fresh);
    }
    assertThat(client.getAsync(fresh)).isCompletedWithValue(Versioned.ABSENT);
  }

  @Test
  void aKeyThatChangesAsOftenAsItIsReadIsNotLeasedUntilItSettles() {
    changeAndRead(1);
    cluster.heard.clear();
    changeAndRead(20);

    assertThat(cluster.heard(Request.Read.class))
        .hasSize(20)
        .noneMatch(read -> read.asks().wantsLease(0));
    for (int i = 0; i < 10; i++) {
      assertThat(read(KEY)).isEqualTo(cluster.get(KEY));
    }
    read(KEY);
    assertThat(client.getAsync(KEY)).isCompletedWithValue(cluster.get(KEY));
  }
}
