package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs seeds of {@link LateWrites}, and then takes one part of rule C13 out at a time. */
class LateWritesTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWriteIsAppliedTwiceOrOverOneThatItsAuthorHadNotSeen(long seed) throws IOException {
    assertThat(LateWrites.failureOf(seed)).isNull();
  }

  @Test
  void plainWritesAreAppliedLate() {
    assertCaught(new Mutant("gateway.PlainWriters", "include", Mutant::returnTrue));
  }

  @Test
  void writesOnTheVersionZeroAreAppliedLate() {
    assertCaught(new Mutant("core.Version", "isExact", Mutant::returnTrue));
  }

  @Test
  void writesOnAnAbsenceThatNeverEndsAreAppliedLate() {
    assertCaught(new Mutant("core.internal.Absence", "lasts", Mutant::returnTrue));
  }

  @Test
  void batchesThatDropTheirChecksAreAppliedLate() {
    assertCaught(Mutant.replacingCalls("gateway.ExactBatch", "add", "check", code -> code.pop2()));
  }

  private static void assertCaught(Mutant mutant) {
    assertThat(mutant.failureOf(LateWrites.class, 1L)).startsWith("a write was applied");
  }
}
