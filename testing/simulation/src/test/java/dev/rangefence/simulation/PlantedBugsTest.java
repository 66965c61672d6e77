package dev.rangefence.simulation;

import java.io.IOException;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import dev.rangefence.store.Write;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Takes one rule out of the shipped classes at a time, and requires the checks to notice. */
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugsTest {
  private static final int MAX_SEEDS = 1000;

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void withFencingOffALateWriteLands() {
    assertCaught(
        "NO_LATE_WRITE", new Mutant("storage.tablet.Guards", "admits", Mutant::returnTrue));
  }

  @Test
  void withHoldersIgnoredASecondServerWritesUnderTheOwnersToken() {
    assertCaught("HITS_ARE_FRESH", new Mutant("store.HolderId", "equals", Mutant::returnTrue));
  }

  @Test
  void withAnEqualVersionTakenForAResendAWriteIsAcknowledgedAndNotStored() {
    assertCaught(
        "VERSIONS_RISE", new Mutant("storage.tablet.Edits", "hasValue", Mutant::returnTrue));
  }

  @Test
  void withDeadlinesIgnoredAStalledWriteUndoesALaterOne() throws IOException {
    Mutant mutant = new Mutant("cache.keys.writes.PendingWrite", "hasExpired", Mutant::returnFalse);

    assertThat(StalledGrant.failureOf(1)).isNull();
    assertThat(mutant.failureOf(StalledGrant.class, 1L)).contains("had ended undid");
  }

  @Test
  void withLeaseExpiryIgnoredTwoServersOwnAKey() {
    Consumer<CodeBuilder> forEver = code -> code.loadConstant(1_000_000_000L).lreturn();
    assertCaught("SINGLE_OWNER", new Mutant("cache.owner.HeldLease", "nanosLeft", forEver));
  }

  @Test
  void withNoGraceAfterAFenceTwoServersOwnAKey() {
    assertCaught(
        "SINGLE_OWNER", new Mutant("controller.leader.Fencer", "needsGrace", Mutant::returnFalse));
  }

  @Test
  void withAnyGuardTakenForItsOwnAServerKeepsALeaseThatHasEnded() {
    assertCaught("SINGLE_OWNER", new Mutant("storage.tablet.Guards", "areFor", Mutant::returnTrue));
  }

  @Test
  void withAnOfferedGuardUsedAfterAllTwoServersOwnAKey() {
    Mutant mutant = new Mutant("cache.owner.Fallbacks", "admit", Mutant::returnTrue);
    assertThat(LongStream.rangeClosed(1, 5).mapToObj(OfferedGuardStory::failureOf))
        .containsOnlyNulls();
    assertThat(
            LongStream.rangeClosed(1, 5)
                .mapToObj(seed -> mutant.failureOf(OfferedGuardStory.class, seed)))
        .anyMatch(failure -> failure != null && failure.contains("SINGLE_OWNER"));
  }

  @Test
  void withAnyOfferTurnedDownTwoServersOwnAKey() {
    assertCaughtInMoves(
        "SINGLE_OWNER", new Mutant("cache.owner.GuardOffers", "isRecorded", Mutant::returnTrue));
  }

  @Test
  void withAReleaseTrustedForEverTwoServersOwnAKey() {
    assertCaughtInMoves(
        "SINGLE_OWNER",
        new Mutant("controller.leader.ReleaseWindow", "lambda$open$0", Mutant::returnTrue));
  }

  @Test
  void withFillsAllowedToOverlapWritesAHitIsStale() {
    assertCaught(
        "HITS_ARE_FRESH", new Mutant("cache.keys.reads.Fill", "overlap", CodeBuilder::return_));
  }

  @Test
  void withAQuestionSharedAfterItLeftAReaderOfAMarkedKeyIsStale() {
    assertCaught(
        "ONE_INSTANT", new Mutant("cache.keys.reads.Mark", "mayShare", Mutant::returnTrue));
  }

  @Test
  void withAnEndlessLeaderLeaseAReaderOfAMarkedKeyIsStale() {
    assertCaught("ONE_INSTANT", new Mutant("raft.LeaderLease", "hasRunOut", Mutant::returnFalse));
  }

  @Test
  void withAValueBeingWrittenGivenItsPredecessorsAgeAReadIsTorn() {
    assertCaught("ONE_INSTANT", new Mutant("cache.keys.reads.Mark", "isNext", Mutant::returnFalse));
  }

  @Test
  void withHintsAndEarlierTenuresEntriesTrustedAHitIsStale() {
    assertCaught(
        "HITS_ARE_FRESH", new Mutant("cache.keys.reads.Hits", "belongsTo", Mutant::returnTrue));
  }

  @Test
  void withTheLastOwnersWritesUnnamedAHandedOverEntryIsStale() {
    assertCaught(
        "HITS_ARE_FRESH",
        new Mutant("cache.keys.handover.Arrival", "wasWrittenBySender", Mutant::returnFalse));
  }

  @Test
  void withEveryHintTakenForTheLastOwnersAHandedOverEntryIsStale() {
    assertCaught(
        "HITS_ARE_FRESH",
        new Mutant("cache.keys.handover.Arrival", "isOfLastTenure", Mutant::returnTrue));
  }

  @Test
  void withAHandedOverKeySetLeftEmptyAKeyThatExistsIsNotFound() {
    assertCaught(
        "HITS_ARE_FRESH", new Mutant("cache.keys.reads.KeySet", "inherit", CodeBuilder::return_));
  }

  @Test
  void withABackupsCopyTakenAsConfirmedAClientReadsAStaleValue() {
    assertCaught(
        "HISTORY", new Mutant("cache.keys.reads.DeputyReads", "isConfirmed", Mutant::returnTrue));
  }

  @Test
  void withWritesLeftOutOfTheKeySetsAKeyThatExistsIsNotFound() {
    assertCaught(
        "HITS_ARE_FRESH",
        new Mutant("cache.keys.reads.KeySetLoader", "willWrite", CodeBuilder::return_));
  }

  @Test
  void withNoRecallBeforeAWriteAClientReadsAStaleCopy() {
    assertCaught(
        "HISTORY", new Mutant("cache.leases.ReadLeases", "block", PlantedBugsTest::returnDone));
  }

  @Test
  void withNoRecallBeforeAMoveAClientReadsAStaleCopy() {
    assertCaught(
        "HISTORY", new Mutant("cache.leases.ReadLeases", "recall", PlantedBugsTest::returnDone));
  }

  @Test
  void withAMoveThatTakesItsLeasesForItsNeighboursAClientReadsAStaleCopy() {
    assertCaught("HISTORY", new Mutant("cache.leases.ReadLeases", "mayLieIn", Mutant::returnFalse));
  }

  @Test
  void withAnAnswerGivenToReadsThatBeganAfterItsRequestLeftOneIsStale() {
    assertCaught("HISTORY", new Mutant("client.reads.Want", "follows", Mutant::returnFalse));
  }

  @Test
  void withNoRecallAtATenuresEndTheNextLeaseProlongsAStaleCopy() {
    assertCaught(
        "ONE_INSTANT", new Mutant("cache.leases.ReadLeases", "tenureEnded", CodeBuilder::return_));
  }

  @Test
  void withALapsedLeaseRenewedAheadOfItsRecallAClientReadsAStaleCopy() {
    assertCaught(
        "ONE_INSTANT",
        new Mutant("cache.leases.ReadLeaseHolder", "sendWithheld", CodeBuilder::return_));
  }

  @Test
  void withReadLeasesThatNeverEndAClientReadsAStaleCopy() {
    assertCaught("HISTORY", new Mutant("client.copies.LeaseTerm", "covers", Mutant::returnTrue));
  }

  @Test
  void withARecallThatARepeaterKeepsToItselfAClientReadsAStaleCopy() {
    long from = Simulation.CROWDS_FROM;
    assertCaught(
        "ONE_INSTANT",
        new Mutant("cache.crowds.RepeatedKey", "recallSubleases", CodeBuilder::return_),
        LongStream.range(from, from + MAX_SEEDS));
  }

  @Test
  void withYoungAnswersNotConfirmedAReadIsTorn() {
    Mutant mutant = new Mutant("client.reads.Spans", "needsConfirming", Mutant::returnFalse);
    assertCaught("ONE_INSTANT", mutant);
    assertCaught("HISTORY: no read or batch is torn", mutant);
  }

  @Test
  void withAWarrantyIgnoredByAWriteOrAMoveAReadIsTorn() {
    String type = "cache.leases.Warranties";
    assertThat(
            new Mutant(type, "outwait", PlantedBugsTest::returnDone)
                .failureOf(WarrantyStory.class, "write"))
        .contains("a torn read");
    assertThat(
            new Mutant(type, "outwaitAll", PlantedBugsTest::returnDone)
                .failureOf(WarrantyStory.class, "move"))
        .contains("a torn read");
  }

  @Test
  void withAnswersNewerThanItsStartAcceptedALinkedReadIsTorn() {
    assertCaught(
        "ONE_INSTANT",
        new Mutant("linked.Fetched", "heldAt", Mutant::returnTrue),
        LongStream.rangeClosed(1, MAX_SEEDS).filter(Simulation::hasEveryWayIn));
  }

  @Test
  void withMarksIgnoredAListingIsStale() {
    assertCaught(
        "ONE_INSTANT",
        new Mutant("cache.keys.listings.Listings", "hasMarkedKey", Mutant::returnFalse));
  }

  @Test
  void withNoRecallOfAPrefixAClientReadsAStalePage() {
    assertCaughtInPages(
        new Mutant("cache.keys.listings.PrefixLeases", "recall", CodeBuilder::return_));
  }

  @Test
  void withAnOfferBesideAClaimAClientReadsAStalePage() {
    assertCaughtInPages(
        new Mutant("cache.keys.claims.Claims", "anyChangesUnder", Mutant::returnFalse));
  }

  @Test
  void withAnOfferThatOutlastsARecallAClientReadsAStalePage() {
    assertCaughtInPages(
        new Mutant("cache.keys.listings.PrefixLeases", "isUnrecalled", Mutant::returnTrue));
  }

  @Test
  void withAReadyPageThatOutlastsItsOfferAClientReadsAStalePage() {
    assertCaughtInPages(
        new Mutant("cache.keys.listings.ReadyPage", "isCurrent", Mutant::returnTrue));
  }

  @Test
  void withAStateThatReturnsTakenForUnbrokenAReadIsTorn() {
    assertCaughtInPages(new Mutant("client.copies.PageNames", "mayReturn", Mutant::returnFalse));
  }

  @Test
  void withOnlyItsFirstChangeSentABatchIsTorn() {
    ClassDesc write = Write.class.describeConstable().orElseThrow();
    Consumer<CodeBuilder> firstOnly =
        code ->
            code.aload(0)
                .getfield(write, "changes", CD_List)
                .iconst_0()
                .iconst_1()
                .invokeinterface(CD_List, "subList", MethodTypeDesc.of(CD_List, CD_int, CD_int))
                .areturn();
    assertCaught("WHOLE_BATCH", new Mutant("store.Write", "changes", firstOnly));
  }

  @Test
  void withWritesFreeToPassAPrefixCheckItIsVoidByItsCommit() {
    assertCaught(
        "WHOLE_BATCH",
        new Mutant("cache.keys.claims.Claims$Search", "findsAbove", Mutant::returnFalse));
  }

  @Test
  void withWritesOfOtherKeysTakenIntoACommitAnAcknowledgedBatchIsLost() {
    assertCaught(
        "WHOLE_BATCH",
        new Mutant("cache.keys.claims.Claims$Claim", "changesTheSameAs", Mutant::returnTrue));
  }

  static void returnDone(CodeBuilder code) {
    ClassDesc future = CompletableFuture.class.describeConstable().orElseThrow();
    code.aconst_null()
        .invokestatic(future, "completedFuture", MethodTypeDesc.of(future, CD_Object))
        .areturn();
  }

  private static void assertCaughtInPages(Mutant mutant) {
    long from = Simulation.LEASED_PAGES_FROM;
    assertCaught("ONE_INSTANT", mutant, LongStream.range(from, from + MAX_SEEDS));
  }

  private static void assertCaughtInMoves(String check, Mutant mutant) {
    assertCaught(check, mutant, LongStream.range(-MAX_SEEDS, 0));
  }

  private static void assertCaught(String check, Mutant mutant) {
    assertCaught(check, mutant, LongStream.rangeClosed(1, MAX_SEEDS));
  }

  private static void assertCaught(String check, Mutant mutant, LongStream seeds) {
    assertThat(
            Seeds.anyCatches(
                seeds,
                seed -> String.valueOf(mutant.failureOf(Simulation.class, seed)).contains(check)))
        .as("a seed that fails " + check)
        .isTrue();
  }
}
