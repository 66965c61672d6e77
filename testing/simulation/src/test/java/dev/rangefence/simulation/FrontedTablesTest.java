package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The usual faults, on a cluster that fronts a table. Then the same with one rule taken out. */
@Execution(ExecutionMode.CONCURRENT)
class FrontedTablesTest {
  private static final long FROM = Simulation.FRONTED_FROM;
  private static final int SEEDS = Integer.getInteger("fronted.seeds", 12);

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void everySeedKeepsThePromise() {
    List<Simulation.Result> all = new ArrayList<>(Simulate.run(FROM, SEEDS));
    all.addAll(Simulate.run(-FROM - SEEDS, SEEDS));
    assertThat(all)
        .allSatisfy(result -> assertThat(result.failure()).as("seed " + result.seed()).isNull());
    Tally total = new Tally();
    all.forEach(result -> total.addAll(result.tally()));
    assertThat(
            List.of(
                "fronted keys from leased copies",
                "fronted keys read together",
                "generations closed"))
        .allSatisfy(what -> assertThat(total.of(what)).as(what).isGreaterThan(SEEDS));
  }

  @Test
  void aFillIsKeptDuringAnIntent() {
    assertCaught("cache.keys.fronted.FrontedKeys$Flight", "wasProbedFree", Mutant::returnTrue);
  }

  @Test
  void aDropSparesAFill() {
    assertCaught("cache.keys.fronted.FrontedKeys", "voidFill", CodeBuilder::return_);
  }

  @Test
  void aDropRecallsNothing() {
    assertCaught("cache.keys.fronted.FrontedKeys", "recall", PlantedBugsTest::returnDone);
  }

  @Test
  void anEntryOutlivesItsGeneration() {
    assertCaught("cache.keys.fronted.Fronting", "label", code -> code.lload(0).lreturn());
  }

  @Test
  void aReadLeaseOutlivesItsGeneration() {
    assertCaught("cache.front.GenerationLease", "recallAll", CodeBuilder::return_);
  }

  @Test
  void aHandOverDoesNotCountADrop() throws IOException {
    assertCaughtBy(
        "moves",
        new Mutant("cache.keys.fronted.FrontedKeys", "tellHandOvers", CodeBuilder::return_));
  }

  @Test
  void aWriterSkipsItsDropsWithNoIntentOnAllKeys() throws IOException {
    assertCaughtBy(
        "rounds", new Mutant("simulation.SimFrontedDatabase", "maySkipDrops", Mutant::returnTrue));
  }

  @Test
  void aRestoreBringsAGenerationBack() throws IOException {
    assertCaughtBy(
        "restore",
        new Mutant("simulation.SimFrontedDatabase", "isSealedAfterARestore", Mutant::returnTrue));
  }

  @Test
  void aWriterTakesARunningLeaseForLapsed() throws IOException {
    assertCaughtBy(
        "silence",
        new Mutant("simulation.SimFrontedDatabase", "leasesHaveLapsed", Mutant::returnTrue));
  }

  @Test
  void aValueIsKeptThatTheStandbyLacks() throws IOException {
    assertCaughtBy(
        "loss", new Mutant("cache.keys.fronted.Unreplicated", "admit", Mutant::returnTrue));
  }

  @Test
  void aValueIsJudgedByThePositionOfTheOneBeforeIt() throws IOException {
    assertCaughtBy(
        "loss", new Mutant("cache.keys.fronted.Unreplicated", "forget", CodeBuilder::return_));
  }

  @Test
  void theRecordOfThePrimaryIsAskedOnlyOfItsOwner() throws IOException {
    assertCaughtBy(
        "record", new Mutant("cache.front.PrimaryKey", "readHere", CodeBuilder::return_));
  }

  @Test
  void aLateWriteReplacesTheRecordOfThePrimary() throws IOException {
    assertCaughtBy(
        "record",
        new Mutant(
            "cache.front.PrimaryKey",
            "checksOf",
            code ->
                code.invokestatic(
                        ConstantDescs.CD_List, "of", MethodTypeDesc.of(ConstantDescs.CD_List), true)
                    .areturn()));
  }

  private static void assertCaughtBy(String story, Mutant mutant) throws IOException {
    int caught = 0;
    for (long seed = 1; seed <= 6; seed++) {
      assertThat(FrontedStories.failureOf(story, seed)).as("seed %d, with no bug", seed).isNull();
      caught += mutant.failureOf(FrontedStories.class, story, seed) == null ? 0 : 1;
    }
    assertThat(caught).as("seeds with a stale read").isPositive();
  }

  private static void assertCaught(String type, String method, Consumer<CodeBuilder> body) {
    Mutant mutant = new Mutant(type, method, body);
    assertThat(
            LongStream.range(FROM, FROM + 100)
                .mapToObj(seed -> mutant.failureOf(Simulation.class, seed))
                .anyMatch(failure -> failure != null && failure.contains("ONE_INSTANT: fronted")))
        .as("some seed gives a wrong answer")
        .isTrue();
  }
}
