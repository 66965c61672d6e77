package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Servers stand still for a while, and the application goes on reading. */
class StallTest {
  private static final List<String> SERVERS = List.of("a", "b", "c", "d");

  private final FakeCluster cluster = new FakeCluster(SERVERS);
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));
  private final List<CompletableFuture<?>> reads = new ArrayList<>();

  private void stallWhileReading() {
    for (String server : SERVERS) {
      cluster.process(server).pause();
      cluster.world.wires().delay(server, "app", ofMillis(20));
    }
    cluster.world.after(0, () -> client.getAsync(Key.of("first")));
    cluster.world.runFor(ofSeconds(1));
    for (int i = 0; i < 2000; i++) {
      reads.add(client.getAsync(Key.of("k" + i)));
      cluster.world.runFor(ofMillis(1));
    }
  }

  @Test
  void theBacklogDoesNotSwampTheFirstServerThatIsBack() {
    stallWhileReading();
    cluster.process("b").resume();
    cluster.world.runFor(ofMillis(40));
    cluster.process("a").resume();
    cluster.world.runFor(ofSeconds(1));

    assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
    assertThat(keysAtDeputies()).isBetween(1, 300);
  }

  @Test
  void whileMostServersAreBehindALateOwnerIsWaitedFor() {
    assertThat(keysHedgedPastALateOwner()).isLessThan(100);
    cluster.world.runFor(ofMillis(700));
    assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
  }

  @Test
  @ExpectedToFail(
      value = "a client cannot tell starved servers from cold ones, whose backups do help",
      withExceptions = AssertionError.class)
  void noReadIsHedgedWhileMostServersAreBehind() {
    assertThat(keysHedgedPastALateOwner()).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "an owner may be quiet for twice as long as the others were, and few reads are hedged",
      withExceptions = AssertionError.class)
  void aPausedOwnersReadsResumeThoughEveryServerHasJustBeenLate() {
    keysHedgedPastALateOwner();

    assertThat(reads.subList(0, reads.size() - 250)).allMatch(CompletableFuture::isDone);
  }

  private int keysHedgedPastALateOwner() {
    cluster.loopDelayNanos = ofMillis(60).toNanos();
    readFromEach(ofMillis(900));
    readFromEach(Duration.ZERO);
    int before = keysAtDeputies();
    cluster.process("a").pause();
    for (int i = 0; i < 1500; i++) {
      reads.add(client.getAsync(Key.of("k" + i)));
      cluster.world.runFor(ofMillis(1));
    }
    return keysAtDeputies() - before;
  }

  @Test
  void whileMostServersAreBehindAPausedOwnersReadsStillResumeIn250Ms() {
    cluster.loopDelayNanos = ofMillis(60).toNanos();
    readFromEach(ofMillis(60));
    cluster.process("a").pause();
    CompletableFuture<?> read = client.getAsync(Key.of("k"));

    cluster.world.runFor(ofMillis(250));
    assertThat(read).isCompleted();
  }

  @Test
  void aPausedOwnersReadsResumeIn250MsBesideAValueJustShortOfLarge() {
    assertReadsResumeBeside(Request.Read.LARGE_BYTES - 1);
  }

  @Test
  @ExpectedToFail(
      value = "a query's large value gives every server of that query 2 s to answer",
      withExceptions = AssertionError.class)
  void aPausedOwnersReadsResumeIn250MsBesideALargeValueElsewhere() {
    assertReadsResumeBeside(Request.Read.LARGE_BYTES);
  }

  private void assertReadsResumeBeside(int bytesOnAnotherServer) {
    Key elsewhere = Key.of("elsewhere");
    cluster.set(elsewhere, "x".repeat(bytesOnAnotherServer));
    cluster.moveOnly(elsewhere, "b");
    cluster.world.await(client.getAllAsync(List.of(elsewhere, Key.of("k"))));
    cluster.loopDelayNanos = ofMillis(300).toNanos(); // The owner's window stays small after this.
    cluster.world.await(client.getAsync(Key.of("k")));
    cluster.loopDelayNanos = 0;
    for (int i = 0; i < 100; i++) {
      cluster.world.await(client.getAsync(Key.of("k")));
    }
    cluster.process("a").pause();

    for (int i = 0; i < 15_000; i++) {
      if (i % 100 == 0) {
        client.getAllAsync(List.of(elsewhere, Key.of("beside" + i)));
      }
      reads.add(client.getAsync(Key.of("k" + i)));
      cluster.world.runFor(Duration.ofNanos(100_000));
    }

    assertThat(
            reads.subList(0, reads.size() - 2500).stream().filter(read -> !read.isDone()).count())
        .isZero();
  }

  /** Each server is so {@code late} with its answers. Leaves all keys with the first. */
  private void readFromEach(Duration late) {
    for (int i = SERVERS.size() - 1; i >= 0; i--) {
      cluster.moveAllTo(SERVERS.get(i));
      for (Duration pause : List.of(Duration.ZERO, late)) {
        cluster.world.runFor(ofMillis(100));
        cluster.process(SERVERS.get(i)).pause();
        CompletableFuture<?> answer = client.getAsync(Key.of("k"));
        cluster.world.runFor(pause);
        cluster.process(SERVERS.get(i)).resume();
        cluster.world.await(answer);
      }
    }
  }

  private int keysAtDeputies() {
    return cluster
        .heard(Request.Read.class)
        .filter(Request.Read::deputy)
        .mapToInt(read -> read.asks().size())
        .sum();
  }
}
