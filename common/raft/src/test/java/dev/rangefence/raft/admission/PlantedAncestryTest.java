package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.mutation.Mutant;
import org.junit.jupiter.api.Test;

/** Runs a story of {@link AdmissionTest} with a bug planted in the choice of a term. */
public class PlantedTermTest {
  @Test
  void withoutTheWallClockAHistoryThatWasGivenUpReturns() {
    Mutant mutant = new Mutant("raft.admission.Boot", "termAt", code -> code.lconst_0().lreturn());

    assertThat(mutant.failureOf(PlantedTermTest.class)).contains("[the followers]");
  }

  public static String failureOf() {
    return String.valueOf(
        catchThrowable(
            new AdmissionTest()::twoDisksOfAHistoryThatWasGivenUpDoNotOutvoteItsSuccessor));
  }
}
