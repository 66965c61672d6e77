package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.mutation.Mutant;
import dev.rangefence.store.WriteResult.Reason;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bursts of writes of one key meet a constraint or a full disk. Each gets its own outcome (C5). */
public final class OwnOutcomesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes LAWFUL = Bytes.utf8("locked");
  private static final Bytes FORBIDDEN = Bytes.utf8("open");

  private record Sent(boolean lawful, CompletableFuture<WriteOutcome> outcome) {}

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void everyWriteEndsAsItWouldHaveAlone() {
    Seeds.assertAllHold(20, OwnOutcomesTest::failureOf);
  }

  @ParameterizedTest
  @CsvSource({
    "simulation.SimDatabaseStore, forbidsAny, Committed",
    "cache.keys.writes.Lineup, hidesAPut, Committed",
    "cache.keys.writes.Commit, mayBeAnothersFault, Refused"
  })
  void withAPlantedBugSomeWriteEndsOtherwiseThanItWouldHaveAlone(
      String type, String method, String wrongOutcome) {
    Mutant mutant = new Mutant(type, method, Mutant::returnFalse);

    assertThat(
            LongStream.rangeClosed(1, 20)
                .mapToObj(seed -> mutant.failureOf(OwnOutcomesTest.class, seed))
                .filter(Objects::nonNull)
                .findFirst())
        .hasValueSatisfying(failure -> assertThat(failure).contains(wrongOutcome));
  }

  /** Says what {@code seed} breaks, or null. */
  public static @Nullable String failureOf(long seed) {
    SimWorld world = new SimWorld(seed);
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
        DatabaseCluster cluster = new DatabaseCluster(world, disk.getPath("/raft"))) {
      RangefenceClient client = cluster.newClient("app", Copies.NONE);
      world.runFor(Duration.ofSeconds(10));
      for (int burst = 0; burst < 10; burst++) {
        boolean full = burst % 2 == 1;
        cluster.database.objection = write -> objection(write.changes().getFirst().value(), full);
        checkABurst(world, client, full);
      }
      return null;
    } catch (IOException | AssertionError failure) {
      return failure.toString();
    }
  }

  private static void checkABurst(SimWorld world, RangefenceClient client, boolean full) {
    List<Sent> burst = new ArrayList<>();
    for (int left = world.random().nextInt(2, 10); left > 0; left--) {
      Bytes value =
          switch (world.random().nextInt(5)) {
            case 0 -> FORBIDDEN;
            case 1, 2 -> LAWFUL;
            default -> null;
          };
      burst.add(
          new Sent(objection(value, full).isEmpty(), client.write(KEY, value, Condition.always())));
    }
    for (Sent sent : burst) {
      WriteOutcome outcome = world.await(sent.outcome());
      if (sent.lawful()
          ? !(outcome instanceof WriteOutcome.Committed)
          : !(outcome instanceof WriteOutcome.Refused)) {
        throw new AssertionError("a write wrongly ended as " + outcome);
      }
    }
  }

  private static Optional<Reason> objection(@Nullable Bytes value, boolean full) {
    if (FORBIDDEN.equals(value)) {
      return Optional.of(Reason.REJECTED);
    }
    return full && value != null ? Optional.of(Reason.DISK_FULL) : Optional.empty();
  }
}
