package dev.rangefence.raft.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.admission.DiskState;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Takes one rule out of the real Raft layer at a time, and requires a story to show it. */
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugsTest {
  private static final int MAX_SEEDS = 10;
  private static final String WRONG_ANSWER = "NOTHING_LOST|NO_STALE_BARRIER|ONE_HISTORY";

  @TempDir Path root;

  @Test
  void withoutTheRosterAReplacedNodeVotes() {
    assertCaught(
        WRONG_ANSWER,
        Story.PREDECESSOR_WAKES,
        3,
        new Mutant("raft.admission.Roster", "learn", CodeBuilder::return_));
  }

  @Test
  void withEmptyDisksCountedAWipeLosesWrites() {
    assertCaught(
        WRONG_ANSWER,
        Story.WIPE,
        3,
        new Mutant("raft.admission.RollCall", "diskOf", constant(DiskState.class, "INTACT")));
  }

  @Test
  void withoutAFloorAWipedNodeElectsALaggard() {
    assertCaught(
        WRONG_ANSWER,
        Story.WIPED_AND_NOT_CAUGHT_UP,
        3,
        new Mutant("raft.admission.RollCall", "longestLog", constant(LogPoint.class, "START")));
  }

  @Test
  void withTheWitnessesIgnoredARollbackLosesWrites() {
    Mutant mutant =
        new Mutant("raft.Witnesses$Answer", "acknowledged", constant(LogPoint.class, "START"));
    assertCaught(WRONG_ANSWER, Story.ROLLBACK_IN_PLACE, 3, mutant);
    assertCaught(WRONG_ANSWER, Story.FOUNDER_FORGETS, 1, mutant);
  }

  @Test
  void withoutTheWitnessesPromiseALateAnswerIsAccepted() {
    assertCaught(
        WRONG_ANSWER,
        Story.LATE_ANSWER,
        3,
        new Mutant("raft.Witnesses$Question", "term", code -> code.lconst_0().lreturn()));
  }

  @Test
  void withLeapsUnnoticedAnOldHistoryReturns() {
    assertCaught(
        WRONG_ANSWER,
        Story.IDLE_FOUNDER_FORGETS,
        1,
        new Mutant("raft.admission.Boot", "isLeap", Mutant::returnFalse));
  }

  @Test
  void withASoleVoterFreeToElectItselfAFounderLeadsBesideItsGroup() {
    assertCaught(
        WRONG_ANSWER,
        Story.FOUNDER_FORGETS,
        1,
        new Mutant("raft.jraft.Run", "mayVoteFor", Mutant::returnTrue));
  }

  @Test
  void withALeaderFreeToRemoveItselfABarrierIsStale() {
    assertCaught(
        "NO_STALE_BARRIER",
        Story.LEADER_LEAVES,
        2,
        Mutant.replacingCalls(
            "raft.jraft.JRaftReplica", "remove", "equals", code -> code.pop2().iconst_0()));
  }

  @Test
  void withForksUnnoticedAMemberNeverAgreesAgain() {
    assertCaught(
        WRONG_ANSWER + "|RECOVERY",
        Story.LATE_ANSWER,
        3,
        new Mutant("raft.jraft.ForkCheck", "contradicts", Mutant::returnFalse));
  }

  private static Consumer<CodeBuilder> constant(Class<?> type, String name) {
    ClassDesc owner = type.describeConstable().orElseThrow();
    return code -> code.getstatic(owner, name, owner).areturn();
  }

  private void assertCaught(String checks, Story story, int founders, Mutant mutant) {
    assertThat(
            LongStream.rangeClosed(1, MAX_SEEDS)
                .mapToObj(seed ->
                    mutant.failureOf(Trial.class, root, seed, founders, List.of(story.name())))
                .anyMatch(failure -> failure != null && failure.split(":", 2)[0].matches(checks)))
        .as("a seed of %s fails %s", story, checks)
        .isTrue();
  }
}
