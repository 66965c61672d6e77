package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.lang.reflect.InvocationTargetException;
import org.junit.jupiter.api.Test;

/** Takes one rule out of the repeaters at a time, and requires its story to notice. */
final class RepeaterBugsTest {
  /** Plays a story of {@link RepeatersTest} in a mutant's loader. */
  public static final class Replay {
    private Replay() {}

    public static String failureOf(String story) throws ReflectiveOperationException {
      RepeatersTest stories = new RepeatersTest();
      stories.aOwnsEverything();
      stories.storeTheKey();
      try {
        RepeatersTest.class.getDeclaredMethod(story).invoke(stories);
        return null;
      } catch (InvocationTargetException failure) {
        return failure.getCause().toString();
      }
    }
  }

  private static void assertCaught(Mutant mutant, String story) {
    assertThat(mutant.failureOf(Replay.class, story)).contains("Assertion");
  }

  @Test
  void withARepeaterThatAcknowledgesAheadOfItsClientsAWriteLandsUnderASublease() {
    assertCaught(
        new Mutant("cache.crowds.OwnerLink", "await", CodeBuilder::return_),
        "aWriteWaitsUntilTheRepeatersClientHasAcknowledged");
  }

  @Test
  void withNoCheckBeforeAnExtensionASubleaseOutlastsTheRepeatersLease() {
    assertCaught(
        new Mutant("cache.crowds.Repeater", "beforeExtension", CodeBuilder::return_),
        "aRepeaterThatIsCutOffRecallsItsSubleasesAndThenAnswersFromStorage");
  }

  @Test
  void withAnyLeaseSubletASubleaseOutlastsTheOwnersLease() {
    assertCaught(
        new Mutant("cache.crowds.OwnerLink", "outlastsAClientsTerm", Mutant::returnTrue),
        "nothingIsSubletUnderAnOwnersLeaseThatIsAboutToEnd");
  }

  @Test
  void withTheOwnersAgeALeasedAbsenceReachesBackBeforeItsGrant() {
    assertCaught(
        new Mutant("cache.crowds.RepeatedKey", "mayReturn", Mutant::returnFalse),
        "aLeasedAbsenceIsNoOlderThanItsLease");
  }

  @Test
  void withAQuestionSharedAfterItLeftAReadIsStale() {
    assertCaught(
        new Mutant("cache.crowds.RepeatedKey", "servesLateReaders", Mutant::returnTrue),
        "aReaderWhoComesAfterTheQuestionLeftTakesNoUnleasedAnswer");
  }
}
