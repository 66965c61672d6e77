package dev.rangefence.raft.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real groups of one to five under load, held to the {@linkplain Violation.Check checks} through
 * every {@link Story}. For the long form, set {@code -Dhistory.seeds} and {@code -Dhistory.from}.
 */
@Execution(ExecutionMode.CONCURRENT)
class HistoryTest {
  private static final int STORIES_PER_SEED = 12;

  @TempDir Path root;

  @ParameterizedTest(name = "{1} founders: {2}")
  @CsvSource({
    "1, 3, PREDECESSOR_WAKES",
    "2, 5, PREDECESSOR_WAKES",
    "3, 3, ROLLBACK_IN_PLACE WIPE",
    "4, 5, ROLLBACK_IN_PLACE",
    "5, 4, SHRINK GROW OLD_BACKUP",
    "6, 3, LATE_ANSWER ALL_ROLL_BACK",
    "7, 1, ALL_ROLL_BACK FOUNDER_FORGETS",
    "8, 1, IDLE_FOUNDER_FORGETS",
    "9, 3, LEADER_LEAVES LEADER_LEAVES",
    "10, 1, TWINS GROW NEW_ADDRESSES",
    "11, 3, TWINS",
    "12, 3, TWIN_AND_RESTART",
    "13, 3, VOLUME_NOT_MOUNTED RESTART_BESIDE_THE_DEAD NEW_ADDRESSES",
    "14, 3, ONE_BAD_DISK ONE_BAD_DISK ONE_BAD_DISK BLACKOUT",
    "15, 3, TURMOIL TURMOIL",
    "16, 2, TURMOIL BLACKOUT",
    "17, 5, TURMOIL RESTART_BESIDE_THE_DEAD",
    "18, 3, WIPED_AND_NOT_CAUGHT_UP",
    "19, 3, TWIN_ELSEWHERE",
  })
  void everyStoryKeepsThePromises(long seed, int founders, String stories) throws IOException {
    assertThat(Trial.failureOf(root, seed, founders, List.of(stories.split(" ", -1)))).isNull();
  }

  @ParameterizedTest(name = "-Dhistory.from={0}")
  @MethodSource("seeds")
  @EnabledIfSystemProperty(named = "history.seeds", matches = ".+")
  void storiesInAnyOrderKeepThePromises(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(~seed);
    List<Story> all = List.of(Story.values());
    List<String> stories =
        random.ints(STORIES_PER_SEED, 0, all.size()).mapToObj(i -> all.get(i).name()).toList();
    assertThat(Trial.failureOf(root, seed, random.nextInt(1, 6), stories)).isNull();
  }

  static LongStream seeds() {
    long from = Long.getLong("history.from", 1);
    return LongStream.range(from, from + Long.getLong("history.seeds"));
  }
}
