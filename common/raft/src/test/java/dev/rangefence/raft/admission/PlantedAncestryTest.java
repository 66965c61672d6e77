package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.mutation.Mutant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs stories of {@link AdmissionTest} without each rule that keeps an abandoned history out. */
public class PlantedAncestryTest {
  @ParameterizedTest
  @CsvSource({
    "Ancestry, bypasses, two return",
    "RollCall, hasDivergedFrom, no witness",
    "Applicant, isPast, a leader"
  })
  void withoutARuleAnAbandonedDiskGetsIn(String type, String rule, String story) {
    Mutant mutant = new Mutant("raft.admission." + type, rule, Mutant::returnFalse);
    assertThat(mutant.failureOf(PlantedAncestryTest.class, story))
        .contains("[the abandoned]", "no elements");
  }

  @ParameterizedTest
  @CsvSource({"two return", "no witness", "a leader", "founded again"})
  void withoutTheWallClockNoAbandonedDiskGetsIn(String story) {
    Mutant mutant = new Mutant("raft.admission.Boot", "termAt", code -> code.lconst_0().lreturn());
    assertThat(mutant.failureOf(PlantedAncestryTest.class, story)).isEqualTo("null");
  }

  @SuppressWarnings("JUnitMethodInvoked") // The story must run in the mutant's class loader.
  public static String failureOf(String story) {
    AdmissionTest test = new AdmissionTest();
    return String.valueOf(
        catchThrowable(() -> {
          switch (story) {
            case "two return" -> test.disksFromAfterASnapshotOfEveryMachineSayWhyTheyStayOut(2);
            case "no witness" ->
                test.disksFromAfterASnapshotStayOutThoughEveryVoterAnswersAndNoWitnessDoes();
            case "a leader" -> test.noAbandonedDiskGetsInThroughALeaderWithALowerTerm();
            default -> test.twoDisksOfAHistoryThatWasGivenUpDoNotOutvoteItsSuccessor();
          }
        }));
  }
}
