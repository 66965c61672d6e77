package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.WriteOutcome.Committed;
import dev.rangefence.client.WriteOutcome.Refused;
import dev.rangefence.client.WriteOutcome.Unknown;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesTest {
  private static final Key KEY = Key.of("key");
  private static final Bytes VALUE = Bytes.utf8("value");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder);

  private CompletableFuture<WriteOutcome> write() {
    return client.write(KEY, VALUE, Condition.always());
  }

  @Test
  void anOutcomeOtherThanACommitFailsTheFuture() {
    Version first = world.await(client.putAsync(KEY, VALUE, Condition.ifAbsent()));

    assertThatThrownBy(() -> world.await(client.putAsync(KEY, VALUE, Condition.ifAbsent())))
        .cause()
        .isInstanceOfSatisfying(
            ConflictException.class, conflict -> assertThat(conflict.current()).isEqualTo(first));
    world.await(client.deleteAsync(KEY, Condition.ifVersion(first)));
    assertThat(cluster.get(KEY).found()).isFalse();
  }

  @Test
  void aWriteRefusedByTheFormerOwnerGoesToTheNewOneWithTheNewEpoch() {
    world.wires().hold("app", "a");
    CompletableFuture<WriteOutcome> outcome = write();
    world.runFor(ofMillis(5));
    cluster.moveAllTo("b");
    world.wires().heal();

    assertThat(world.await(outcome)).isInstanceOf(Committed.class);
    assertThat(cluster.heard(Request.Write.class).map(Request.Write::mapEpoch))
        .containsExactly(1L, 2L);
  }

  @Test
  void aCommittedWriteWhoseReplyIsLostIsUnknownAndIsNotSentAgain() {
    world.wires().hold("a", "app");
    CompletableFuture<WriteOutcome> outcome = write();
    world.runFor(ofMillis(10));
    world.wires().reset("a", "app");
    world.wires().heal();
    world.runFor(ofSeconds(20));

    assertThat(outcome.join()).isInstanceOf(Unknown.class);
    assertThat(cluster.heard(Request.Write.class)).hasSize(1);
  }

  @Test
  void aWriteStuckAtASilentOwnerIsNotSentToTheNextOne() {
    cluster.process("a").pause();
    CompletableFuture<WriteOutcome> outcome = write();
    world.runFor(ofSeconds(1));
    cluster.moveAllTo("b");
    world.await(client.getAsync(KEY));

    assertThat(world.await(outcome)).isInstanceOf(Unknown.class);
    assertThat(cluster.heard(Request.Write.class)).isEmpty();
  }

  @Test
  void aWriteWaitsOutAnOwnerKnownToBeSilentThoughItWasTheSourceOfTheMap() {
    cluster.process("a").pause();
    world.await(client.getAsync(KEY));
    world.runFor(ofMillis(140)); // The deputy has answered before the owner counts as silent.
    cluster.heard.clear();
    CompletableFuture<WriteOutcome> outcome = write();
    world.runFor(ofSeconds(6));

    assertThat(cluster.heard(Request.Read.class)).isNotEmpty().allMatch(Request.Read::deputy);
    cluster.moveAllTo("c");
    world.runUntil(outcome::isDone, ofMillis(300));
    assertThat(outcome.join()).isInstanceOf(Committed.class);
  }

  @Test
  void aClientThatStalledWritesOnlyOnALinkThatHasAnsweredSince() {
    world.await(client.getAsync(KEY));
    world.wires().hold("a", "app");
    CompletableFuture<?> open = client.getAsync(Key.of("other"));
    world.runFor(ofMillis(5));
    cluster.app.pause();
    world.runFor(ofSeconds(1));
    CompletableFuture<WriteOutcome> outcome = write();
    cluster.app.resume();
    world.runFor(ofMillis(5));
    world.wires().reset("a", "app");
    world.wires().heal();

    assertThat(world.await(outcome)).isInstanceOf(Committed.class);
    assertThat(cluster.heard(Request.Write.class)).hasSize(1);
    world.await(open);
  }

  @Test
  void aWriteThatNeverLeftIsRefusedAndNeverLeavesLater() {
    cluster.process("a").crash();
    world.runFor(ofMillis(10));

    assertThat(world.await(write())).isInstanceOf(Refused.class);
    cluster.start("a");
    world.await(client.getAsync(KEY));
    world.runFor(ofSeconds(5));
    assertThat(cluster.heard(Request.Write.class)).isEmpty();
  }

  @Test
  void aWriteIsRetriedWhileShedButNotWhenForbidden() {
    cluster.refusing.put("a", Refusal.OVERLOADED);
    CompletableFuture<WriteOutcome> outcome = write();
    world.runFor(ofMillis(100));
    assertThat(outcome).isNotDone();
    cluster.refusing.put("a", Refusal.FORBIDDEN);

    assertThat(world.await(outcome))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.reason()).isEqualTo(Reason.DENIED));
  }

  @Test
  void writesThatAreShedWaitInTheClientAndAreNotSentWithLittleTimeLeft() {
    cluster.refusing.put("a", Refusal.OVERLOADED);
    List<CompletableFuture<WriteOutcome>> outcomes =
        Stream.generate(this::write).limit(1000).toList();
    world.runFor(ofSeconds(6));
    cluster.refusing.clear();
    world.runFor(ofSeconds(1));

    assertThat(outcomes)
        .allMatch(outcome ->
            outcome.getNow(null) instanceof Refused refused
                && refused.reason() == Reason.OVERLOADED);
    assertThat(cluster.heard(Request.Write.class)).hasSizeBetween(1000, 1050);
    assertThat(world.await(write())).isInstanceOf(Committed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void aSurgeIsCommittedAtTheServersPaceOrRefusedAndNoneIsUnknown(int perSecond) {
    cluster.writesTake = ofSeconds(1).dividedBy(perSecond);
    List<CompletableFuture<WriteOutcome>> outcomes =
        Stream.generate(() -> client.write(KEY, VALUE, Condition.always(), ofMillis(300)))
            .limit(10_000)
            .toList();
    world.runFor(ofMillis(400));

    assertThat(outcomes).noneMatch(outcome -> outcome.getNow(null) instanceof Unknown);
    assertThat(outcomes.stream().filter(outcome -> outcome.getNow(null) instanceof Committed))
        .hasSizeGreaterThan(perSecond / 10);
    assertThat(outcomes).allMatch(CompletableFuture::isDone);
  }

  @Test
  void aWriteThatIsShedGoesAgainBeforeNewerOnes() {
    cluster.refusing.put("a", Refusal.OVERLOADED);
    CompletableFuture<WriteOutcome> older = write();
    world.runFor(ofMillis(100));
    CompletableFuture<WriteOutcome> newer = write();
    for (long sent = writesHeard(); writesHeard() == sent; ) {
      world.runFor(ofMillis(1));
    }
    cluster.refusing.clear();

    assertThat(((Committed) world.await(older)).version())
        .isLessThan(((Committed) world.await(newer)).version());
  }

  @Test
  void aLargeWriteLeavesOnlyOnceAnOwnerHasRoomForIt() {
    cluster.refusing.put("a", Refusal.OVERLOADED);
    CompletableFuture<WriteOutcome> outcome =
        client.write(KEY, Bytes.wrap(new byte[2 << 20]), Condition.always());
    world.runFor(ofMillis(300));
    cluster.process("a").pause();
    world.runFor(ofSeconds(1));
    assertThat(writesHeard()).isZero();

    cluster.moveAllTo("b");

    assertThat(world.await(outcome)).isInstanceOf(Committed.class);
    cluster.refusing.clear();
    cluster.process("a").resume();
    world.runFor(ofSeconds(1));
    assertThat(writesHeard()).isOne();
  }

  private long writesHeard() {
    return cluster.heard(Request.Write.class).count();
  }

  @Test
  void aWriteThatIsKeptWaitingAndRefusedAgainAndAgainEndsAsRefused() {
    cluster.refusing.put("a", Refusal.UNAVAILABLE);
    cluster.refusalsTake = ofSeconds(1);

    List<CompletableFuture<WriteOutcome>> outcomes =
        Stream.generate(this::write).limit(50).toList();

    assertThat(outcomes).allMatch(outcome -> world.await(outcome) instanceof Refused);
  }

  private List<CompletableFuture<WriteOutcome>> burst(int count, Duration timeout) {
    return Stream.generate(() -> client.write(KEY, VALUE, Condition.always(), timeout))
        .limit(count)
        .toList();
  }

  private void assertAllCommit(List<CompletableFuture<WriteOutcome>> outcomes) {
    assertThat(
            outcomes.stream()
                .filter(outcome -> !(world.await(outcome) instanceof Committed))
                .count())
        .isZero();
  }

  @Test
  void aSurgeThatHasPassedRefusesNoLaterWrite() {
    cluster.writesTake = ofMillis(1);
    assertAllCommit(burst(3000, ofSeconds(20)));
    world.runFor(ofSeconds(2));
    cluster.writesTake = Duration.ofNanos(10_000);

    assertAllCommit(burst(200, ofMillis(300)));
  }

  @Test
  void aBurstThatNeedsMoreThanHalfItsTimeoutIsCommitted() {
    cluster.writesTake = Duration.ofNanos(250_000);

    assertAllCommit(burst(32_000, ofSeconds(10)));
  }

  @Test
  void aPauseOfTheApplicationRefusesNoWriteThatBeginsAfterIt() {
    cluster.writesTake = Duration.ofNanos(100_000);
    burst(4, ofSeconds(5));
    world.runUntil(() -> writesHeard() == 4, ofSeconds(1));
    cluster.app.pause();
    world.runFor(ofSeconds(1));
    cluster.app.resume();

    assertAllCommit(burst(100, ofMillis(50)));
  }

  @Test
  void aLargeWriteKeepsNoReadsAtAPausedOwner() {
    CompletableFuture<?> large =
        client.write(KEY, Bytes.wrap(new byte[1 << 20]), Condition.always());
    cluster.writesTake = ofSeconds(1);
    world.runUntil(() -> writesHeard() == 1, ofSeconds(1));
    cluster.process("a").pause();

    CompletableFuture<?> listing = client.listAsync(Prefix.of("{t}"));
    world.runFor(ofMillis(250));

    assertThat(listing).isCompleted();
    assertThat(large).isNotDone();
  }

  @Test
  void aClientThatWasIdleSendsNoWriteToAnOwnerThatHasGoneSilentMeanwhile() {
    world.await(write());
    cluster.process("a").pause();
    cluster.moveAllTo("b");
    world.runFor(ofSeconds(40));

    assertThat(world.await(write())).isInstanceOf(Committed.class);
  }

  @Test
  void anIdleClientFollowsTheMapPastTheDeathOfItsSource() {
    cluster.process("a").crash();
    world.runFor(ofSeconds(1));
    cluster.moveAllTo("c");
    world.runFor(ofSeconds(1));

    assertThat(client.locate(KEY)).map(Location::name).contains("c");
  }

  @Test
  void anOversizedValueIsRefusedAtOnce() {
    Bytes huge = Bytes.wrap(new byte[Limits.MAX_VALUE_BYTES + 1]);

    assertThat(client.write(KEY, huge, Condition.always()))
        .isCompletedWithValueMatching(
            outcome -> outcome instanceof Refused refused && refused.reason() == Reason.TOO_LARGE);
  }

  @Test
  void closingTellsSentWritesFromUnsentOnes() {
    world.wires().hold("a", "app");
    CompletableFuture<WriteOutcome> sent = write();
    world.runFor(ofMillis(10));
    CompletableFuture<WriteOutcome> unsent = write();
    client.close();

    assertThat(world.await(sent)).isInstanceOf(Unknown.class);
    assertThat(world.await(unsent)).isInstanceOf(Refused.class);
    assertThat(world.await(write())).isInstanceOf(Refused.class);
    assertThat(cluster.heard(Request.Write.class)).hasSize(1);
  }
}
