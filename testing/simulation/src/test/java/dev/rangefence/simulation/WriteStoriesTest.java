package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Location;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.client.WriteOutcome.Committed;
import dev.rangefence.client.WriteOutcome.Unknown;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A grant stalls on its way to the owner, and its client gives up on it. A revocation is then
 * acknowledged. Whenever the grant arrives, the revocation stands.
 */
class WriteStoriesTest extends WriteStory {
  private CompletableFuture<WriteOutcome> stalledGrant(String from, Duration timeout) {
    world.wires().holdAt(from, OWNER, Request.Write.class::isInstance);
    return app.write(ACL, Bytes.utf8("editor"), Condition.always(), timeout);
  }

  private void revoke(RangefenceClient client) {
    assertThat(world.await(client.write(ACL, Bytes.utf8("none"), Condition.always())))
        .isInstanceOf(Committed.class);
  }

  /** Also requires that the grant did reach the owner. */
  private void assertGrantArrivesInVain() {
    world.wires().heal();
    world.runFor(ofMillis(500));
    assertThat(count(OWNER, Count.REFUSED_WRITES)).isPositive();
    assertThat(world.await(other.getAsync(ACL)).value().toUtf8()).isEqualTo("none");
  }

  @Test
  void aGrantOnALinkThatWasReplacedDoesNotUndoTheRevocation() {
    assertThat(world.await(stalledGrant("app", ofSeconds(60)))).isInstanceOf(Unknown.class);
    revoke(app);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantThatTimedOutDoesNotUndoAnotherClientsRevocation() {
    assertThat(world.await(stalledGrant("app", ofMillis(100)))).isInstanceOf(Unknown.class);
    revoke(other);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantWhoseLinkBreaksAtOnceIsUnknownOnlyWhenItHasExpired() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofSeconds(60));
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    world.runUntil(grant::isDone, ofSeconds(2));
    assertThat(grant.join()).isInstanceOf(Unknown.class);
    revoke(other);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantThatItsCallerGaveUpOnDoesNotUndoTheRevocationThatTheCallbackSends() {
    CompletableFuture<String> grant = stalledGrant("app", ofSeconds(60)).thenApply(_ -> "done");
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    CompletableFuture<?> revocation =
        grant.exceptionallyCompose(
            _ -> app.putAsync(ACL, Bytes.utf8("none")).thenApply(_ -> "revoked"));
    grant.completeExceptionally(new TimeoutException());
    world.await(revocation);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantWhoseCallerOnlyStoppedWaitingDoesNotUndoTheRevocationThatFollows() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofSeconds(60));
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    assertThatThrownBy(() -> grant.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    world.await(app.putAsync(ACL, Bytes.utf8("none")));

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantOfAClientThatHasClosedDoesNotUndoTheRevocation() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofSeconds(60));
    world.runFor(ofMillis(10));
    app.close();
    assertThat(world.await(grant)).isInstanceOf(Unknown.class);

    revoke(other);
    assertGrantArrivesInVain();
  }

  @Test
  void aClientThatClosesHearsTheOutcomeOfAWriteThatIsAtStorage() {
    world.wires().hold(OWNER, "storage-*");
    CompletableFuture<WriteOutcome> grant = app.write(ACL, Bytes.EMPTY, Condition.always());
    world.runFor(ofMillis(10));
    app.close();
    world.runFor(ofSeconds(2));
    world.wires().heal();

    assertThat(world.await(grant)).isInstanceOf(Committed.class);
  }

  @Test
  void aGrantOnAVersionByAClientThatWasKilledDoesNotUndoTheRevocation() {
    Condition unchanged = Condition.ifVersion(world.await(app.getAsync(ACL)).version());
    world.wires().holdAt("app", OWNER, Request.Write.class::isInstance);
    app.write(ACL, Bytes.utf8("editor"), unchanged, ofSeconds(60));
    killTheApp();

    revoke(other);
    world.wires().heal();
    world.runFor(ofMillis(500));
    assertThat(world.await(other.getAsync(ACL)).value().toUtf8()).isEqualTo("none");
  }

