package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes one rule out of the storage node at a time, and requires a story to show it. */
final class PlantedBugsTest {
  @TempDir Path folder;

  /** The stories, for a mutant's class loader. */
  public static final class Stories {
    private Stories() {}

    public static @Nullable String failureOf(Path folder, String story) {
      try {
        if (story.equals("half a copy")) {
          LostDisksStoriesTest stories = new LostDisksStoriesTest();
          stories.prepare(folder);
          stories.goOnWithHalfACopy();
        } else if (story.startsWith("a rollback")) {
          RollbackStoriesTest stories = new RollbackStoriesTest();
          stories.folder = folder;
          switch (story) {
            case "a rollback, and one node returns" -> stories.bringBack(1);
            case "a rollback, and all return" -> stories.startTheNewerNodesFirst();
            case "a rollback, and a long silence" -> stories.outwaitTheOlderNodes();
            case "a rollback, and ended groups" -> stories.stopForEndedGroups();
            case "a rollback, and known groups" -> stories.startKnownGroupsFirst();
            case "a rollback, and a keyless group" -> stories.returnAloneToAKeylessGroup();
            case "a rollback, and a witness first" -> stories.returnToAKeylessGroupAfterAWitness();
            case "a rollback, and no end" -> stories.returnToAGroupWithoutAnEnd(false);
            case "a rollback, and two copies" -> stories.relabelWithAnOlderGroupOfTheNewerHistory();
            default -> stories.returnLate();
          }
        } else {
          WitnessStoriesTest stories = new WitnessStoriesTest();
          stories.prepare(folder);
          stories.readEarlyAndRestart();
        }
        return null;
      } catch (AssertionError failure) {
        return failure.getMessage();
      }
    }
  }

  @Test
  void withUnknownGroupsIgnoredARollbackGoesUnnoticed() {
    Mutant mutant = new Mutant("placement.Disputes", "isAccountedFor", Mutant::returnTrue);

    assertThat(mutant.failureOf(Stories.class, folder, "a rollback, and one node returns"))
        .contains("the dispute");
  }

  @Test
  void withOverlapsIgnoredTwoHistoriesAreMixed() {
    Mutant mutant = new Mutant("placement.Disputes", "overlap", Mutant::returnFalse);

    assertThat(mutant.failureOf(Stories.class, folder, "a rollback, and all return"))
        .contains("the dispute");
  }

  @Test
  void withTwoCopiesLeftToTheOperatorARecoveryMixesTwoHistories() {
    Mutant mutant =
        new Mutant("store.directory.Reconciliation", "mixesHistories", Mutant::returnFalse);

    assertThat(mutant.failureOf(Stories.class, folder, "a rollback, and two copies"))
        .contains("the recovery's end");
  }

  @Test
  void withEveryEndedGroupTakenForGivenUpTheLastCopyIsDeleted() {
    Mutant mutant = new Mutant("storage.group.EndedReplica", "isGivenUp", Mutant::returnTrue);

    assertThat(mutant.failureOf(Stories.class, folder, "a rollback, and a late return"))
        .contains("the files set aside");
  }

  @ParameterizedTest
  @CsvSource({
    "HandOvers, awaitsFormerOwner, false, 'a rollback, and a long silence', the dispute",
    "HandOvers, isProven, true, 'a rollback, and known groups', to raise a throwable",
    "KeylessGroups, isNews, false, 'a rollback, and a keyless group', the dispute",
    "KeylessGroups, isUnexplained, false, 'a rollback, and a witness first', the dispute",
    "Disputes, isWaived, true, 'a rollback, and no end', the dispute",
    "Disputes, isWaived, true, 'a rollback, and ended groups', the dispute"
  })
  void withoutProofAnotherHistoryPasses(
      String type, String rule, boolean says, String story, String failure) {
    Mutant mutant =
        new Mutant("placement." + type, rule, says ? Mutant::returnTrue : Mutant::returnFalse);

    assertThat(mutant.failureOf(Stories.class, folder, story)).contains(failure);
  }

  @Test
  void withNoSealNeededHalfACopyIsServed() {
    Mutant mutant = new Mutant("storage.tablet.Moves", "awaitsSeal", Mutant::returnFalse);
    assertThat(mutant.failureOf(Stories.class, folder, "half a copy")).contains("but was");
  }

  @Test
  void withEveryWriteTakenForRecordedAReaderSeesOneThatCanVanish() {
    Mutant mutant = new Mutant("storage.tablet.Unrecorded", "isOnRecord", Mutant::returnTrue);
    assertThat(mutant.failureOf(Stories.class, folder, "an early read"))
        .contains("unseen, or on record");
  }
}
