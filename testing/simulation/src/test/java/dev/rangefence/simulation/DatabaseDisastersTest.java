package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.store.history.CommitLevel;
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

/**
 * A database that goes back loses nothing unnoticed, and does without rules H3, H4 and H7 to H9.
 */
@Execution(ExecutionMode.CONCURRENT)
class DatabaseDisastersTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);
  private static final String RECORDER = "cache.owner.LevelRecorder";
  private static final String JUDGE = "controller.leader.HistoryJudge";
  private static final String CHECK = "controller.witness.DatabaseCheck";
  private static final ClassDesc FUTURE = ClassDesc.of(CompletableFuture.class.getName());

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void everySeedKeepsThePromises() {
    assertThat(
            LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> "seed " + seed + ": " + DatabaseDisasters.failureOf(seed))
                .filter(result -> !result.endsWith(": null")))
        .isEmpty();
  }

  @Test
  void withNoWaitForTheRecordAWriteIsLost() {
    assertCaught(
        Check.NO_SILENT_LOSS, new Mutant(RECORDER, "whenRecorded", code -> yes(code).areturn()));
  }

  @Test
  void aWriteIsLostIfItIsShownOnceTheControllersAreSilent() {
    assertCaught(
        Check.NO_SILENT_LOSS,
        Mutant.replacingCalls(
            RECORDER, "whenRecorded", "completedFuture", code -> yes(code.pop())));
  }

  @Test
  void aWriteIsLostIfOnlyTheLeadersMemoryHasIt() {
    ClassDesc judge = ClassDesc.of("dev.rangefence." + JUDGE);
    ClassDesc level = ClassDesc.of(CommitLevel.class.getName());
    assertCaught(
        Check.NO_SILENT_LOSS,
        Mutant.replacingCalls(
            JUDGE,
            "tellRecorded",
            "level",
            code -> code.pop().aload(0).getfield(judge, "acknowledged", level)));
  }

  @Test
  void withNoComparisonOfLevelsEveryRollbackPassesForARestart() {
    assertCaught(
        Check.NO_SILENT_LOSS,
        new Mutant("store.history.Sighting", "objection", code -> code.aconst_null().areturn()));
  }

  @Test
  void withTenuresKeptALostValueIsServedForEver() {
    assertCaught(
        Check.RECOVERY,
        new Mutant("cache.owner.HistoryFollower", "serveOnly", CodeBuilder::return_));
  }

  @Test
  void noSeedAcknowledgesAWriteAfterTheNameHasMoved() {
    Seeds.assertAllHold(SEEDS / 3, MovedName::failureOf);
  }

  @Test
  void withNoLoginBeforeARecordAFormerPrimaryAcknowledges() {
    assertCaught(
        MovedName.class,
        Check.NO_SILENT_LOSS,
        new Mutant(JUDGE, "mayRecord", code -> yes(code).areturn()));
  }

  @Test
  void withEveryLossTakenForAnUnrecordedOneAWriteIsLost() {
    assertCaught(
        MovedName.class,
        Check.NO_SILENT_LOSS,
        new Mutant(JUDGE, "lacksOnlyUnrecorded", Mutant::returnTrue));
  }

  @Test
  void everySeedWithTwoHostsKeepsThemToo() {
    Seeds.assertAllHold(SEEDS, TwoHosts::failureOf);
  }

  @Test
  void withARulingTrustedPastItsTermAFormerPrimaryIsRead() {
    assertCaught(
        TwoHosts.class,
        Check.HISTORY,
        new Mutant("cache.owner.HistoryFollower", "isAwaited", Mutant::returnTrue));
  }

  @Test
  void withTheServersLevelsUnheardARecoveryTakesARollback() {
    assertCaught(
        TwoHosts.class, Check.NO_SILENT_LOSS, new Mutant(CHECK, "hear", CodeBuilder::return_));
  }

  @Test
  void withAHostThatIsAheadOverlookedItTakesTheOther() {
    assertCaught(
        TwoHosts.class,
        Check.NO_SILENT_LOSS,
        Mutant.replacingCalls(
            CHECK,
            "isFit",
            "ahead",
            code ->
                code.pop()
                    .invokestatic(
                        ConstantDescs.CD_List,
                        "of",
                        MethodTypeDesc.of(ConstantDescs.CD_List),
                        true)));
  }

  @Test
  void withNoWaitForASilentHostARecoveryTakesTheOther() {
    assertCaught(
        TwoHosts.class,
        Check.NO_SILENT_LOSS,
        new Mutant(CHECK, "noteUnheard", CodeBuilder::return_));
  }

  private static CodeBuilder yes(CodeBuilder code) {
    return code.getstatic(ConstantDescs.CD_Boolean, "TRUE", ConstantDescs.CD_Boolean)
        .invokestatic(
            FUTURE, "completedFuture", MethodTypeDesc.of(FUTURE, ConstantDescs.CD_Object));
  }

  private static void assertCaught(Check check, Mutant mutant) {
    assertCaught(DatabaseDisasters.class, check, mutant);
  }

  private static void assertCaught(Class<?> story, Check check, Mutant mutant) {
    assertThat(
            LongStream.rangeClosed(1, 600)
                .mapToObj(seed -> mutant.failureOf(story, seed))
                .filter(failure -> failure != null && failure.contains(check.name()))
                .findFirst())
        .as("a seed that fails " + check)
        .isPresent();
  }
}
