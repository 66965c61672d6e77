package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.mutation.Mutant;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica that remembers the later history keeps it and stops the group, by each part of G9. */
public class TwoHistoriesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);

  @Test
  void everySeedKeepsTheLaterHistory() {
    assertThat(failureOf("seeds")).isEmpty();
  }

  @Test
  void theLaterHistoryIsKeptIfTheSnapshotWasOfRunningMachines() {
    assertThat(failures("live", TwoHistories::playWithALiveSnapshot)).isEmpty();
  }

  @Test
  void theLaterHistoryIsKeptIfTheSnapshotHeldMemoryAndWasOnlySecondsOld() {
    assertThat(failures("young", TwoHistories::playWithAYoungSnapshotOfMemory)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value =
          "a short standstill of both clocks passes for a pause, so both histories have one term",
      withExceptions = AssertionError.class)
  void soItIsIfBothClocksWereSetForwardAlike() {
    assertThat(failures("alike", TwoHistories::playWithAYoungSnapshotThatLooksLikeAPause))
        .isEmpty();
  }

  @Test
  void withOnlyTheFirstPointOfAnEraKeptSuchASnapshotHidesTheLoss() {
    assertThat(failures("first", it -> it.keepingFirstPoints().playWithALiveSnapshot()))
        .contains("what the keeper has");
  }

  @Test
  void withoutRemindersItIsOverwritten() {
    assertCaught("what the keeper has", "Reminders", "isBeyondALeap");
  }

  @Test
  void withRemindersUnheededTheGroupGoesOnWithoutIt() {
    assertCaught(
        "the group goes on",
        new Mutant("raft.admission.Reminders", "remindIfBeyond", code -> code.return_()));
  }

  @Test
  void withAStandstillUnnoticedBothHistoriesHaveOneTerm() {
    assertCaught("what the keeper has", "Standstill", "hasEnded");
  }

  public static String failureOf(String label) {
    return failures(label, TwoHistories::play);
  }

  private static String failures(String label, Consumer<TwoHistories> story) {
    return LongStream.rangeClosed(1, SEEDS)
        .boxed()
        .flatMap(seed ->
            Stream.ofNullable(catchThrowable(() -> story.accept(new TwoHistories(seed))))
                .map(failure -> "%s, %d: %s".formatted(label, seed, failure)))
        .collect(Collectors.joining("\n"));
  }

  private static void assertCaught(String check, String type, String rule) {
    assertCaught(check, new Mutant("raft.admission." + type, rule, Mutant::returnFalse));
  }

  private static void assertCaught(String check, Mutant mutant) {
    assertThat(mutant.failureOf(TwoHistoriesTest.class, "mutant")).contains(check);
  }
}
