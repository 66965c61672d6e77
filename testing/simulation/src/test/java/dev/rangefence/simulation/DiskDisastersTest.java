package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Token;
import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Restored, wiped and re-created clusters keep the promises, and do not without rules I1 to I8. */
@Execution(ExecutionMode.CONCURRENT)
class DiskDisastersTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void everySeedKeepsThePromises() {
    Seeds.assertAllHold(SEEDS, DiskDisasters::failureOf);
  }

  @Test
  void aRestoreThatForgetsOneMoveKeepsThePromises() {
    Seeds.assertAllHold(SEEDS / 2, DiskDisasters::failureOfAForgottenMove);
  }

  @Test
  void aRestoreWhileAGroupIsSilentKeepsThePromises() {
    Seeds.assertAllHold(SEEDS / 2, DiskDisasters::failureWithSilentGroups);
  }

  @Test
  void withDoubtsIgnoredAForgottenOwnerInASilentGroupGoesOnServing() {
    assertCaught(
        "failureWithSilentGroups",
        "SINGLE_OWNER",
        "controller.state.Doubts",
        "touch",
        code -> code.iconst_0().ireturn());
  }

  @Test
  void withStoragesHighestTokenIgnoredAForgottenOwnerGoesOnServing() {
    assertCaught(
        "SINGLE_OWNER",
        "controller.witness.StorageWitness",
        "isBehind",
        code -> code.iconst_0().ireturn());
  }

  @Test
  void withStoragesHighestTokenIgnoredTheTargetOfAForgottenMoveGoesOnServing() {
    assertCaught(
        "failureOfAForgottenMove",
        "SINGLE_OWNER",
        "controller.witness.StorageWitness",
        "isBehind",
        code -> code.iconst_0().ireturn());
  }

  @Test
  void withNoWaitInARecoveryAnOwnerThatIsCutOffGoesOnServing() {
    ClassDesc future = describe(CompletableFuture.class);
    assertCaught(
        "SINGLE_OWNER",
        "controller.witness.Recovery",
        "outlastEarlierLeases",
        code ->
            code.aconst_null()
                .invokestatic(
                    future, "completedFuture", MethodTypeDesc.of(future, ConstantDescs.CD_Object))
                .areturn());
  }

  @Test
  void withEveryClusterStartingAtOneTokenVersionsRepeat() {
    ClassDesc token = describe(Token.class);
    assertCaught(
        "have version",
        "controller.witness.StorageWitness",
        "skipFrom",
        code ->
            code.getstatic(token, "NONE", token)
                .invokevirtual(token, "next", MethodTypeDesc.of(token))
                .areturn());
  }

  @Test
  void withALongTermPromisedAnOldServerOutlastsAFoundingWithAShorterOne() {
    ClassDesc duration = describe(Duration.class);
    assertCaught(
        "failureWithNewServersAndAShorterTerm",
        "SINGLE_OWNER",
        "controller.leader.LeaseSession",
        "promisedTerm",
        code -> code.getstatic(describe(ControllerSettings.class), "MAX_TERM", duration).areturn());
  }

  @Test
  void aClusterThatIsCreatedAnewOutwaitsAnOldServerThatIsCutOff() {
    assertThat(
            LongStream.rangeClosed(1, SEEDS / 4)
                .parallel()
                .boxed()
                .flatMap(seed ->
                    Stream.of(
                        DiskDisasters.failureWithNewServers(seed),
                        DiskDisasters.failureWithNewServersAndAShorterTerm(seed))))
        .containsOnlyNulls();
  }

  @Test
  void withNoWaitAtAFoundingAnOldServerServesBesideTheNewOnes() {
    assertCaught(
        "failureWithNewServers",
        "SINGLE_OWNER",
        "controller.witness.StorageWitness",
        "hasOutlastedEarlierLeases",
        code -> code.iconst_1().ireturn());
  }

  @Test
  void nodesThatStartWithoutTheirDisksAnswerNothing() {
    assertThat(
            LongStream.rangeClosed(1, SEEDS / 4)
                .parallel()
                .mapToObj(DiskDisasters::failureWithUnmountedDisks))
        .containsOnlyNulls();
  }

  @Test
  void withNoWordNeededNodesWithoutTheirDisksCallEveryKeyAbsent() {
    assertCaught(
        "failureWithUnmountedDisks",
        "gave the old",
        "controller.witness.StorageWitness",
        "isWord",
        code -> code.iconst_1().ireturn());
  }

  @Test
  void controllersThatGoBackIntoTheFoundingServeNothingFromEmptyStorage() {
    Seeds.assertAllHold(SEEDS / 2, DiskDisasters::failureWithASecondFounding);
  }

  @Test
  void withAWordThatOutlivesItsLeaderASecondFoundingCallsEveryKeyAbsent() {
    assertCaught(
        "failureWithASecondFounding",
        "gave the old",
        "controller.witness.StorageWitness",
        "mayFinishFounding",
        code -> code.iconst_1().ireturn());
  }

  @Test
  void runningClientsTakeNoAnswerFromAClusterThatWasCreatedByMistake() {
    Seeds.assertAllHold(SEEDS / 4, DiskDisasters::failureWithAMistakenCreation);
  }

  @Test
  void withNoCheckOfIdsAClusterThatWasCreatedByMistakeCallsEveryKeyAbsent() {
    assertCaught(
        "failureWithAMistakenCreation",
        "gave the old",
        "core.link.Affiliation",
        "mismatch",
        code -> code.aconst_null().areturn());
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static void assertCaught(
      String check, String type, String method, Consumer<CodeBuilder> body) {
    assertCaught("failureOf", check, type, method, body);
  }

  private static void assertCaught(
      String story, String check, String type, String method, Consumer<CodeBuilder> body) {
    Mutant mutant = new Mutant(type, method, body);
    assertThat(
            Seeds.anyCatches(
                LongStream.rangeClosed(1, 600),
                seed -> String.valueOf(failureOf(story, mutant, seed)).contains(check)))
        .as("a seed that fails " + check)
        .isTrue();
  }

  private static String failureOf(String story, Mutant mutant, long seed) {
    try {
      return (String)
          mutant
              .loadClass(DiskDisasters.class.getName())
              .getMethod(story, long.class)
              .invoke(null, seed);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot run the mutant", e);
    }
  }
}
