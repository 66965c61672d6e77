package dev.rangefence.cache.keys;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.internal.Limits;
import org.junit.jupiter.api.Test;

class WriteGateTest {
  private static final int BYTES = 64 << 10;
  private static final long SECOND = 1_000_000_000;

  private final WriteGate gate = new WriteGate(0);
  private final WriteGate.Sender heavy = new WriteGate.Sender();
  private long nowNanos;

  private int flood() {
    int entered = 0;
    while (gate.tryEnter(heavy, BYTES)) {
      entered++;
    }
    return entered;
  }

  /** Floods, has each write take so long, and returns how many got in. */
  private int round(long tookNanos) {
    int entered = flood();
    for (int i = 0; i < entered; i++) {
      gate.storageAnswered(BYTES, nowNanos, nowNanos + tookNanos);
      gate.leave(heavy, BYTES);
    }
    nowNanos += tookNanos;
    return entered;
  }

  private int rounds(long tookNanos) {
    for (int i = 0; i < 30; i++) {
      round(tookNanos);
    }
    return round(tookNanos);
  }

  @Test
  void itTakesFewWritesWhileCommitsAreSlowAndAllAgainOnceTheyAreQuick() {
    int atFirst = round(0);

    assertThat(rounds(SECOND)).isBetween(1, atFirst / 4);
    assertThat(rounds(SECOND / 100)).isEqualTo(atFirst);
  }

  @Test
  void besideACrowdAWriterOfSmallValuesGetsAsManyBytesAsEachOfThem() {
    rounds(SECOND);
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
    rounds(SECOND);
    flood();

    assertThat(gate.tryEnter(new WriteGate.Sender(), BYTES)).isTrue();
    assertThat(gate.tryEnter(new WriteGate.Sender(), Limits.MAX_BATCH_BYTES)).isTrue();
    assertThat(gate.tryEnter(new WriteGate.Sender(), Limits.MAX_BATCH_BYTES)).isFalse();
  }
}
