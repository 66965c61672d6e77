package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import dev.rangefence.simulation.AbsenceStoriesTest.Source;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Takes one part of rule C12 out at a time, and requires a stale grant to be committed. */
class AbsenceBugsTest {
  private static final String ABSENCE = "core.internal.Absence";

  /** The stories, for a mutant's class loader. */
  public static final class Stories {
    private Stories() {}

    @SuppressWarnings("JUnitMethodInvoked") // JUnit cannot run a test in a mutant's loader.
    public static @Nullable String failureOf(String story) throws IOException {
      AbsenceStoriesTest stories = new AbsenceStoriesTest();
      stories.start();
      stories.placeTheKey();
      try {
        switch (story) {
          case "a late grant" ->
              stories.aLateFirstGrantFailsAfterADeleteThatFoundNothing(Source.MISS);
          case "an earlier cluster" ->
              stories.anAbsenceFromAnEarlierClusterWithHigherTokensDoesNotHold();
          default -> stories.aReadBesideADeleteThatFindsNothingDoesNotCoverIt();
        }
        return null;
      } catch (AssertionError failure) {
        return failure.getMessage();
      } finally {
        stories.end();
      }
    }
  }

  @Test
  void withAnyAbsenceTakenForTheOneThatWasReadAGrantUndoesADelete() {
    assertGranted("a late grant", new Mutant(ABSENCE, "lasts", Mutant::returnTrue));
  }

  @Test
  void withTheBoundsTokenUncheckedAGrantRestsOnAnotherClustersAbsence() {
    assertGranted(
        "an earlier cluster",
        Mutant.replacingCalls(ABSENCE, "lasts", "equals", code -> code.pop2().iconst_1()));
  }

  @Test
  void withABoundThatCoversTheDeleteInFlightAGrantUndoesIt() {
    assertGranted(
        "a read beside a write",
        Mutant.replacingCalls(
            "cache.keys.reads.Mark", "<init>", "upTo", code -> code.lconst_1().ladd().lneg()));
  }

  private static void assertGranted(String story, Mutant mutant) {
    assertThat(mutant.failureOf(Stories.class, story)).contains("Conflict", "Committed");
  }
}
