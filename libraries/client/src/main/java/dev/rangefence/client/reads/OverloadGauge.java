package dev.rangefence.client.reads;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Judges, by what becomes of a client's reads, whether an overload is a lasting one, and whether
 * any of those reads are hits. {@link Admission} acts on both.
 */
final class OverloadGauge {
  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  /** With fewer refusals than one for so many turns, a queue can absorb the surplus again. */
  private static final int TURNS_PER_REFUSAL = 4;

  /** After so many reads in a row with a miss, the next is taken to have one too. */
  private static final int MISSES_IN_A_ROW = 64;

  /** One read in so many is then sent to find out, and one after each pause of that length. */
  private static final int READS_PER_SAMPLE = 17; // A prime, so that it fits no pattern.

  private static final long SAMPLE_PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  /** One read that may wait for ever must not outweigh all the others. */
  private static final long MAX_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final BooleanSupplier idle;
  private final CallerProbe probe = new CallerProbe();

  /** A moving mean of the time that reads have left when they join a queue. */
  private long patienceNanos;

  private boolean lasting;
  private long periodSinceNanos;
  private int admitted;
  private int refused;

  private int missesInARow;
  private int unsampled;
  private long sampledNanos;

  /** Takes whether no read has a permit or waits. */
  OverloadGauge(BooleanSupplier idle) {
    this.idle = idle;
  }

  /** Without a look at the clock, and so perhaps no longer true. */
  boolean mayBeLasting() {
    return lasting;
  }

  boolean isLasting(long nowNanos) {
    if (lasting && nowNanos - periodSinceNanos >= PERIOD_NANOS) {
      probe.periodEnded((double) (refused + admitted) / (nowNanos - periodSinceNanos));
      lasting =
          !idle.getAsBoolean() && refused * TURNS_PER_REFUSAL > admitted && !probe.doCallersWait();
      beginPeriod(nowNanos);
    }
    return lasting;
  }

  /** Whether a read that has waited so long for its turn is part of a lasting surplus. */
  boolean isSurplus(long waitedNanos, long nowNanos) {
    return waitedNanos >= probe.briefNanos() && isLasting(nowNanos);
  }

  boolean doAllMiss() {
    return missesInARow == MISSES_IN_A_ROW;
  }

  /** Whether to send a read that is taken to miss. */
  boolean takesSample(long nowNanos) {
    if (++unsampled < READS_PER_SAMPLE && Math.abs(nowNanos - sampledNanos) < SAMPLE_PAUSE_NANOS) {
      return false;
    }
    unsampled = 0;
    sampledNanos = nowNanos;
    return true;
  }

  /** A read was all hits. */
  void hit() {
    missesInARow = 0;
  }

  void missed() {
    missesInARow = Math.min(MISSES_IN_A_ROW, missesInARow + 1);
  }

  void admitted() {
    admitted++;
  }

  /** A read has found no place, with {@code leftNanos} until its deadline. */
  void waits(long leftNanos) {
    long capped = Math.min(MAX_PATIENCE_NANOS, leftNanos);
    patienceNanos = patienceNanos == 0 ? capped : patienceNanos + (capped - patienceNanos) / 16;
  }

  /** A read with a shorter timeout than most says nothing of what the others can wait out. */
  void refused(long waitedNanos, long nowNanos) {
    if (!lasting && waitedNanos >= patienceNanos / 3) {
      lasting = true;
      probe.restart();
      beginPeriod(nowNanos);
    }
    refused++;
  }

  private void beginPeriod(long nowNanos) {
    periodSinceNanos = nowNanos;
    admitted = 0;
    refused = 0;
  }
}
