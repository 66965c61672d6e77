package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs seeds of {@link KilledWriters}, and then takes one part of rule C14 out at a time. */
class KilledWritersTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noGrantOfAKilledClientUndoesARevocation(long seed) throws IOException {
    assertThat(KilledWriters.failureOf(seed)).isNull();
  }

  @Test
  void withNoRollCallAKilledClientsGrantUndoesARevocation() {
    assertCaught(new Mutant("cache.keys.writes.Presence", "livedAfter", Mutant::returnTrue));
  }

  @Test
  void withFollowersUncheckedOneJoinsTheRevocationsCommit() {
    assertCaught(new Mutant("cache.keys.writes.Attendance", "mayFollow", Mutant::returnTrue));
  }

  @Test
  void withIfAbsentTakenForAVersionOneUndoesADelete() {
    assertCaught(new Mutant("protocol.Condition$IfVersion", "namesVersion", Mutant::returnTrue));
  }

  private static void assertCaught(Mutant mutant) {
    assertThat(
            Seeds.anyCatches(
                seeds(),
                seed ->
                    String.valueOf(mutant.failureOf(KilledWriters.class, seed))
                        .contains("undid a revocation")))
        .isTrue();
  }
}