  @Test
  void aKilledClientsGrantWithNoConditionUndoesNoRevocationAfterItsDeadline() {
    stalledGrant("app", ofSeconds(60));
    assertGrantExpiresWithItsClient();
  }

  private void assertGrantExpiresWithItsClient() {
    killTheApp();
    world.runFor(ofMillis(1500));

    revoke(other);
    assertGrantArrivesInVain();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void aKilledClientsGrantUndoesNoRevocationThoughItsFirstAttemptTookLongToBeRefused(int stalls) {
    stalledGrant("app", ofSeconds(60));
    for (int stall = 1; stall <= stalls; stall++) {
      int refusals = stall;
      world.runFor(ofMillis(1900));
      world.wires().releaseTraps();
      world.runUntil(() -> count(OWNER, Count.REFUSED_WRITES) == refusals, ofSeconds(1));
      boolean[] sent = {false};
      world.wires().holdAt("app", OWNER, message -> sent[0] |= message instanceof Request.Write);
      world.runUntil(() -> sent[0], ofSeconds(1));
    }
    assertGrantExpiresWithItsClient();
    assertThat(count(OWNER, Count.REFUSED_WRITES)).isEqualTo(stalls + 1);
  }

  @Test
  void aGrantWithNoConditionOfAClientThatWasJustKilledDoesNotUndoTheRevocation() {
    stalledGrant("app", ofSeconds(60));
    killTheApp();

    revoke(other);
    world.wires().heal();
    world.runFor(ofMillis(500));
    assertThat(world.await(other.getAsync(ACL)).value().toUtf8()).isEqualTo("none");
  }

  @Test
  void aClientThatIsPausedInARollCallHoldsUpOtherWritesForHalfASecondInAll() {
    for (int i = 0; i < 100; i++) {
      stalledGrant("app", ofSeconds(60));
    }
    world.runFor(ofMillis(10));
    cluster.process("app").pause();
    revoke(other);
    world.wires().heal();
    world.runFor(ofMillis(10));

    CompletableFuture<?> next = other.write(ACL, Bytes.utf8("none"), Condition.ifPresent());
    world.runUntil(next::isDone, ofMillis(600));
    assertThat(next.join()).isInstanceOf(Committed.class);
  }

  @Test
  void aDistantClientGetsItsTurnsAtAKeyThatNearOnesWriteWithoutABreak() {
    for (int i = 0; i < 8; i++) {
      keepBusy("near-" + i, client("near-" + i), ofMillis(10));
    }
    world.wires().delay("app", OWNER, ofMillis(150));
    world.runFor(ofMillis(500));

    for (int i = 0; i < 20; i++) {
      revoke(app);
    }
    assertThat(count(OWNER, Count.REFUSED_WRITES)).isZero();
  }

  @Test
  void aPlainWriteDoesNotWaitForAnotherClientsRollCall() {
    stalledGrant("app", ofSeconds(60));
    world.runFor(ofMillis(10));
    cluster.process("app").pause();
    revoke(other);
    world.wires().heal();
    world.runFor(ofMillis(10));

    world.runUntil(other.putAsync(ACL, Bytes.utf8("none"))::isDone, ofMillis(30));
    assertThat(world.await(other.getAsync(ACL)).value().toUtf8()).isEqualTo("none");
  }

  @Test
  void aClientThatRewritesItsOwnKeyGetsNoRollCall() {
    revoke(app);
    int[] rollCalls = {0};
    world.wires().onNext(Reply.RollCall.class::isInstance, () -> rollCalls[0]++);

    for (int i = 0; i < 20; i++) {
      revoke(app);
    }
    assertThat(rollCalls[0]).isZero();
    revoke(other);
    world.runFor(ofMillis(100));
    assertThat(rollCalls[0]).as("once another client writes it").isOne();
  }

  @Test
  void aSmallWriteGetsThroughALinkThatHasBecomeSlow() {
    assertThat(writeOverASlowLink()).isInstanceOf(Committed.class);
    long refused = count(OWNER, Count.REFUSED_WRITES);

    assertThat(writeOverASlowLink()).isInstanceOf(Committed.class);
    assertThat(count(OWNER, Count.REFUSED_WRITES)).isPositive().isEqualTo(refused);
  }

  @Test
  void onceThatLinkIsFastAgainAKilledClientsGrantExpiresInTime() {
    assertThat(writeOverASlowLink()).isInstanceOf(Committed.class);
    world.await(app.putAsync(ACL, Bytes.utf8("viewer")));

    stalledGrant("app", ofSeconds(60));
    assertGrantExpiresWithItsClient();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 2500})
  void aKilledClientsGrantExpiresInTimeIfItIsTheFirstCallAfterTheLinkHasHealed(int idleMillis) {
    assertThat(writeOverASlowLink()).isInstanceOf(Committed.class);
    assertThat(writeOverASlowLink()).isInstanceOf(Committed.class);
    world.runFor(ofMillis(idleMillis));

    stalledGrant("app", ofSeconds(60));
    assertGrantExpiresWithItsClient();
  }

