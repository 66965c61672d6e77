package dev.rangefence.cache.keys.flow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.internal.Limits;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteGateTest {
  private static final int BYTES = 64 << 10;
  private static final long SECOND = 1_000_000_000;

  private final WriteGate gate = new WriteGate(() -> true);
  private final WriteGate.Sender heavy = new WriteGate.Sender();

  private int flood() {
    int entered = 0;
    while (gate.tryEnter(heavy, BYTES)) {
      entered++;
    }
    return entered;
  }

  @Test
  void aLightWriterRanksAheadOfAFloodWhoseWritesKeepTheirOrder() {
    List<Long> ranks =
        LongStream.range(0, 100)
            .mapToObj(i -> gate.rankNanos(heavy, BYTES, i * SECOND / 100))
            .toList();

    assertThat(ranks).isSorted();
    assertThat(gate.rankNanos(new WriteGate.Sender(), BYTES, SECOND)).isLessThan(ranks.get(1));
  }

  @Test
  void besideACrowdAWriterOfSmallValuesGetsAsManyBytesAsEachOfThem() {
    for (int i = 0; i < 300; i++) {
      assertThat(gate.tryEnter(new WriteGate.Sender(), BYTES)).isTrue();
    }

    WriteGate.Sender small = new WriteGate.Sender();
    for (int i = 0; i < 15; i++) {
      assertThat(gate.tryEnter(small, BYTES / 16)).isTrue();
    }
    assertThat(gate.tryEnter(small, BYTES / 8)).isFalse();
  }

  @Test
  void aWriterGoesAheadOfACrowdUntilItHasOfferedHalfAsMuchAsEachAndThenInTheOrderOfArrival() {
    for (int i = 0; i < 300; i++) {
      assertThat(gate.rankNanos(new WriteGate.Sender(), BYTES, 0)).isZero();
    }

    WriteGate.Sender other = new WriteGate.Sender();
    for (int i = 0; i < 7; i++) {
      assertThat(gate.rankNanos(other, BYTES / 16, 0)).isNegative();
    }
    for (int i = 0; i < 4; i++) {
      assertThat(gate.rankNanos(other, BYTES, i)).isEqualTo(i);
    }
  }

  @Test
  void aLinkThatHasBecomeLightDoesNotPassItsOwnWrites() {
    WriteGate.Sender other = new WriteGate.Sender();
    long first = gate.rankNanos(other, BYTES, 0);
    gate.rankNanos(heavy, 100 * BYTES, 0);

    assertThat(gate.rankNanos(other, BYTES, 1)).isGreaterThanOrEqualTo(first);
  }

  @Test
  void roomIsKeptForItsWriteAndGivenUpIfThatDoesNotCome() {
    WriteGate.Sender other = new WriteGate.Sender();
    int large = Limits.MAX_BATCH_BYTES;
    Runnable unused = requireNonNull(gate.tryReserve(other, large));
    assertThat(gate.tryReserve(heavy, large)).isNull();
    unused.run();

    Runnable used = requireNonNull(gate.tryReserve(other, large));
    flood();
    assertThat(gate.mayArrive(other, large)).isTrue();
    assertThat(gate.tryEnter(other, large)).isTrue();
    used.run();
    assertThat(flood()).isZero();
  }

  @Test
  void aLightWriterAndTheLargestWritePassAFlood() {
    flood();

    assertThat(gate.tryEnter(new WriteGate.Sender(), BYTES)).isTrue();
    assertThat(gate.tryEnter(new WriteGate.Sender(), Limits.MAX_BATCH_BYTES)).isTrue();
    assertThat(gate.tryEnter(new WriteGate.Sender(), Limits.MAX_BATCH_BYTES)).isFalse();
  }
}
