package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A cluster opens once, with one whole source, and does not without each part of rule I9. */
@Execution(ExecutionMode.CONCURRENT)
class LoadsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);
  private static final int MAX_SEEDS = 300;

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void everySeedKeepsThePromises() {
    Seeds.assertAllHold(SEEDS, Loads::failureOf);
  }

  @Test
  void withLoadersLetWriteAfterTheOpeningADeletedKeyComesBack() {
    assertCaught(
        "DELETES_LAST",
        new Mutant("cache.keys.writes.ClaimedWrite", "outlivesLoading", Mutant::returnFalse));
  }

  @Test
  void withApplicationsLetInWhileItIsClosedTheyReadHalfALoad() {
    assertCaught(
        "application read",
        new Mutant("cache.session.Permission", "touchesKeys", Mutant::returnFalse));
  }

  @Test
  void linkedApplicationsThatAreLetInWhileItIsClosedReadHalfALoad() {
    assertCaught("application read", new Mutant("linked.LocalReads", "isOpen", Mutant::returnTrue));
  }

  @Test
  void withNoGroupMadeForItARecoveryDuringTheCreationNeverEnds() {
    assertCaught(
        "never happens that the cluster opens",
        new Mutant("store.directory.Reconciliation", "mayBeNew", Mutant::returnFalse));
  }

  @Test
  void withStorageUnaskedARecoveryOpensHalfALoad() {
    assertCaught(
        "not one whole source",
        Mutant.replacingCalls(
            "controller.witness.Recovery", "installed", "get", LoadsTest::doneInstead));
  }

  @Test
  void withTheUsualFirstTokensARecoveryOpensAClusterThatHasNoBannerYet() {
    assertCaught(
        "not one whole source",
        Mutant.replacingCalls(
            "controller.witness.StorageWitness",
            "firstToken",
            "closed",
            code -> code.pop().iconst_0()));
  }

  @Test
  void aRecoveryThatTakesTheStorageForNewOpensAClusterThatHasNoTokenYet() {
    assertCaught(
        "not one whole source",
        Mutant.replacingCalls(
            "controller.witness.StorageWitness",
            "judge",
            "storageIsNew",
            code -> code.pop().iconst_1()));
  }

  @Test
  void withAnOldCopyOfTheControllersBelievedADeletedKeyComesBack() {
    assertCaught(
        "DELETES_LAST",
        Mutant.replacingCalls(
                "controller.leader.Opening",
                "whenConfirmed",
                "closed",
                code -> code.pop().iconst_0())
            // As if the leader had failed before its new stake, which would halt the copy (I12).
            .and(new Mutant("controller.leader.Charter", "saysTheSameAs", Mutant::returnTrue)));
  }

  @Test
  void withAnySourceLetInTwoLoadersSpoilEachOther() {
    assertCaught("cluster opens", new Mutant("load.Loader", "isOwn", Mutant::returnTrue));
  }

  @Test
  void withReceiptsUnreadOneShareOpensHalfALoad() {
    assertCaught("not one whole source", new Mutant("load.Loader", "isSealed", Mutant::returnTrue));
  }

  private static void doneInstead(CodeBuilder code) {
    ClassDesc future = CompletableFuture.class.describeConstable().orElseThrow();
    code.invokestatic(
        future, "completedFuture", MethodTypeDesc.of(future, ConstantDescs.CD_Object));
  }

  private static void assertCaught(String check, Mutant mutant) {
    assertThat(
            Seeds.anyCatches(
                LongStream.rangeClosed(1, MAX_SEEDS),
                seed -> String.valueOf(mutant.failureOf(Loads.class, seed)).contains(check)))
        .as("a seed that fails with '" + check + "'")
        .isTrue();
  }
}