  @Test
  void aWriteNeedsOnlyOneRoundTripOfASlowLink() {
    writeOverASlowLink();
    writeOverASlowLink();

    assertThat(writeOverASlowLink(3400)).isInstanceOf(Committed.class);
  }

  @Test
  @ExpectedToFail(
      value = "a roll call that keeps others waiting is given half a second",
      withExceptions = AssertionError.class)
  void aPutGetsThroughASlowLinkThoughOthersDeleteItsKeyWithoutABreak() {
    cluster.process("other").loop().every(ofMillis(100), () -> other.deleteAsync(ACL));

    assertThat(writeOverASlowLink(30_000)).isInstanceOf(Committed.class);
  }

  @Test
  @ExpectedToFail(
      value = "each batch holds the key for a roll call that an unrelated key has caused",
      withExceptions = AssertionError.class)
  void aDistantClientsBatchesHoldUpAnothersWriteForHalfASecondAtMost() {
    Key row = Key.of("{table}row");
    AtomicInteger names = new AtomicInteger();
    Supplier<Key> fresh = () -> Key.of("{table}" + names.incrementAndGet());
    world.wires().delay("app", "cache-*", ofMillis(100));
    world.wires().delay("cache-*", "app", ofMillis(100));
    cluster
        .process("other")
        .loop()
        .every(ofMillis(2), () -> other.putAsync(fresh.get(), Bytes.EMPTY));
    for (int caller = 0; caller < 16; caller++) {
      commitBatchesForEver(row, fresh);
    }
    world.runFor(ofSeconds(1));

    for (int i = 0; i < 3; i++) {
      CompletableFuture<?> put = other.putAsync(row, Bytes.EMPTY);
      world.runFor(ofMillis(600));
      assertThat(put).isCompleted();
    }
  }

  private void commitBatchesForEver(Key row, Supplier<Key> fresh) {
    Batch batch = new Batch().put(row, Bytes.EMPTY);
    Stream.generate(fresh).limit(500).forEach(key -> batch.put(key, Bytes.EMPTY));
    app.write(batch).thenRun(() -> world.after(1_000_000, () -> commitBatchesForEver(row, fresh)));
  }

  private WriteOutcome writeOverASlowLink() {
    return writeOverASlowLink(10_000);
  }

  /** The two directions stand still in turn, so that a round trip takes 1.8 s. */
  private WriteOutcome writeOverASlowLink(int timeoutMillis) {
    CompletableFuture<WriteOutcome> write =
        app.write(ACL, Bytes.utf8("viewer"), Condition.always(), ofMillis(timeoutMillis));
    while (!write.isDone()) {
      world.wires().hold("app", "cache-*");
      world.runFor(ofMillis(10));
      if (!write.isDone()) {
        world.runFor(ofMillis(1780));
        world.wires().hold("cache-*", "app");
        world.wires().release("app", "cache-*");
        world.runFor(ofMillis(50));
      }
      world.wires().heal();
    }
    return write.join();
  }

  private void killTheApp() {
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    cluster.process("app").pause();
  }

