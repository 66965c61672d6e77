package dev.rangefence.simulation;

import static java.lang.constant.ConstantDescs.CD_Object;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Takes one rule out of the shipped classes at a time, and requires the checks to notice. */
class PlantedBugsTest {
  private static final int MAX_SEEDS = 1000;

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void withFencingOffALateWriteLands() {
    assertCaught(
        "NO_LATE_WRITE",
        new Mutant("storage.tablet.Guards", "admits", PlantedBugsTest::returnTrue));
  }

  @Test
  void withLeaseExpiryIgnoredTwoServersOwnAKey() {
    Consumer<CodeBuilder> forEver = code -> code.loadConstant(1_000_000_000L).lreturn();
    assertCaught("SINGLE_OWNER", new Mutant("cache.owner.HeldLease", "nanosLeft", forEver));
  }

  @Test
  void withFillsAllowedToOverlapWritesAHitIsStale() {
    assertCaught("HITS_ARE_FRESH", new Mutant("cache.keys.Fill", "overlap", CodeBuilder::return_));
  }

  @Test
  void withHintsAndEarlierTenuresEntriesTrustedAHitIsStale() {
    assertCaught(
        "HITS_ARE_FRESH", new Mutant("cache.keys.Hits", "belongsTo", PlantedBugsTest::returnTrue));
  }

  @Test
  void withABackupsCopyTakenAsConfirmedAClientReadsAStaleValue() {
    assertCaught(
        "HISTORY",
        new Mutant("cache.keys.BackupReads", "isConfirmed", PlantedBugsTest::returnTrue));
  }

  @Test
  void withWritesLeftOutOfTheKeySetsAKeyThatExistsIsNotFound() {
    assertCaught(
        "HITS_ARE_FRESH", new Mutant("cache.keys.KeyLister", "willWrite", CodeBuilder::return_));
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
  void withReadLeasesThatNeverEndAClientReadsAStaleCopy() {
    assertCaught("HISTORY", new Mutant("client.LeaseTerm", "covers", PlantedBugsTest::returnTrue));
  }

  private static void returnTrue(CodeBuilder code) {
    code.iconst_1().ireturn();
  }

  private static void returnDone(CodeBuilder code) {
    ClassDesc future = CompletableFuture.class.describeConstable().orElseThrow();
    code.aconst_null()
        .invokestatic(future, "completedFuture", MethodTypeDesc.of(future, CD_Object))
        .areturn();
  }

  private static void assertCaught(String check, Mutant mutant) {
    assertThat(
            LongStream.rangeClosed(1, MAX_SEEDS)
                .parallel()
                .mapToObj(mutant::failureOf)
                .filter(Objects::nonNull)
                .filter(failure -> failure.contains(check))
                .findAny())
        .as("a seed that fails " + check)
        .isPresent();
  }
}
