package dev.rangefence.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.copies.HeapShare;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadsTest {
  private static final Key X = Key.of("x");
  private static final Key Y = Key.of("y");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));

  @BeforeEach
  void fill() {
    cluster.set(X, "ex");
    cluster.set(Y, "why");
    world.runFor(ofMillis(10)); // Values younger than a round trip would need a second round.
  }

  private String read(Key key) {
    return world.await(client.getAsync(key)).value().toUtf8();
  }

  private ReadException failureOf(CompletableFuture<?> read) {
    return (ReadException) world.await(read.handle((answer, failure) -> failure));
  }

  private List<Key> largeValues(int count) {
    List<Key> keys = IntStream.range(0, count).mapToObj(i -> Key.of("large" + i)).toList();
    keys.forEach(key -> cluster.set(key, "v".repeat(Request.Read.LARGE_BYTES)));
    world.runFor(ofMillis(10));
    return keys;
  }

  private long largeValuesAskedFor() {
    return cluster
        .heard(Request.Read.class)
        .filter(read -> !read.smallOnly() && !read.deputy())
        .count();
  }

  @Test
  void aSmallReadPassesLargeValuesThatWereAskedForEarlier() {
    List<Key> keys = largeValues(40);
    CompletableFuture<List<Versioned>> large = client.getAllAsync(keys);
    world.runUntil(() -> largeValuesAskedFor() > 0, ofMillis(100));

    assertThat(read(X)).isEqualTo("ex");
    assertThat(largeValuesAskedFor()).isLessThan(20);
    assertThat(world.await(large)).isEqualTo(keys.stream().map(cluster::get).toList());
    assertThat(largeValuesAskedFor()).isEqualTo(40);
  }

  @Test
  void aReaderThatHearsOfALargeValueCanEndTheReadBeforeItIsFetched() {
    ProvisionalReader reader =
        new ProvisionalReader() {
          @Override
          public void coming(int index, int length) {
            throw new IllegalStateException("no room for " + length);
          }

          @Override
          public void withdrawn(int index) {}

          @Override
          public void found(int index, Version version, ByteBuffer value) {}

          @Override
          public void missing(int index) {}
        };

    Throwable failure =
        world.await(client.readInPlace(largeValues(3), reader).handle((found, thrown) -> thrown));
    world.runFor(ofMillis(100));

    assertThat(failure).hasMessage("no room for " + Request.Read.LARGE_BYTES);
    assertThat(largeValuesAskedFor()).isZero();
  }

  @Test
  void aLargeValueThatIsSlowToArriveIsNotAskedOfTheDeputy() {
    CompletableFuture<List<Versioned>> large = client.getAllAsync(largeValues(1));
    world.runUntil(() -> largeValuesAskedFor() > 0, ofMillis(100));
    world.wires().hold("a", "app");
    world.runFor(ofMillis(1500));
    world.wires().heal();

    assertThat(world.await(large)).hasSize(1);
    assertThat(cluster.heard(Request.Read.class)).noneMatch(Request.Read::deputy);
  }

  @Test
  void aLargeValueOnItsWayKeepsNoOtherReadAtAPausedOwner() {
    CompletableFuture<List<Versioned>> large = client.getAllAsync(largeValues(1));
    world.runUntil(() -> largeValuesAskedFor() > 0, ofMillis(100));
    world.wires().hold("a", "app");
    List<CompletableFuture<?>> small = new ArrayList<>();

    for (int i = 0; i < 1000; i++) {
      small.add(client.getAsync(Key.of("small" + i)));
      if (i % 100 == 0) {
        small.add(client.listAsync(Prefix.of("{t}")));
      }
      world.runFor(ofMillis(1));
    }
    world.runFor(ofMillis(50));

    assertThat(small.stream().filter(read -> !read.isDone()).count()).isZero();
    assertThat(large).isNotDone();
  }

  @Test
  void anOwnerThatWasTakenForSilentIsStillAskedForItsLargeValue() {
    cluster.process("a").pause();
    cluster.refusing.put("b", Refusal.UNAVAILABLE);
    cluster.refusing.put("c", Refusal.UNAVAILABLE);
    cluster.refusalsTake = ofSeconds(10);
    CompletableFuture<List<Versioned>> large = client.getAllAsync(largeValues(1));
    world.runFor(ofMillis(500));
    cluster.process("a").resume();

    assertThat(world.await(large)).hasSize(1);
  }

  @Test
  void largeValuesThatWaitForTheirTurnOutliveTheirOwner() {
    List<Key> keys = largeValues(10);
    CompletableFuture<List<Versioned>> large = client.getAllAsync(keys);
    world.runUntil(() -> largeValuesAskedFor() > 0, ofMillis(100));
    cluster.process("a").crash();

    assertThat(world.await(large)).isEqualTo(keys.stream().map(cluster::get).toList());
  }

  @Test
  void answersComeInTheOrderOfTheKeys() {
    List<Versioned> answers = world.await(client.getAllAsync(List.of(Y, Key.of("none"), X, Y)));

    assertThat(answers)
        .containsExactly(cluster.get(Y), Versioned.ABSENT, cluster.get(X), cluster.get(Y));
    assertThatThrownBy(answers.get(1)::value).isInstanceOf(NoSuchElementException.class);
  }

  @Test
  void aCopyThatSeveralReadsWantIsAskedForOnce() {
    RangefenceClient copying = cluster.client(builder -> builder.copies(Copies.REVALIDATE));
    world.await(copying.getAsync(X));
    cluster.set(X, "changed");
    world.runFor(ofMillis(10));
    cluster.heard.clear();
    CompletableFuture<Versioned> first = copying.getAsync(X);
    CompletableFuture<List<Versioned>> second = copying.getAllAsync(List.of(X, Y, X));

    assertThat(world.await(first)).isEqualTo(cluster.get(X));
    assertThat(world.await(second)).containsExactly(cluster.get(X), cluster.get(Y), cluster.get(X));
    assertThat(cluster.heard(Request.Read.class).mapToInt(read -> read.asks().size()).sum())
        .isEqualTo(2);
  }

  @Test
  void aReadOfNoKeysCompletes() {
    assertThat(world.await(client.getAllAsync(List.of()))).isEmpty();
  }

  @Test
  void aReaderInPlaceHearsOfEachKeyOnceAndItsFailureHarmsNoOtherRead() {
    List<String> heard = new ArrayList<>();
    ValueReader reader =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            heard.add(index + "=" + UTF_8.decode(value) + "@" + version);
          }

          @Override
          public void missing(int index) {
            throw new IllegalStateException("no value at " + index);
          }
        };
    CompletableFuture<Integer> broken = client.readInPlace(List.of(Key.of("none")), reader);

    assertThat(world.await(client.readInPlace(List.of(Y, X), reader))).isEqualTo(2);
    assertThat(heard).containsExactlyInAnyOrder("0=why@2", "1=ex@1");
    assertThatThrownBy(() -> world.await(broken)).hasRootCauseMessage("no value at 0");
  }

  @Test
  void queriesOfOneTurnShareARequestAndOtherServersAreLeftAlone() {
    CompletableFuture<?> first = client.getAllAsync(List.of(X, Y));
    world.await(CompletableFuture.allOf(first, client.getAsync(Key.of("z"))));

    assertThat(cluster.heard(Request.Read.class).map(read -> read.asks().size()))
        .containsExactly(3);
    assertThat(cluster.heard).allMatch(heard -> heard.server().equals("a"));
  }

  @Test
  void readsForAServerThatIsBehindGatherInOneRequest() {
    List.of("b", "c").forEach(deputy -> cluster.refusing.put(deputy, Refusal.UNAVAILABLE));
    world.wires().hold("a", "app");
    List<CompletableFuture<Versioned>> reads = readEvery10Millis(5);
    world.wires().heal();

    assertThat(reads.stream().map(world::await)).containsOnly(cluster.get(X));
    assertThat(
            cluster
                .heard(Request.Read.class)
                .filter(read -> !read.deputy())
                .map(read -> read.asks().size()))
        .as("the second follows in case a packet was lost")
        .containsExactly(1, 1, 3);
  }

  @Test
  void aBacklogStandsInTheClientAndAWritePassesIt() {
    world.wires().hold("a", "app");
    List<CompletableFuture<List<Versioned>>> reads =
        Stream.generate(() -> client.getAllAsync(Collections.nCopies(1024, X))).limit(5).toList();
    CompletableFuture<WriteOutcome> write = client.write(Y, null, Condition.always());
    world.runFor(ofMillis(10));
    CompletableFuture<WriteOutcome> later = client.write(Y, null, Condition.always());
    world.runFor(ofMillis(10));

    assertThat(cluster.heard(Request.Read.class)).hasSize(8);
    assertThat(cluster.heard(Request.Write.class)).hasSize(2);
    world.wires().heal();
    world.await(CompletableFuture.allOf(write, later));
    reads.forEach(read -> assertThat(world.await(read)).hasSize(1024));
  }

  @Test
  void requestsForLargeValuesHaveFewerKeys() {
    cluster.set(X, "x".repeat(100_000));
    world.runFor(ofMillis(100));
    world.await(client.getAllAsync(Collections.nCopies(100, X)));
    cluster.heard.clear();
    world.await(client.getAllAsync(Collections.nCopies(40, X)));

    assertThat(cluster.heard(Request.Read.class).map(read -> read.asks().size()))
        .containsExactly(16, 16, 8);
  }

  private List<CompletableFuture<Versioned>> readEvery10Millis(int count) {
    List<CompletableFuture<Versioned>> reads = new ArrayList<>();
    while (reads.size() < count) {
      reads.add(client.getAsync(X));
      world.runFor(ofMillis(10));
    }
    return reads;
  }

  @Test
  void anIdleClientSendsNothing() {
    read(X);
    cluster.heard.clear();
    world.runFor(ofSeconds(60));

    assertThat(cluster.heard).isEmpty();
  }

  @Test
  void whileMovesComeThickAndFastTheMapIsAskedForOnlyAlongWithACall() {
    for (int move = 0; move < 20; move++) {
      cluster.moveAllTo("a");
      world.runFor(ofMillis(10));
    }
    cluster.heard.clear();

    read(X); // Its reply names a newer map.
    world.runFor(ofMillis(10));
    assertThat(cluster.heard(Request.AwaitMap.class)).isEmpty();
    read(X);
    assertThat(cluster.heard(Request.AwaitMap.class)).hasSize(1);

    cluster.moveAllTo("b");
    world.runFor(ofMillis(1100)); // An idle client catches up too.
    read(X);
    assertThat(client.stats().redirects()).isZero();
  }

  @Test
  void aReadThatCrossesAMoveFollowsIt() {
    world.wires().hold("app", "a");
    CompletableFuture<Versioned> answer = client.getAsync(X);
    world.runFor(ofMillis(5));
    cluster.moveAllTo("b");
    world.wires().heal();

    assertThat(world.await(answer)).isEqualTo(cluster.get(X));
    assertThat(client.stats().redirects()).isEqualTo(1);
    assertThat(client.stats().throughBackup()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "deaf", "mute"})
  void readsResumeThroughTheDeputyWithin250MsOfAnOwnerBeing(String fault) {
    read(X);
    switch (fault) {
      case "killed" -> cluster.process("a").crash();
      case "paused" -> cluster.process("a").pause();
      case "deaf" -> world.wires().hold("app", "a");
      default -> world.wires().hold("a", "app");
    }
    world.runUntil(client.getAsync(X)::isDone, ofMillis(250));
    // The client remembers, so the next read does not wait again.
    world.runUntil(client.getAsync(Y)::isDone, ofMillis(20));

    assertThat(client.stats().throughBackup()).isEqualTo(2);
  }

  @Test
  void recallsFromAnOwnerThatCannotHearDoNotPassForAnswers() {
    world.wires().hold("app", "a");
    cluster.process("a").loop().every(ofMillis(10), () -> cluster.recall(Y));
    world.runUntil(client.getAsync(X)::isDone, ofMillis(250));

    assertThat(client.stats().throughBackup()).isEqualTo(1);
  }

  @Test
  void readsGoOnWithOwnerAndDeputyBothDownAndReturnToTheOwner() {
    for (String other : List.of("b", "c")) {
      cluster.process("a").crash();
      cluster.process(other).crash();
      assertThat(read(X)).isEqualTo("ex");
      cluster.start("a");
      cluster.start(other);
      world.runFor(ofSeconds(1));
    }
    read(X);
    world.runFor(ofMillis(50));
    long throughBackup = client.stats().throughBackup();
    read(X);

    assertThat(client.stats().throughBackup()).isEqualTo(throughBackup);
  }

  @Test
  void aSlowAnswerFromAServerThatAnswersProbesIsWaitedFor() {
    cluster.process("a").pause();
    CompletableFuture<Versioned> answer = client.getAsync(X);
    world.runFor(ofMillis(100));
    cluster.process("a").resume();
    world.await(answer);

    assertThat(cluster.heard(Request.Read.class)).hasSize(1);
  }

  @Test
  void aClientThatWasPausedDoesNotBlameItsServer() {
    world.wires().hold("a", "app");
    CompletableFuture<Versioned> answer = client.getAsync(X);
    world.runFor(ofMillis(5));
    cluster.app.pause();
    world.runFor(ofSeconds(2));
    cluster.app.resume();
    world.runFor(ofMillis(30));
    world.wires().heal();
    world.await(answer);

    assertThat(cluster.heard(Request.Read.class)).hasSize(1);
  }

  @Test
  void anOwnerCutOffFromStorageIsPassedOver() {
    cluster.refusing.put("a", Refusal.UNAVAILABLE);

    assertThat(read(X)).isEqualTo("ex");
    assertThat(client.stats().throughBackup()).isEqualTo(1);
  }

  @Test
  void aShedReadBacksOffAndSparesTheOtherServers() {
    cluster.refusing.put("a", Refusal.OVERLOADED);

    assertThat(failureOf(client.getAllAsync(List.of(X))).reason()).isEqualTo(Reason.OVERLOADED);
    assertThat(cluster.heard(Request.Read.class))
        .hasSizeLessThan(15)
        .noneMatch(Request.Read::deputy);
  }

  @Test
  void theLateReplyToACancelledReadReachesNobody() {
    world.wires().holdAt("a", "app", Reply.Answers.class::isInstance);
    CompletableFuture<?> cancelled = client.getAllAsync(List.of(X));
    world.runFor(ofMillis(10));
    cancelled.cancel(false);
    world.runFor(ofMillis(40));
    CompletableFuture<Versioned> next = client.getAsync(Y);
    world.runFor(ofMillis(10));
    world.wires().heal();

    assertThat(world.await(next)).isEqualTo(cluster.get(Y));
  }

  @Test
  void withEveryServerDownAReadFailsInTimeAndSaysWhy() {
    List.of("a", "b", "c").forEach(name -> cluster.process(name).crash());
    long startNanos = world.nowNanos();
    ReadException failure = failureOf(client.getAllAsync(List.of(X), ofSeconds(1)));

    assertThat(world.nowNanos() - startNanos).isBetween(1_000_000_000L, 1_050_000_000L);
    assertThat(failure.reason()).isEqualTo(Reason.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("a:7000");
  }

  @Test
  void openWorkIsBoundedAndTheRoomComesBack() {
    List.of("a", "b", "c").forEach(name -> cluster.process(name).pause());
    List<Key> most = Collections.nCopies(Limits.MAX_KEYS_PER_READ, X);
    List<CompletableFuture<?>> open = new ArrayList<>();
    for (int i = 0; i < 256; i++) {
      open.add(client.getAllAsync(most));
    }

    assertThat(open).noneMatch(CompletableFuture::isDone);
    assertThat(failureOf(client.getAllAsync(most)).reason()).isEqualTo(Reason.OVERLOADED);
    open.forEach(read -> read.cancel(false));
    world.runFor(ofMillis(250));
    cluster.process("a").resume();
    assertThat(read(X)).isEqualTo("ex");
  }

  @Test
  void aReadWhoseValuesWouldFillTheHeapFailsAlone() {
    ClientSettings tenBytes =
        new ClientSettings(
            List.of(SimWorld.addressOf("a")),
            ofSeconds(5),
            ofSeconds(5),
            Copies.NONE,
            OptionalLong.empty(),
            HeapShare.ofEmptyHeap(),
            10,
            0,
            WarmUp.Plan.NONE,
            true);
    RangefenceClient small = new RoutingClient(tenBytes, cluster.app, cluster.app.loop(), () -> {});

    assertThat(failureOf(small.getAllAsync(Collections.nCopies(9, Y))).reason())
        .isEqualTo(Reason.TOO_LARGE);
    assertThat(world.await(small.getAllAsync(Collections.nCopies(3, Y)))).hasSize(3);
  }

  @Test
  void tooManyKeysAreRefusedAtOnce() {
    CompletableFuture<?> read = client.getAllAsync(Collections.nCopies(1025, X));

    assertThat(read).isDone();
    assertThat(failureOf(read).reason()).isEqualTo(Reason.TOO_LARGE);
  }

  @Test
  void aClientThatEverySeedTurnsAwayFailsAtOnce() {
    SimProcess stranger = world.process("stranger", Role.CLIENT);
    stranger.appearAs(Peer.trusted("simulated", "stranger", Role.STORAGE));
    RangefenceClient denied =
        RangefenceClient.builder("a:7000,b:7000").loop(stranger.loop()).network(stranger).build();
    CompletableFuture<?> read = denied.getAllAsync(List.of(X));
    world.runUntil(read::isDone, ofMillis(200));

    assertThat(failureOf(read).reason()).isEqualTo(Reason.DENIED);
  }

  @Test
  void blockingOnTheLoopIsRefusedInsteadOfHanging() {
    assertThatThrownBy(() -> cluster.app.run(() -> client.get(X)))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aScanVisitsEveryKeyOnceThoughAServerIsDown() {
    cluster.set(Key.of("z"), "zed");
    cluster.process("a").pause();
    Page first = world.await(client.scan(null));
    Page last = world.await(client.scan(first.resumeAfter()));

    assertThat(last.resumeAfter()).isNull();
    assertThat(List.of(first, last))
        .flatMap(Page::items)
        .map(item -> item.value().toUtf8())
        .containsExactlyInAnyOrder("ex", "why", "zed");
  }

  @Test
  void aScanPassesOverTheKeysOfGateways() {
    String prefix = GatewayKeys.prefix("a caller").asKey().toUtf8();
    IntStream.range(0, 5).forEach(i -> cluster.set(Key.of(prefix + i), "mark"));
    List<Page.Item> items = new ArrayList<>();
    Key after = null;
    do {
      Page page = world.await(client.scan(after));
      items.addAll(page.items());
      after = page.resumeAfter();
    } while (after != null);

    assertThat(items).map(item -> item.value().toUtf8()).containsExactlyInAnyOrder("ex", "why");
  }

  @Test
  void aScanListsAUsersKeyThatBeginsLikeAGatewaysKey() {
    List<Key> keys =
        Stream.of("eu-1}grants", "no tag", "0f8fad5b-d9cb-469f-a165-70867728950e}owner")
            .map(rest -> Key.of("{rangefence-gateway:" + rest))
            .toList();
    keys.forEach(key -> cluster.set(key, "mine"));
    List<Page.Item> items = new ArrayList<>();
    for (Page page = world.await(client.scan(null)); ; ) {
      items.addAll(page.items());
      if (page.resumeAfter() == null) {
        break;
      }
      page = world.await(client.scan(page.resumeAfter()));
    }

    assertThat(items).map(Page.Item::key).containsAll(keys);
  }

  @Test
  void readsThatOutrunTheirServerAreRefusedAndNotLeftToTimeOut() {
    world.wires().delay("*", "app", ofMillis(60));
    List<Key> keys = IntStream.range(0, 64).mapToObj(i -> Key.of("k" + i)).toList();
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int i = 0; i < 2500; i++) {
      outcomes.add(
          client
              .getAllAsync(keys, ofSeconds(3))
              .handle((answers, failure) ->
                  failure instanceof ReadException refusal ? refusal.reason().name() : "done"));
      world.runFor(ofMillis(3));
    }
    world.runFor(ofSeconds(4));

    assertThat(outcomes.stream().map(CompletableFuture::join).distinct())
        .containsExactlyInAnyOrder("done", "OVERLOADED");
  }
}