  @Test
  void aGrantThatIsCancelledBeforeItIsSentNeverLeaves() {
    cut();
    world.await(app.getAsync(ACL));
    world.runFor(ofMillis(200));
    CompletableFuture<?> grant = app.putAsync(ACL, Bytes.utf8("editor"));
    world.runFor(ofMillis(10));
    grant.cancel(false);

    revoke(other);
    world.wires().heal();
    world.runFor(ofSeconds(2));
    assertThat(world.await(other.getAsync(ACL)).value().toUtf8()).isEqualTo("none");
  }

  @Test
  void aLargeWriteOutlastsTheSilenceOfASlowLink() {
    world.wires().holdAt("app", OWNER, Request.Write.class::isInstance);
    CompletableFuture<WriteOutcome> large =
        app.write(ACL, Bytes.wrap(new byte[4 << 20]), Condition.always(), ofSeconds(30));
    world.runFor(ofSeconds(12));
    world.wires().heal();

    assertThat(world.await(large)).isInstanceOf(Committed.class);
  }

  @Test
  void aGrantExpiresThoughItsOwnersMonotonicClockStoodStill() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofMillis(400));
    world.runFor(ofMillis(10));
    cluster.process(OWNER).suspend();
    assertThat(world.await(grant)).isInstanceOf(Unknown.class);
    cluster.process(OWNER).resume();
    revoke(other);

    assertGrantArrivesInVain();
  }

  @Test
  void aLargeWriteThatTakesSecondsToArriveIsCommittedAtItsFirstAttempt() {
    world.wires().holdAt("app", OWNER, Request.Write.class::isInstance);
    CompletableFuture<WriteOutcome> large =
        app.write(ACL, Bytes.wrap(new byte[2 << 20]), Condition.always());
    world.runFor(ofSeconds(4));
    world.wires().heal();

    assertThat(world.await(large)).isInstanceOf(Committed.class);
    assertThat(count(OWNER, Count.REFUSED_WRITES)).isZero();
  }

  @Test
  void writesGoOnWhenTheOwnersWallClockSteps() {
    for (int seconds : new int[] {3600, -7200}) {
      cluster.process(OWNER).clock().stepWall(ofSeconds(seconds));
      revoke(app);
    }
  }

  @Test
  void aRevocationGoesRoundACutLinkAndTheGrantThatWasCaughtInItDoesNotUndoIt() {
    assertThat(world.await(stalledGrant("app", ofMillis(300)))).isInstanceOf(Unknown.class);
    cut();
    CompletableFuture<?> revocation = app.putAsync(ACL, Bytes.utf8("none"));
    world.runUntil(revocation::isDone, ofMillis(1500));
    revocation.join();

    assertGrantArrivesInVain();
    world.runFor(ofSeconds(6));
    revoke(app);
  }

  @Test
  void aGrantThatStallsBehindTheRelayDoesNotUndoTheRevocation() {
    cut();
    world.await(app.getAsync(ACL));
    world.runFor(ofSeconds(1));
    revoke(app);
    assertThat(world.await(stalledGrant("cache-*", ofMillis(300)))).isInstanceOf(Unknown.class);
    revoke(app);

    assertGrantArrivesInVain();
  }

  @Test
  void aWriteOnADetourThatIsSilentForAMomentOutlivesTheMendingOfTheDirectLink() {
    cut();
    world.await(app.getAsync(ACL));
    world.runFor(ofSeconds(1));
    revoke(app);
    world.wires().holdAt("cache-*", OWNER, Request.Write.class::isInstance);
    CompletableFuture<WriteOutcome> relayed = app.write(ACL, Bytes.EMPTY, Condition.always());
    world.runFor(ofMillis(300));

    world.wires().release("app", OWNER);
    world.wires().release(OWNER, "app");
    world.runFor(ofMillis(50));
    revoke(app);
    world.wires().heal();

    assertThat(world.await(relayed)).isInstanceOf(Committed.class);
  }

  @Test
  void aNewClientFindsTheOneRelayThatReachesTheOwnerAndSendsALargeValueThroughIt() {
    world.wires().hold("late", OWNER);
    world.wires().hold("cache-2", OWNER);
    RangefenceClient late = client("late");
    cluster.process("other").loop().every(ofMillis(2), () -> other.putAsync(ACL, Bytes.EMPTY));
    Bytes large = Bytes.wrap(new byte[2 << 20]);

    assertThat(world.await(late.write(ACL, large, Condition.always(), ofSeconds(15))))
        .isInstanceOf(Committed.class);
  }

  @Test
  void anOwnerThatGetsItsWorkOnlyThroughRelaysIsReplaced() {
    cut();
    keepBusy("app", app, ofMillis(10));

    world.runUntil(() -> !OWNER.equals(ownerKnownTo(app)), ofSeconds(15));

    revoke(app);
  }

  @Test
  void anOwnerThatGetsMostOfItsWorkDirectlyStays() {
    cut();
    keepBusy("app", app, ofMillis(20));
    keepBusy("other", other, ofMillis(10));

    world.runFor(ofSeconds(20));

    assertThat(ownerKnownTo(other)).isEqualTo(OWNER);
    revoke(app);
  }

  @Test
  void aClientThatOnlyWritesLeavesAnOwnerThatIsCutFromTheControllers() {
    RangefenceClient writer = clientOf(OWNER);
    revoke(writer);
    world.wires().hold(OWNER, "controller-*");
    world.wires().hold("controller-*", OWNER);
    world.runUntil(() -> !OWNER.equals(ownerKnownTo(other)), ofSeconds(30));

    revoke(writer);
  }

  @Test
  void aClientThatOnlyLocatesLeavesASourceThatIsCutFromTheControllers() {
    RangefenceClient router = clientOf(OWNER);
    world.await(router.ready());
    world.wires().hold(OWNER, "controller-*");
    world.wires().hold("controller-*", OWNER);

    world.runUntil(() -> !OWNER.equals(ownerKnownTo(router)), ofSeconds(30));
  }

  @Test
  void aScanIsNotSlowedByAServerThatHasLostItsStorage() {
    world.wires().hold(OWNER, "storage-*");
    keepBusy("other", other, ofMillis(100));
    world.runUntil(() -> !OWNER.equals(ownerKnownTo(app)), ofSeconds(60));
    world.runFor(ofSeconds(10));

    for (int i = 0; i < 20; i++) {
      world.runUntil(app.scan(Key.of("after" + i))::isDone, ofMillis(500));
    }
  }

  @Test
  void aCheckOfAListingThatTakesStorageSecondsIsCommitted() {
    Prefix prefix = Prefix.of("{big}/");
    fill(prefix, 12);
    Listing listing = world.await(app.listPageAsync(ListCursor.of(prefix)));
    while (listing.next().isPresent()) {
      listing = world.await(app.listPageAsync(listing.next().get()));
    }
    world.wires().delay("cache-*", "storage-*", ofMillis(250));

    Batch batch = new Batch().checkUnchanged(listing).put(Key.of("{big}sum"), Bytes.EMPTY);

    assertThat(world.await(app.write(batch))).isInstanceOf(BatchOutcome.Committed.class);
  }

  /** Puts so many thousands of long keys. */
  private void fill(Prefix prefix, int thousands) {
    for (int page = 0; page < thousands; page++) {
      Batch batch = new Batch();
      for (int i = 0; i < 1000; i++) {
        Key key = Key.of(prefix.asKey().toUtf8() + page + "/" + i + "x".repeat(900));
        batch.put(key, Bytes.EMPTY);
      }
      world.await(app.commitAsync(batch));
    }
  }

  private RangefenceClient clientOf(String seed) {
    return builder("lone", List.of(seed)).build();
  }

  private static String ownerKnownTo(RangefenceClient client) {
    return client.locate(ACL).map(Location::name).orElse(OWNER);
  }

  private void keepBusy(String name, RangefenceClient client, Duration pause) {
    cluster
        .process(name)
        .loop()
        .every(pause, () -> client.putAsync(ACL, Bytes.EMPTY).thenRun(() -> client.getAsync(ACL)));
  }

  private void cut() {
    world.wires().hold("app", OWNER);
    world.wires().hold(OWNER, "app");
  }
}
